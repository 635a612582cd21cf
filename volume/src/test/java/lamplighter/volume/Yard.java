package lamplighter.volume;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;

/** One volume in a bucket in memory, and calls that a test can wait for. */
final class Yard {
    static final VolumeId ID = new VolumeId("shop");

    final TestWorld world = new TestWorld(1);
    boolean leaseRunning = true;

    /** An open volume whose root is any text. */
    final class Owner implements Contents {
        final Volume volume;
        Ending ending;
        private byte[] root;
        private long changes;

        Owner(Volume volume) {
            this.volume = volume;
            root = volume.root();
            volume.attach(this, why -> ending = why);
        }

        CompletableFuture<SaveResult> write(String text) {
            root = text.getBytes(UTF_8);
            return start(reply -> volume.save(++changes, reply));
        }

        SaveResult save(String text) {
            return world.await(write(text));
        }

        ObjectId add(int bytes) {
            return volume.add(new byte[bytes]).id();
        }

        SaveResult snapshot(String id) {
            return await(reply -> volume.snapshot(id, reply));
        }

        @Override
        public byte[] root() {
            return root;
        }

        @Override
        public List<ObjectId> hot() {
            return List.copyOf(volume.objects());
        }

        @Override
        public long changes() {
            return changes;
        }
    }

    static <T> CompletableFuture<T> start(Consumer<Consumer<T>> call) {
        var result = new CompletableFuture<T>();
        call.accept(result::complete);
        return result;
    }

    static String rootOf(Version version) {
        return new String(version.root(), UTF_8);
    }

    <T> T await(Consumer<Consumer<T>> call) {
        return world.await(start(call));
    }

    VolumeStore store() {
        return new VolumeStore(world.context("box"), ID);
    }

    OpenResult tryOpen(long generation, Mark floor, View seen) {
        return await(reply -> store().open(generation, null, floor, seen, () -> leaseRunning, reply));
    }

    Volume open(Context context, long generation) {
        OpenResult result = await(reply ->
                new VolumeStore(context, ID).open(generation, null, Mark.NEW, null, () -> leaseRunning, reply));
        return ((OpenResult.Opened) result).volume();
    }

    Owner owner(long generation) {
        return new Owner(open(world.context("box"), generation));
    }

    View view() {
        return ((ReadResult.Found) this.<ReadResult>await(reply -> store().read(Mark.NEW, reply))).view();
    }

    FetchResult fetch(Version version, ObjectId id) {
        return await(reply -> version.fetch(id, reply));
    }

    void settle() {
        world.runFor(ofSeconds(5));
    }

    /** Such as {@code put head} or {@code get object}, since this was last asked. */
    List<String> takeCalls() {
        return world.takeCalls().stream()
                .map(call -> call.kind() + (VolumeId.isHeadKey(call.key()) ? " head" : " object"))
                .toList();
    }

    List<ObjectId> storedObjects() {
        return world.keys(ID.prefix()).stream()
                .map(key -> ObjectId.parse(key.substring(ID.prefix().length())))
                .filter(Objects::nonNull)
                .toList();
    }
}
