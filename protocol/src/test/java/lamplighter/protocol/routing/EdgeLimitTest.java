package lamplighter.protocol.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.EdgeProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fleet has up to 256 edges. One more is refused, and costs none of the others its place. */
class EdgeLimitTest {
    private static final int LIMIT = 256;

    private record Edge(String key, TestWorld.Machine machine, EdgeKeyPublisher publisher) {}

    private final TestWorld world = new TestWorld(1);

    private Edge start(String name, String key) {
        TestWorld.Machine machine = world.machine(name);
        var publisher = new EdgeKeyPublisher(machine.context(), new EdgeProfile(name, "p", key), () -> {});
        publisher.begin();
        world.runUntil(() -> publisher.isPublished() || publisher.isRefused());
        return new Edge(key, machine, publisher);
    }

    private Edge start(String name) {
        return start(name, "key-" + name);
    }

    private List<Edge> start(int count) {
        return IntStream.range(0, count).mapToObj(n -> start("e" + n)).toList();
    }

    private List<String> listedKeys() {
        return Json.decode(world.body(EdgeDirectory.KEY), EdgeDirectory.Listing.class).orElseThrow().edges().stream()
                .map(EdgeProfile::key)
                .toList();
    }

    private void staysListed(List<Edge> edges, Duration span) {
        List<String> keys = edges.stream().map(Edge::key).sorted().toList();
        for (int second = 0; second < span.toSeconds(); second += 5) {
            world.runFor(ofSeconds(5));
            assertThat(listedKeys().stream().sorted().toList()).isEqualTo(keys);
        }
    }

    @Test
    void oneEdgeTooManyIsRefusedAtItsFirstReadAndDisplacesNobody() {
        List<Edge> edges = start(LIMIT);
        assertThat(edges).allMatch(edge -> edge.publisher().isPublished());
        world.takeCalls();

        EdgeKeyPublisher extra = start("extra").publisher();

        assertThat(extra.isRefused()).isTrue();
        assertThat(world.takeCalls())
                .filteredOn(call -> call.machine().equals("extra"))
                .extracting(TestWorld.Call::kind)
                .containsExactly("get");
        staysListed(edges, ofMinutes(15));
        assertThat(extra.isPublished()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {240, 600})
    void norDoesItAfterAnOutageInWhichNoEdgeCouldRenewItsDate(int seconds) {
        List<Edge> edges = start(LIMIT);
        EdgeKeyPublisher extra = start("extra").publisher();
        world.runFor(ofSeconds(100));

        world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "503"));
        world.runFor(ofSeconds(seconds));
        world.failWith(null);

        staysListed(edges, ofMinutes(6));
        assertThat(extra.isPublished()).isFalse();
    }

    @Test
    void anEdgeThatStartsInAnOutageTakesThePlaceOfOneThatHadLongStopped() {
        var edges = new ArrayList<>(start(LIMIT));
        edges.remove(100).machine().kill();
        world.runFor(ofMinutes(8));

        world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "503"));
        world.runFor(ofMinutes(6));
        world.context("outage").after(ofSeconds(20), () -> world.failWith(null));
        edges.add(start("extra"));

        staysListed(edges, ofMinutes(6));
    }

    @Test
    void theRefusedEdgeTakesThePlaceOfOneThatStops() {
        var edges = new ArrayList<>(start(LIMIT));
        Edge extra = start("extra");

        edges.set(100, extra).machine().kill();
        world.runFor(ofMinutes(6));

        assertThat(extra.publisher().isPublished()).isTrue();
        assertThat(extra.publisher().isRefused()).isFalse();
        staysListed(edges, ofMinutes(1));
    }

    @Test
    void anEdgeOfAFullFleetRestartsUnderItsOwnName() {
        var edges = new ArrayList<>(start(LIMIT));

        edges.get(7).machine().kill();
        edges.set(7, start("e7", "new-key"));

        assertThat(edges.get(7).publisher().isPublished()).isTrue();
        staysListed(edges, ofMinutes(1));
    }

    @Test
    void anOldEdgeKeepsItsPlaceWhileOthersComeAndGoUnderNewNames() {
        Edge old = start("old");
        for (int n = 0; n < 2 * LIMIT; n++) {
            Edge passing = start("passing" + n);
            assertThat(listedKeys()).contains(old.key(), passing.key()).hasSizeLessThanOrEqualTo(LIMIT);
            passing.machine().kill();
            world.runFor(ofSeconds(10));
        }
    }

    @Test
    void aFewEdgesWriteOnceEach() {
        start(3);
        world.runFor(ofMinutes(9));

        assertThat(world.takeCalls())
                .filteredOn(call -> call.kind().equals("put"))
                .hasSize(3);
    }

    @Test
    void anEdgeListsItsAdminAddressOnlyInFormat4AndKeepsItsOnePlace() {
        var profile = new EdgeProfile("e", "p", "key", Format.NEWEST, false, null, "e:9080");
        var publisher = new EdgeKeyPublisher(world.context("e"), profile, () -> {});
        publisher.formatIs(3);
        publisher.begin();
        world.runUntil(publisher::isPublished);
        assertThat(new String(world.body(EdgeDirectory.KEY), UTF_8)).doesNotContain("9080");

        publisher.formatIs(4);
        world.runUntil(() -> new String(world.body(EdgeDirectory.KEY), UTF_8).contains("9080"));
        assertThat(listedKeys()).containsExactly("key");
    }
}
