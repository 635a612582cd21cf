package lamplighter.operator.volumes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.backup.AppRestore;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.recovery.LostApps;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.volume.Contents;
import lamplighter.volume.Ending;
import lamplighter.volume.Mark;
import lamplighter.volume.ObjectId;
import lamplighter.volume.OpenResult;
import lamplighter.volume.SaveResult;
import lamplighter.volume.Snapshot;
import lamplighter.volume.StoredObject;
import lamplighter.volume.Volume;
import lamplighter.volume.VolumeId;
import lamplighter.volume.VolumeStore;
import lamplighter.volume.tree.Index;
import lamplighter.volume.tree.Inode;
import lamplighter.volume.tree.ObjectSink;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Quota;
import lamplighter.volume.tree.Refusal;
import lamplighter.volume.tree.RegularFile;
import lamplighter.volume.tree.Tree;

/** The base of tests of volumes: two boxes, and two apps that each have one. A {@link Writer} stands for a box's keeper. */
abstract class WithVolumes {
    static final String SHOP = "a0.example";
    static final String BLOG = "a1.example";

    final TestCluster cluster;
    final TestWorld world;
    final ArchiveInMemory archive = new ArchiveInMemory(new TreeMap<>());

    WithVolumes() {
        this(new TestCluster(1, 2));
    }

    WithVolumes(TestCluster cluster) {
        this.cluster = cluster;
        world = cluster.world;
        cluster.keepsVolumes = true;
        cluster.add(TestCluster.numbered("a", 2));
        cluster.startBoxes("a", "b");
        for (String app : List.of(SHOP, BLOG)) {
            define(app);
            replace(app, "first of " + app);
            cluster.commit(app, "first");
        }
    }

    /** An open volume with one file, each version of which takes objects of its own. */
    final class Writer implements Contents, ObjectSink {
        final Volume volume;
        private final Index index;
        Ending ending;
        boolean isBusy;
        int confirmed;

        Writer(String app) {
            var opened = new CompletableFuture<OpenResult>();
            Index read = copyOf(cluster, app).soundIndex();
            VolumeStore.of(world.context("keeper"), volumeOf(app))
                    .open(1, null, Mark.NEW, null, () -> true, opened::complete);
            volume = ((OpenResult.Opened) world.await(opened)).volume();
            index = read;
            index.tree().setQuota(Quota.of(1 << 30));
            volume.attach(this, why -> ending = why);
        }

        /** From now on, it carries out the orders that boxes get. */
        Writer takingOrders() {
            cluster.volumeEditor = (edit, done) -> {
                if (edit.replaces()) {
                    volume.closeAndEdit(edit, done);
                } else {
                    volume.snapshot(edit.snapshot(), _ -> done.run());
                }
            };
            return this;
        }

        CompletableFuture<SaveResult> write(String text) {
            put(index, text, this);
            var saved = new CompletableFuture<SaveResult>();
            volume.save(changes(), saved::complete);
            return saved;
        }

        void save(String text) {
            assertThat(world.await(write(text))).isInstanceOf(SaveResult.Saved.class);
        }

        /** Writes the next number as soon as the last is confirmed. */
        void count() {
            isBusy = true;
            var _ = write(Integer.toString(confirmed + 1)).thenAccept(result -> {
                if (result instanceof SaveResult.Saved) {
                    confirmed++;
                    if (isBusy) {
                        count();
                    }
                }
            });
        }

        @Override
        public byte[] root() {
            return index.cut(this);
        }

        @Override
        public List<ObjectId> hot() {
            return List.of();
        }

        @Override
        public long changes() {
            return index.tree().progress().due();
        }

        @Override
        public ObjectId add(byte[] body) {
            return volume.add(body).id();
        }

        @Override
        public void drop(ObjectId object) {
            volume.drop(object);
        }
    }

    static final class InMemory implements ObjectFiles {
        private final Map<ObjectId, byte[]> objects = new HashMap<>();

        @Override
        public void write(StoredObject object) {
            objects.put(object.id(), object.content());
        }

        @Override
        public byte[] read(ObjectId id) {
            return objects.get(id);
        }

        @Override
        public void delete(ObjectId id) {
            objects.remove(id);
        }
    }

    private static byte[] filledWith(String text) {
        return Arrays.copyOf(
                (text + "\n").repeat(2_200_000 / (text.length() + 1) + 1).getBytes(UTF_8), 2_200_000);
    }

    private static void put(Index index, String text, ObjectSink sink) {
        Tree tree = index.tree();
        try {
            Inode found = tree.root().child("file");
            Inode file = found != null ? found : tree.create(tree.root(), "file", Inode.REGULAR, Owner.ROOT);
            tree.data().write((RegularFile) file, 0, ByteBuffer.wrap(filledWith(text)), false);
        } catch (Refusal refusal) {
            throw new AssertionError(refusal);
        }
        tree.flush(sink);
    }

    static Upload uploadOf(String text) {
        return staging -> {
            var puts = new ArrayList<CompletableFuture<?>>();
            var sink = new ObjectSink() {
                @Override
                public ObjectId add(byte[] body) {
                    StoredObject object = staging.make(body);
                    puts.add(staging.put(object));
                    return object.id();
                }

                @Override
                public void drop(ObjectId object) {}
            };
            Index index = Index.empty(() -> 0);
            index.tree().setQuota(Quota.of(1 << 30));
            put(index, text, sink);
            byte[] root = index.cut(sink);
            return CompletableFuture.allOf(puts.toArray(CompletableFuture[]::new))
                    .thenApply(_ -> new Upload.Result(root, index.objects()));
        };
    }

    void define(String app) {
        world.await(new AppDefinitions(cluster.context, cluster.changes, (_, id, _, _) -> "key:" + id)
                .set(app, Map.of("image", "shop:1", "secret.S", "pw", "volume", "/data")));
    }

    VolumeCommands commands(String app) {
        return commands(cluster.context, app);
    }

    static VolumeCommands commands(Context context, String app) {
        return new VolumeCommands(context, new HostChanges(context), app);
    }

    Optional<String> replace(String app, String text) {
        return world.await(commands(app).replace(_ -> uploadOf(text)));
    }

    Versions versions(String app) {
        return world.await(AppReport.ofApp(cluster.context, app)).versions();
    }

    AppVolume volumeOf(String app) {
        return versions(app).volume();
    }

    List<String> keysOf(AppVolume volume) {
        return world.keys((volume.bucket() == null ? "" : volume.bucket() + "/") + new VolumeId(volume.id()).prefix());
    }

    List<String> snapshots(String app) {
        return world.await(VolumeReport.of(cluster.context, app)).snapshots().stream()
                .map(Snapshot::id)
                .toList();
    }

    static VolumeCopy copyOf(TestCluster fleet, String app) {
        return fleet.world
                .await(Export.of(fleet.context, app, new InMemory(), false, Progress.NONE))
                .copy();
    }

    String text(String app) {
        return text(cluster, app);
    }

    /** What its file is filled with, which must be one text throughout. */
    static String text(TestCluster fleet, String app) {
        return text(copyOf(fleet, app));
    }

    static String text(VolumeCopy copy) {
        Tree tree = copy.soundIndex().tree();
        var file = (RegularFile) tree.root().child("file");
        var bytes = ByteBuffer.allocate((int) file.size());
        tree.data()
                .read(file, 0, bytes)
                .forEach(piece ->
                        bytes.put(piece.position(), copy.files().read(piece.object()), piece.offset(), piece.length()));
        String text =
                new String(bytes.array(), 0, 100, UTF_8).lines().findFirst().orElseThrow();
        assertThat(Arrays.equals(bytes.array(), filledWith(text)))
                .as("the file is whole")
                .isTrue();
        return text;
    }

    void collect(String app) {
        var done = new CompletableFuture<Boolean>();
        VolumeStore.of(cluster.context, volumeOf(app)).collect(done::complete);
        assertThat(world.await(done)).isTrue();
    }

    static TestCluster emptyBucket() {
        return new TestCluster(new TestWorld(2), UnaryOperator.identity());
    }

    Backup.Result backUp() {
        return world.await(Backup.run(cluster.context, archive, Progress.NONE));
    }

    Restore.Result restore(TestCluster into) {
        return into.world.await(Restore.of(archive, Progress.NONE)
                .checkingKeys(false)
                .run(into.context, RiderPolicy.NONE_CUT_OFF, Progress.NONE));
    }

    CompletableFuture<AppRestore.Result> restoringApp(Context context, String app, String as) {
        return new AppRestore(archive, app, Progress.NONE)
                .run(context, new HostChanges(context), as.equals(app) ? null : as, false, false);
    }

    AppRestore.Result restoreApp(String app) {
        return world.await(restoringApp(cluster.context, app, app));
    }

    /** Starts a restore of the app on a machine that loses power once it has written a volume's head that often. */
    void interruptRestoreOf(String app, int writes) {
        TestWorld.Machine machine = world.machine("interrupted");
        world.takeCalls();
        var _ = restoringApp(machine.context(), app, app);
        long[] seen = {0};
        world.runUntil(() -> (seen[0] += world.takeCalls().stream()
                        .filter(call -> call.machine().equals("interrupted")
                                && call.kind().equals("put"))
                        .filter(call -> call.key().startsWith(AppVolume.KEYS) && VolumeId.isHeadKey(call.key()))
                        .count())
                >= writes);
        machine.kill();
        world.runFor(ofSeconds(5));
    }

    /** And accepts the loss. */
    void loseTheStateOf(String app) {
        int slot = cluster.routed(app).app().slot();
        List.of("a", "b").forEach(cluster::powerOff);
        world.erase(Binding.key(slot));
        assertThat(cluster.recover().lostApps()).contains(app);
        cluster.startBoxes("a", "b");
        world.await(LostApps.confirm(cluster.context, List.of(app)));
        define(app);
    }

    /** Starts the command on a machine that loses power once that many of its calls have arrived. False if it ended first. */
    boolean interrupt(int calls, Function<Context, CompletableFuture<?>> command) {
        TestWorld.Machine machine = world.machine("interrupted");
        world.takeCalls();
        CompletableFuture<?> result = command.apply(machine.context());
        long[] seen = {0};
        world.runUntil(() -> result.isDone()
                || (seen[0] += world.takeCalls().stream()
                                .filter(call -> call.machine().equals("interrupted"))
                                .count())
                        >= calls);
        machine.kill();
        world.runFor(ofSeconds(5));
        if (result.isDone()) {
            result.join();
        }
        return !result.isDone();
    }
}
