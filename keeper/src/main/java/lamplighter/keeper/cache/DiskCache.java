package lamplighter.keeper.cache;

import com.google.common.collect.Maps;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.volume.ObjectId;
import lamplighter.volume.StoredObject;
import lamplighter.volume.VolumeId;

/**
 * Keeps the cache within its size, for all volumes' threads. No file is touched under its lock.
 *
 * <p>Room is made from volumes that are not in use, oldest first, while those hold over half of it, and otherwise from the volume that
 * holds most. So a volume never loses an object to one that holds more.
 */
public final class DiskCache {
    private static final int BLOCK = 4096;

    final Disk disk = new Disk();
    final AtomicReference<LocalTick> lightMissAt = new AtomicReference<>(LocalTick.LONG_AGO);
    private final Path folder;
    private final long mostBytes;

    /** The volume that was last let go is last. */
    private final Map<String, Holding> holdings = new LinkedHashMap<>();

    private long bytes;

    private static final class Holding {
        final Path folder;

        /** The one that was last used is last. */
        final SequencedSet<ObjectId> objects = new LinkedHashSet<>();

        long bytes;
        int users;

        Holding(Path folder) {
            this.folder = folder;
        }
    }

    /** Takes over what an earlier keeper left in the folder, which is for this cache alone. */
    public DiskCache(Path folder, long mostBytes) throws IOException {
        this.folder = folder;
        this.mostBytes = mostBytes;
        makeFolder(folder);
        for (String volume : namesIn(folder)) {
            for (String name : namesIn(folder.resolve(volume))) {
                ObjectId object = ObjectId.parse(name);
                if (object != null) {
                    admit(volume, object);
                }
            }
        }
    }

    public Path folder() {
        return folder;
    }

    /** That volume's part of the cache. Close it when done. */
    public synchronized Shelf open(VolumeId volume) {
        holding(volume.value()).users++;
        return new Shelf(this, volume.value(), folder.resolve(volume.value()));
    }

    /** Deletes all that is cached of those volumes, by their ids, unless they are open. */
    public void eraseUnused(Predicate<String> unwanted) {
        var gone = new ArrayList<Path>();
        synchronized (this) {
            for (Holding holding : Maps.filterKeys(new LinkedHashMap<>(holdings), unwanted::test)
                    .values()) {
                if (holding.users == 0) {
                    List.copyOf(holding.objects).forEach(object -> forget(holding, object, gone));
                    forgetIfEmpty(holding, gone);
                }
            }
        }
        delete(gone);
    }

    /** Only root may look inside, also after the cache was deleted while in use. */
    public static void makeFolder(Path path) throws IOException {
        Files.createDirectories(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    void close(String volume) {
        var gone = new ArrayList<Path>();
        synchronized (this) {
            Holding holding = Objects.requireNonNull(holdings.remove(volume));
            holdings.put(volume, holding);
            holding.users--;
            forgetIfEmpty(holding, gone);
        }
        delete(gone);
    }

    /** Whether the object should be there. It counts as a use. */
    synchronized boolean use(String volume, ObjectId object) {
        Holding holding = holding(volume);
        boolean known = holding.objects.contains(object);
        if (known) {
            holding.objects.addLast(object);
        }
        return known;
    }

    /**
     * Whether the volume may take more for objects that nobody has asked for. It may have half of what is free. It may also have a quarter
     * of the cache, while room is made from volumes that are not in use, or from one that holds twice as much.
     */
    synchronized boolean hasRoom(String volume) {
        Holding holding = holding(volume);
        long free = mostBytes - bytes;
        return holding.bytes < free
                || (holding.bytes < mostBytes / 4 && (unusedHoldOverHalf() || nextToGive().bytes > 2 * holding.bytes));
    }

    /** Counts an object that is on the disk, and deletes whatever must make way for it. */
    void admit(String volume, ObjectId object) {
        var gone = new ArrayList<Path>();
        synchronized (this) {
            Holding holding = holding(volume);
            if (holding.objects.add(object)) {
                count(holding, size(object));
            }
            while (bytes > mostBytes) {
                Holding giver = nextToGive();
                forget(giver, giver.objects.getFirst(), gone);
                forgetIfEmpty(giver, gone);
            }
        }
        delete(gone);
    }

    void remove(String volume, ObjectId object) {
        var gone = new ArrayList<Path>();
        synchronized (this) {
            forget(holding(volume), object, gone);
        }
        delete(gone);
    }

    void remove(String volume, Predicate<ObjectId> unwanted) {
        var gone = new ArrayList<Path>();
        synchronized (this) {
            Holding holding = holding(volume);
            holding.objects.stream().filter(unwanted).toList().forEach(object -> forget(holding, object, gone));
            forgetIfEmpty(holding, gone);
        }
        delete(gone);
    }

    private Holding nextToGive() {
        return (unusedHoldOverHalf()
                        ? unused().findFirst()
                        : holdings.values().stream().max(Comparator.comparingLong(holding -> holding.bytes)))
                .orElseThrow();
    }

    private boolean unusedHoldOverHalf() {
        return unused().mapToLong(holding -> holding.bytes).sum() > mostBytes / 2;
    }

    private Stream<Holding> unused() {
        return holdings.values().stream().filter(holding -> holding.users == 0);
    }

    private Holding holding(String volume) {
        return holdings.computeIfAbsent(volume, _ -> new Holding(folder.resolve(volume)));
    }

    private void forget(Holding holding, ObjectId object, List<Path> gone) {
        if (holding.objects.remove(object)) {
            count(holding, -size(object));
        }
        gone.add(holding.folder.resolve(object.toString()));
    }

    private void forgetIfEmpty(Holding holding, List<Path> gone) {
        if (holding.users == 0 && holding.objects.isEmpty()) {
            holdings.values().remove(holding);
            gone.add(holding.folder);
        }
    }

    private void count(Holding holding, long change) {
        holding.bytes += change;
        bytes += change;
    }

    private static long size(ObjectId object) {
        return (long) Math.ceilDiv(StoredObject.storedLength(object), BLOCK) * BLOCK;
    }

    private static String[] namesIn(Path path) {
        return Objects.requireNonNullElse(path.toFile().list(), new String[0]);
    }

    /** One that is gone already is no error. */
    private void delete(List<Path> paths) {
        if (!paths.isEmpty()) {
            disk.change(() -> paths.stream().map(Path::toFile).forEach(File::delete));
        }
    }
}
