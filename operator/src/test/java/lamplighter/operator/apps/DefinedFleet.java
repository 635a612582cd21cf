package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import lamplighter.operator.Progress;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.status.AppReport;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import org.jspecify.annotations.Nullable;

/** The base of tests of definitions: two boxes, and two slots with two apps each. Only the test moves them. */
abstract class DefinedFleet {
    static final String SHOP = "a0.example";
    static final String NEIGHBOUR = "a2.example";
    static final Duration LIMIT = Duration.ofMinutes(3);

    final TestCluster cluster;
    final TestWorld world;
    final AppDefinitions definitions;

    DefinedFleet() {
        this(new TestCluster(1, 2));
    }

    DefinedFleet(TestCluster cluster) {
        this.cluster = cluster;
        world = cluster.world;
        definitions = new AppDefinitions(cluster.context, cluster.changes, sealer(cluster.context));
        cluster.add(TestCluster.numbered("a", 4));
        cluster.startBoxes("a", "b");
        world.await(ClusterSettings.set(cluster.context, settings -> settings.withRebalance(false)));
    }

    /** Those of another process. */
    static AppDefinitions definitionsOf(Context context) {
        return new AppDefinitions(context, new HostChanges(context), sealer(context));
    }

    /** Those of a caller who attaches a precondition, a request id, or both. */
    AppDefinitions given(@Nullable String tag, @Nullable String requestId) {
        var conditions = new Conditions(Stream.ofNullable(tag).toList(), requestId);
        return definitionsOf(cluster.context.sentBy(Sender.SELF.with(conditions)));
    }

    /** As the real one, it never gives the same text twice. */
    static Sealer sealer(Context context) {
        return (_, _, _, value) -> sealed(value) + "#" + context.uniqueId();
    }

    static String sealed(String value) {
        return "sealed:" + value.hashCode();
    }

    /** With each secret as {@link #sealed} gives it. */
    static Map<String, String> comparable(Definition definition) {
        return Maps.transformValues(definition.keys(), value -> value.replaceAll("#.*", ""));
    }

    static Map<String, String> keys(String... pairs) {
        var keys = new TreeMap<String, String>();
        for (String pair : pairs) {
            keys.put(pair.split("=", 2)[0], pair.split("=", 2)[1]);
        }
        return keys;
    }

    Definition set(String... pairs) {
        return world.await(definitions.set(SHOP, keys(pairs))).versions().current();
    }

    Definition deploy(String... pairs) {
        return world.await(definitions.deploy(SHOP, keys(pairs), LIMIT))
                .versions()
                .current();
    }

    Versions stored() {
        return world.await(AppReport.ofApp(cluster.context, SHOP)).versions();
    }

    /** What the hostname's box would start. */
    Definition onBox(String hostname) {
        AppTenure.State state = cluster.read(cluster.serving(hostname));
        assertThat(state).isInstanceOf(AppTenure.State.Known.class);
        return ((AppTenure.State.Known) state).definition();
    }

    String owner() {
        return cluster.explain(SHOP).slotStatus().server().box();
    }

    void moveShop() {
        world.await(AppMove.run(cluster.context, SHOP, null, LIMIT, Progress.NONE));
    }
}
