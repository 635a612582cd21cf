package lamplighter.operator.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.Slots;
import lamplighter.operator.backup.Archive;
import lamplighter.operator.backup.ArchiveInMemory;
import lamplighter.operator.backup.Backup;
import lamplighter.operator.backup.Restore;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.RequestRow;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.ClusterBucket;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Roster;

/** One of {@code testing/buckets}, in memory. */
final class OldBucket {
    static final String LOST = "lost";
    static final String EMPTY = "empty";
    static final int SLOTS = 4;

    /** All that a conversion must keep. Hostnames lead to apps' names, and the other maps go by those. */
    record Contents(
            SortedMap<String, String> hostnames,
            SortedMap<String, AppId> ids,
            SortedMap<String, String> states,
            Settings settings,
            Set<String> drained) {}

    final TestWorld world;
    final Context whole;

    final Archive archive = new ArchiveInMemory(new TreeMap<>());

    OldBucket(String release) {
        world = new TestWorld(1);
        whole = world.context("upgrader");
        Path folder = Path.of("../testing/buckets", release);
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
                world.store(folder.relativize(file).toString(), Files.readAllBytes(file));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The state of the demo app. */
    static String count(int count) {
        return "{\"count\":" + count + "}";
    }

    /** As a process of this release sees the bucket. */
    static Context asNode(Context context) {
        return context.on(new ClusterBucket(context.bucket()));
    }

    Context command() {
        return asNode(world.context("command"));
    }

    TestCluster fleet() {
        return new TestCluster(world, OldBucket::asNode);
    }

    Optional<Upgrade.Result> upgrade() {
        return world.await(Upgrade.run(whole, false, Progress.NONE));
    }

    Backup.Result backUp() {
        return world.await(OldBackup.run(whole, null, archive, Progress.NONE)).orElseThrow();
    }

    void restore() {
        world.await(Restore.run(command(), archive, RiderPolicy.NONE_CUT_OFF, Progress.NONE));
    }

    boolean isCommitted() {
        return tree(Cluster.KEY).has("root");
    }

    ObjectNode tree(String key) {
        return Json.decode(world.body(key), ObjectNode.class).orElseThrow();
    }

    /** What an old release would send, having read the object now. */
    Write prepare(String key, Consumer<ObjectNode> change) {
        ETag tag = world.await(Futures.object(whole, key)).orElseThrow().tag();
        ObjectNode tree = tree(key);
        change.accept(tree);
        return new Write(key, tag, Json.encode(tree));
    }

    boolean lands(Write write) {
        var result = new CompletableFuture<PutResult>();
        whole.bucket().put(write, result::complete);
        return world.await(result) instanceof PutResult.Applied;
    }

    void edit(String key, Consumer<ObjectNode> change) {
        world.store(key, prepare(key, change).body());
    }

    List<JsonNode> oldBindings(String field) {
        return IntStream.range(0, SLOTS)
                .mapToObj(slot -> tree("apps/" + slot).required(field))
                .toList();
    }

    Contents contents() {
        Context context = command();
        Roster roster = world.await(ClusterSettings.show(context)).roster();
        var contents =
                new Contents(new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), roster.settings(), roster.drained());
        for (Row row : world.await(new CatalogReader(context).read(List.of(Range.NAMES)))
                .rows()
                .toList()) {
            switch (row) {
                case RequestRow _ -> throw new IllegalArgumentException("no old format has requests");
                case HostRow host -> contents.hostnames().put(host.name(), host.isLive() ? host.app() : "unsettled");
                case AppRow app -> {
                    contents.ids().put(app.name(), app.id());
                    contents.states().put(app.name(), stateOf(context, app));
                }
            }
        }
        return contents;
    }

    private String stateOf(Context context, AppRow app) {
        SavedState state = world.await(Session.once(context, session -> {
            var slots = new Slots(session, Progress.NONE);
            return slots.read(app.slot()).thenCompose(stored -> slots.stateOf(app.id(), stored.binding()));
        }));
        return state.lost() ? LOST : state.isNone() ? EMPTY : new String(state.bytes(), UTF_8);
    }
}
