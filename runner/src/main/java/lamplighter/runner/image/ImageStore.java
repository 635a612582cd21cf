package lamplighter.runner.image;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The images on the box's disk, and the layers that they share. A layer stays while an image lists it or a fetch holds it.
 *
 * <p>When the disk is short, what no image lists goes first. Then go the images that are not {@linkplain #keep kept}, the least recently used
 * first, and then the kept ones, the least wanted first. An image that is held never goes.
 *
 * <pre>
 * sha256/DIGEST/   an image: config.json, the keys of its layers, and in rootfs/ its top layer. One from 0.6.1 has all its files there.
 * layers/KEY/      a layer, in files/
 * partial/         what is coming or going
 * </pre>
 *
 * <p>Each image and layer also records the {@link Origin}s that may use it.
 */
final class ImageStore {
    private static final System.Logger LOG = System.getLogger(ImageStore.class.getName());

    /** Kept images that no app uses may take one such part of the disk. */
    private static final int PARTS_FOR_ONE_KEPT = 4;

    static final String OWN_FILES = "rootfs";
    static final String LAYERS_FILES = "files";

    /** One key on each line, the lowest first. */
    private static final String LIST = "layers";

    final Shelf layers;
    final Downloads downloads;
    private final Shelf images;
    private final Disk disk;

    private final Map<String, List<String>> layersOf = new ConcurrentHashMap<>();
    private final Interner<String> sharedKeys = Interners.newWeakInterner();
    private final Multiset<String> listed = ConcurrentHashMultiset.create();
    private volatile List<String> kept = List.of();

    /** Held while a folder comes, goes or is marked. */
    private final Object changing = new Object();

    private final Object evicting = new Object();

    /** Blocks. */
    ImageStore(Disk disk, Turns turns) throws IOException {
        this.disk = disk;
        layers = new Shelf(disk, "layers");
        images = new Shelf(disk, "sha256");
        downloads = new Downloads(disk, turns);
        Set<String> whole = Set.copyOf(layers.keys());
        for (String digest : images.keys()) {
            Path list = images.folderOf(digest).resolve(LIST);
            List<String> keys = Files.exists(list) ? Files.readAllLines(list) : List.of();
            if (whole.containsAll(keys)) {
                list(digest, keys);
            } else {
                var _ = images.remove(digest);
            }
        }
        try (Stream<Path> leftovers = Files.list(disk.partial())) {
            if (leftovers.findAny().isPresent()) {
                disk.delete(disk.partial());
            }
        }
    }

    /** If the image is here, and that origin has shown that it has it, it stays until {@link #release}. Blocks. */
    Optional<Image> hold(String digest, Origin origin) throws IOException {
        return holdIf(digest, origin::hasShown);
    }

    private Optional<Image> holdIf(String digest, Predicate<Path> mayUse) throws IOException {
        if (!images.hold(digest)) {
            return Optional.empty();
        }
        if (!mayUse.test(images.folderOf(digest))
                || !keysOf(digest).stream().map(layers::folderOf).allMatch(Files::exists)) {
            images.release(digest);
            return Optional.empty();
        }
        return Optional.of(readHeld(digest));
    }

    /**
     * The same for a reference that is pinned to the image. Earlier releases recorded no origin, and their apps must run without a registry.
     * So such an image is taken to be from the first origin that asks for it here. Blocks.
     */
    Optional<Image> holdOrAdopt(String digest, Origin origin) throws IOException {
        return holdIf(digest, folder -> (Origin.isUnknown(folder) && adopt(digest, origin)) || origin.hasShown(folder));
    }

    /** Whether the policy has allowed that origin's reference to run the image, which is held. Blocks. */
    boolean wasAllowed(String digest, Origin origin) {
        Path folder = images.folderOf(digest);
        return origin.wasAllowed(folder) || Origin.isUnknown(folder); // A full disk may have taken no record.
    }

    private boolean adopt(String digest, Origin origin) {
        synchronized (changing) {
            if (!Origin.isUnknown(images.folderOf(digest))) {
                return false;
            }
            try {
                origin.recordAllowedIn(images.folderOf(digest));
                for (String key : keysOf(digest)) {
                    origin.recordIn(layers.folderOf(key));
                }
            } catch (IOException e) { // A full disk must not keep the app from starting.
                LOG.log(
                        WARNING,
                        "the origin of the image sha256:" + digest + " could not be recorded: " + e.getMessage());
            }
            return true;
        }
    }

    private Image readHeld(String digest) throws IOException {
        try {
            Path folder = images.folderOf(digest);
            Path own = disk.folder().relativize(folder.resolve(OWN_FILES));
            var keys = new ArrayList<>(List.of(OWN_FILES));
            keys.addAll(topFirst(keysOf(digest)));
            // A view, since each run would otherwise keep hundreds of paths.
            List<Path> paths = Lists.transform(keys, key -> key.equals(OWN_FILES) ? own : filesOf(key));
            Image image = Image.ofBundle(folder, new Layers(disk.folder(), paths));
            return Files.exists(folder.resolve(Image.LINKED_FILE)) ? image : image.withFoldersLedOut();
        } catch (IOException | RuntimeException e) {
            release(digest);
            throw e;
        }
    }

    /** @param keys the lowest first */
    Layers stack(List<String> keys) {
        return new Layers(disk.folder(), Lists.transform(topFirst(keys), this::filesOf));
    }

    /** Of a layer that comes twice, the higher hides all of the lower. */
    private static List<String> topFirst(List<String> keys) {
        return keys.reversed().stream().distinct().toList();
    }

    private Path filesOf(String key) {
        return disk.folder().relativize(layers.folderOf(key).resolve(LAYERS_FILES));
    }

    void holdOnceMore(String digest) {
        images.holdOnceMore(digest);
    }

    void release(String digest) {
        images.release(digest);
    }

    /** The layer is then held. Blocks. */
    void addLayer(String key, Path made, Size size) throws IOException {
        synchronized (changing) {
            layers.add(key, made, size);
        }
    }

    /** The caller holds the layers. The image is then held. Blocks. */
    Image add(String digest, Origin origin, Path made, List<String> keys) throws IOException {
        Files.write(made.resolve(LIST), keys);
        origin.recordAllowedIn(made); // Or it could pass for one of an earlier release.
        synchronized (changing) {
            // Before the image can be held, which may be at once.
            if (!Files.exists(images.folderOf(digest))) {
                list(digest, keys);
            } else {
                origin.recordAllowedIn(images.folderOf(digest));
            }
            images.add(digest, made, Size.NONE);
        }
        return readHeld(digest);
    }

    private List<String> keysOf(String digest) {
        return layersOf.getOrDefault(digest, List.of());
    }

    private void list(String digest, List<String> named) {
        List<String> keys = named.stream().map(sharedKeys::intern).toList();
        listed.addAll(keys);
        keysOf(digest).forEach(listed::remove);
        layersOf.put(digest, keys);
    }

    /** @param digests the most wanted first */
    void keep(List<String> digests) {
        kept = List.copyOf(digests);
    }

    /** The kept images that are wanted more than this one. */
    List<String> keptBefore(String digest) {
        List<String> all = kept;
        return all.contains(digest) ? all.subList(0, all.indexOf(digest)) : all;
    }

    /**
     * Whether those images and layers, and so many bytes more, fit the share of kept images. A layer counts once, and not at all while an app
     * uses it. Blocks.
     */
    boolean fitsShare(List<String> digests, List<String> keys, long more) throws IOException {
        var counted = new HashSet<>(keys);
        digests.forEach(digest -> counted.addAll(keysOf(digest)));
        images.keys().stream()
                .filter(images::isHeld)
                .forEach(digest -> keysOf(digest).forEach(counted::remove));
        return counted.stream().map(layers::sizeOf).mapToLong(Size::bytes).sum() + more
                <= disk.bytes() / PARTS_FOR_ONE_KEPT;
    }

    /** Makes what is new outlast a loss of power. Blocks. */
    void sync() throws IOException {
        List<String> newLayers;
        List<String> newImages;
        synchronized (changing) {
            newLayers = layers.takeUnsynced();
            newImages = images.takeUnsynced();
        }
        if (newLayers.isEmpty() && newImages.isEmpty()) {
            return;
        }
        disk.sync();
        synchronized (changing) {
            layers.markSynced(newLayers);
            images.markSynced(newImages);
        }
    }

    /**
     * Evicts until the reserves are free. False if that was not enough. Blocks.
     *
     * @param spared images that must stay
     */
    boolean makeRoom(List<String> spared) throws IOException {
        // One at a time, or a second would evict for space that the first is about to free.
        synchronized (evicting) {
            while (disk.isShort()) {
                if (!evictSomething(spared)) {
                    return false;
                }
            }
            return true;
        }
    }

    /** False if nothing may go. */
    private boolean evictSomething(List<String> spared) throws IOException {
        if (evictUnlistedLayers() || downloads.removeIdle()) {
            return true;
        }
        List<String> wanted = kept;
        var order = new ArrayList<>(images.keys());
        order.removeAll(Set.copyOf(wanted));
        order.addAll(wanted.reversed());
        order.removeAll(Set.copyOf(spared));
        for (String digest : order) {
            if (evictImage(digest)) {
                evictUnlistedLayers();
                return true;
            }
        }
        return false;
    }

    private boolean evictImage(String digest) throws IOException {
        Optional<Path> leaving;
        synchronized (changing) {
            leaving = images.remove(digest);
            if (leaving.isEmpty()) {
                return false;
            }
            keysOf(digest).forEach(listed::remove);
            layersOf.remove(digest);
        }
        LOG.log(INFO, "the disk is short, so the unused image sha256:" + digest + " is removed");
        disk.delete(leaving.get());
        return true;
    }

    private boolean evictUnlistedLayers() throws IOException {
        boolean any = false;
        for (String key : layers.keys()) {
            if (!listed.contains(key)) {
                Optional<Path> leaving;
                synchronized (changing) {
                    leaving = listed.contains(key) ? Optional.empty() : layers.remove(key);
                }
                if (leaving.isPresent()) {
                    disk.delete(leaving.get());
                    any = true;
                }
            }
        }
        return any;
    }
}
