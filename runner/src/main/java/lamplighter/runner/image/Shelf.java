package lamplighter.runner.image;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import lamplighter.runner.linux.Counters;

/**
 * Folders on the disk, each under its key: the images, or the layers. One is there whole or not at all, because it comes and goes by a rename.
 * It is used before it is synced, and so holds a mark of how long it can be trusted. One that is held never goes.
 *
 * <p>This object's lock is only for counts, and is never held while the disk is touched. The caller lets only one thread at a time add, remove or mark.
 */
final class Shelf {
    /** Ends with the id of the boot that wrote the folder, until it has been synced. */
    private static final String MARK = "good-for";

    private static final String EVER = "ever";

    /** Begins each new mark. 0.6.1 would take an image's own folder for all its files, but it removes one whose mark it does not know. */
    private static final String LAYERED = "layered ";

    private static final String BYTES = "bytes";
    private static final String FILES = "inodes";

    private static final String BOOT =
            Counters.of(Path.of("/proc/sys/kernel/random"), "boot_id").text().strip();

    private final Disk disk;
    private final String name;

    /** How many hold each. The least recently used is first. */
    private final SequencedMap<String, Integer> holders = new LinkedHashMap<>();

    private final Map<String, Size> sizes = new HashMap<>();
    private final Set<String> unsynced = new HashSet<>();

    /** Blocks. */
    Shelf(Disk disk, String name) throws IOException {
        this.disk = disk;
        this.name = name;
        try (Stream<Path> all = Files.list(disk.subfolder(name))) {
            for (Path one : all.sorted(
                            Comparator.comparingLong(path -> path.toFile().lastModified()))
                    .toList()) {
                String key = one.getFileName().toString();
                String mark = Counters.of(one, MARK).text().strip().replace(LAYERED, "");
                if (mark.equals(EVER) || (mark.equals(BOOT) && unsynced.add(key))) {
                    holders.put(key, 0);
                    sizes.put(key, new Size(numberIn(one, BYTES), numberIn(one, FILES)));
                } else {
                    Files.move(one, disk.unusedName());
                }
            }
        }
    }

    private static long numberIn(Path folder, String file) {
        return Counters.of(folder, file).first().orElse(0);
    }

    Path folderOf(String key) {
        return disk.folder().resolve(name).resolve(key);
    }

    /** If it is here, it stays until {@link #release}. Blocks. */
    boolean hold(String key) {
        synchronized (this) {
            if (holders.computeIfPresent(key, (_, count) -> count + 1) == null) {
                return false;
            }
        }
        boolean isHere = Files.exists(folderOf(key));
        if (!isHere) {
            release(key);
        }
        return isHere;
    }

    /** For one that is held, or has just come. */
    synchronized void holdOnceMore(String key) {
        holders.merge(key, 1, Integer::sum);
    }

    synchronized void release(String key) {
        holders.putLast(key, holders.getOrDefault(key, 1) - 1);
    }

    /** The least recently used is first. */
    synchronized List<String> keys() {
        return List.copyOf(holders.keySet());
    }

    synchronized boolean isHeld(String key) {
        return holders.getOrDefault(key, 0) > 0;
    }

    synchronized Size sizeOf(String key) {
        return sizes.getOrDefault(key, Size.NONE);
    }

    /** Moves the folder here, unless another was quicker, and holds what is here. Blocks. */
    void add(String key, Path made, Size size) throws IOException {
        if (!Files.exists(folderOf(key))) {
            Files.writeString(made.resolve(BYTES), Long.toString(size.bytes()));
            Files.writeString(made.resolve(FILES), Long.toString(size.files()));
            Files.writeString(made.resolve(MARK), LAYERED + BOOT);
            Files.move(made, disk.subfolder(name).resolve(key));
            unsynced.add(key);
        }
        synchronized (this) {
            sizes.put(key, size);
            holdOnceMore(key);
        }
    }

    /** Unless it is held, moves it to where the caller is to delete it. Blocks. */
    Optional<Path> remove(String key) throws IOException {
        Path leaving = disk.unusedName();
        synchronized (this) {
            if (!holders.remove(key, 0)) {
                return Optional.empty();
            }
        }
        try {
            if (Files.exists(folderOf(key))) {
                Files.move(folderOf(key), leaving);
            }
        } catch (IOException e) {
            holdOnceMore(key); // It is still there.
            release(key);
            throw e;
        }
        synchronized (this) {
            sizes.remove(key);
        }
        return Optional.of(leaving);
    }

    /** The caller syncs the disk, and then passes them to {@link #markSynced}. */
    List<String> takeUnsynced() {
        List<String> keys = List.copyOf(unsynced);
        unsynced.clear();
        return keys;
    }

    /** Blocks. */
    void markSynced(List<String> keys) throws IOException {
        for (String key : keys) {
            // It may have been evicted meanwhile, and even fetched again.
            if (!unsynced.contains(key) && Files.exists(folderOf(key))) {
                Files.writeString(folderOf(key).resolve(MARK), LAYERED + EVER);
            }
        }
    }
}
