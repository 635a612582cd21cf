package lamplighter.runner.image;

import static java.lang.System.Logger.Level.INFO;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.runner.registry.Unresponsive;
import lamplighter.runner.tools.Tool;

/**
 * One try to bring an image into the store. Only the layers that the store lacks are fetched, each in its {@linkplain Turns turn}.
 *
 * <p>A layer's key is its digest. If it {@linkplain Unpacker needs those below it}, the key is a digest of theirs and its own.
 * A layer that is here is used only once this fetch's {@link Origin} has shown that it has that layer too.
 */
final class Fetch {
    private static final System.Logger LOG = System.getLogger(Fetch.class.getName());

    /** Or one image could drive out all the others. */
    private static final long LARGEST_IMAGE = 16L << 30;

    /** Likewise, and no more than half of the disk's inodes. */
    private static final long MOST_FILES = 1_000_000;

    /** As Docker does. One is unpacked while the next arrives. */
    private static final int LAYERS_AT_ONCE = 3;

    /** At a layer, if it fills the disk. */
    private static final int MOST_TRIES = 4;

    private final ImageStore store;
    private final Turns turns;
    private final Set<String> needOthers;
    private final Disk disk;
    private final Source source;
    private final Urgency urgency;
    private final String digest;
    private final Manifest manifest;
    private final Path work;

    /** Of each layer that is held. */
    private final AtomicReferenceArray<String> keys;

    private final AtomicInteger unpacked = new AtomicInteger();

    /**
     * What all fetches have in common.
     *
     * @param needOthers digests of layers that tar was seen to fail on, so that those who waited for one do not each try again
     */
    record Shared(ImageStore store, Turns turns, Set<String> needOthers) {}

    /** @param work the fetch's own folder, which the caller removes */
    Fetch(Shared shared, Disk disk, Source source, Urgency urgency, String digest, Manifest manifest, Path work) {
        store = shared.store();
        turns = shared.turns();
        needOthers = shared.needOthers();
        this.disk = disk;
        this.source = source;
        this.urgency = urgency;
        this.digest = digest;
        this.manifest = manifest;
        this.work = work;
        keys = new AtomicReferenceArray<>(manifest.layers().size());
    }

    static void checkSize(long bytes) throws IOException {
        if (bytes > LARGEST_IMAGE) {
            throw new IOException("it takes more than " + (LARGEST_IMAGE >> 30) + " GiB");
        }
    }

    private void checkSize(Size size) throws IOException {
        checkSize(size.bytes());
        long most = disk.inodes() > 0 ? Math.min(MOST_FILES, disk.inodes() / 2) : MOST_FILES;
        if (size.files() > most) {
            throw new IOException("it has more than " + most + " files");
        }
    }

    /** The image is then held. Blocks. */
    Image run(Tool.Watch outer) throws IOException {
        Tool.Watch watch = () -> {
            outer.check();
            needRoom();
        };
        try {
            // Before any eviction, which would take the layers of an older version.
            List<Integer> missing = IntStream.range(0, keys.length())
                    .filter(index -> !holdIfHere(index))
                    .boxed()
                    .toList();
            long missingBytes =
                    missing.stream().mapToLong(index -> layer(index).size()).sum();
            checkSize(missingBytes);
            checkShare(missingBytes);
            source.checkPolicy(digest, manifest, outer);
            needRoom();
            List<Integer> unproven = IntStream.range(0, keys.length())
                    .filter(index -> keys.get(index) == null || !source.origin().hasShown(folderOf(index)))
                    .boxed()
                    .toList();
            SideBySide.run(unproven, LAYERS_AT_ONCE, watch, (index, both) -> get(index, both, this::unpackAlone));
            for (int index : missing) {
                get(index, watch, this::unpackAboveOthers);
            }
            checkSize(heldSize());
            Path bundle = newFolder();
            new Configurer(disk.tool(), manifest.config(), store.stack(held())).fill(bundle, newFolder(), watch);
            Image image = store.add(digest, source.origin(), bundle, held());
            LOG.log(
                    INFO,
                    "the image sha256:%.12s lacked %d of its %d layers, of %d bytes, and this fetch unpacked %d"
                            .formatted(digest, missing.size(), keys.length(), missingBytes, unpacked.get()));
            return image;
        } finally {
            held().forEach(store.layers::release);
        }
    }

    @FunctionalInterface
    private interface Step {
        void take(int index, Unpacker unpacker, Tool.Watch watch) throws IOException;
    }

    /** Afterwards the layer is held only if the source has shown that it has it. */
    private void get(int index, Tool.Watch watch, Step step) throws IOException {
        if (keys.get(index) == null) {
            inTurn(index, watch, _ -> holdIfHere(index), step);
        }
        if (keys.get(index) != null && !isShown(index, watch)) {
            inTurn(index, watch, both -> isShown(index, both), this::compare);
        }
    }

    private boolean isShown(int index, Tool.Watch watch) throws IOException {
        Origin origin = source.origin();
        Path folder = folderOf(index);
        if (!origin.hasShown(folder) && origin.serverHasShown(folder) && source.saysItHas(layer(index), watch)) {
            origin.recordIn(folder);
        }
        return origin.hasShown(folder);
    }

    /** A customer's own server would say anything, so it must send the bytes. */
    private void compare(int index, Unpacker unpacker, Tool.Watch watch) throws IOException {
        unpacker.check(layer(index).digest(), watch);
        source.origin().recordIn(folderOf(index));
        source.forget(layer(index));
    }

    private Path folderOf(int index) {
        return store.layers.folderOf(keys.get(index));
    }

    /** @param isDone whether another fetch has made the step needless meanwhile */
    private void inTurn(int index, Tool.Watch outer, Turns.Work<Boolean> isDone, Step step) throws IOException {
        String name = Downloads.nameOf(source.origin().server(), layer(index).digest());
        var _ = turns.take(name, urgency, outer, Unresponsive.class::isInstance, watch -> {
            if (isDone.run(watch)) {
                return true;
            }
            for (int tries = 1; ; tries++) {
                Path both = newFolder();
                try {
                    take(step, index, both, watch);
                    return true;
                } catch (IOException e) {
                    if (tries == MOST_TRIES || !mayHaveFilled(e)) {
                        throw e;
                    }
                    watch.check(); // It makes room, while what was written still takes its own.
                    disk.delete(both, watch);
                }
            }
        });
    }

    private void take(Step step, int index, Path both, Tool.Watch watch) throws IOException {
        Manifest.Part layer = layer(index);
        var unpacker = new Unpacker(
                disk.tool(),
                source.layer(layer, watch),
                Files.createDirectory(both.resolve("made")),
                Files.createDirectory(both.resolve("work")));
        try {
            step.take(index, unpacker, watch);
        } catch (Unpacker.WrongDigest e) {
            source.forget(layer);
            throw e;
        }
        // What else is left is small, and goes with the fetch's folder.
        if (needOthers.contains(layer.digest()) || keys.get(index) == null) {
            disk.delete(both, watch);
        }
    }

    /** The disk may fill between two looks. A stranger can choose a failure's words, so they earn another try, and never an eviction. */
    private boolean mayHaveFilled(IOException failure) throws IOException {
        return disk.isShort()
                || String.valueOf(failure.getMessage()).toLowerCase(Locale.ROOT).contains("no space left on device");
    }

    private void unpackAlone(int index, Unpacker unpacker, Tool.Watch watch) throws IOException {
        String own = layer(index).digest();
        Optional<Size> size = needOthers.contains(own) ? Optional.empty() : unpacker.alone(own, watch);
        if (size.isPresent()) {
            add(index, own, unpacker.made(), size.get());
        } else {
            needOthers.add(own);
        }
    }

    private void unpackAboveOthers(int index, Unpacker unpacker, Tool.Watch watch) throws IOException {
        Layers below = store.stack(IntStream.range(0, index).mapToObj(keys::get).toList());
        add(
                index,
                keyWithOthers(index),
                unpacker.made(),
                unpacker.above(below, layer(index).digest(), watch));
    }

    private void add(int index, String key, Path made, Size size) throws IOException {
        checkSize(heldSize().plus(size));
        needRoom();
        store.addLayer(key, made, size);
        keys.set(index, key);
        source.origin().recordIn(folderOf(index));
        unpacked.incrementAndGet();
        source.forget(layer(index));
    }

    private boolean holdIfHere(int index) {
        for (String key : List.of(layer(index).digest(), keyWithOthers(index))) {
            if (store.layers.hold(key)) {
                keys.set(index, key);
                return true;
            }
        }
        return false;
    }

    /** No digest begins so, or an archive could be made to have another layer's key. */
    private String keyWithOthers(int index) {
        var hasher = Hashing.sha256().newHasher();
        manifest.layers().subList(0, index + 1).forEach(layer -> hasher.putString(layer.digest(), UTF_8));
        return "stacked-" + hasher.hash();
    }

    private Manifest.Part layer(int index) {
        return manifest.layers().get(index);
    }

    private List<String> held() {
        var held = new ArrayList<String>();
        for (int i = 0; i < keys.length(); i++) {
            if (keys.get(i) != null) {
                held.add(keys.get(i));
            }
        }
        return held;
    }

    private Size heldSize() {
        return held().stream().distinct().map(store.layers::sizeOf).reduce(Size.NONE, Size::plus);
    }

    private Path newFolder() throws IOException {
        return Files.createTempDirectory(work, "");
    }

    /** An image that nobody needs yet drives out none that is wanted more. */
    private List<String> spared() {
        return urgency == Urgency.STANDING ? store.keptBefore(digest) : List.of();
    }

    /** By the compressed size, so the last image that is let in may go beyond the share. Refusing it later would waste its download. */
    private void checkShare(long more) throws IOException {
        if (urgency == Urgency.STANDING && !store.fitsShare(spared(), held(), more)) {
            throw new IOException("the images that this box keeps as an heir have used up their share of its disk");
        }
    }

    private void needRoom() throws IOException {
        if (disk.isShort()) {
            checkSize(heldSize().plus(disk.sizeOf(work)));
            if (!store.makeRoom(spared())) {
                throw new IOException("the disk of " + disk.folder() + " is full");
            }
        }
    }
}
