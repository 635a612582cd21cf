package lamplighter.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.Member;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouterTest {
    private static final class Unanswered implements Link<ToBox> {
        @Override
        public void send(ToBox message) {}

        @Override
        public void close() {}
    }

    @Test
    void aNewEdgeCallsTheBoxThatARequestWantsFirstAndThenAll() {
        var cluster = new TestCluster(1, 16);
        cluster.add("shop.example", null);
        cluster.startBoxes("a", "b", "c", "d");
        List<Member> called = new ArrayList<>();
        Links links = (member, _) -> {
            called.add(member);
            return new Unanswered();
        };
        var edge = new ControlPlane(
                cluster.world.context("edge"), new EdgeProfile("edge", "p", "key"), links, new NoProxy());

        edge.start();
        cluster.world.runUntil(edge::isReady);
        assertThat(edge.router().route("shop.example", 0)).isEqualTo(new Decision.Hold(Refusal.STARTING));
        cluster.world.runFor(Duration.ofMillis(200));
        assertThat(called)
                .containsExactly(edge.roster().heir(cluster.rows().getFirst().slot()));

        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(called).containsExactlyInAnyOrderElementsOf(edge.roster().members());
    }

    @Test
    void aNewEdgeCallsNoSlotAnOrphanUntilEveryBoxHasAnswered() {
        var cluster = new TestCluster(1, 16);
        cluster.add("shop.example", null);
        cluster.startBoxes("a", "b");
        List<LinkListener<ToEdge>> boxes = new ArrayList<>();
        var edge = edgeOf(cluster, boxes);
        var holdsNothing = new ToEdge.Word(1, 8000, 0, List.of(), List.of(), 0L, false, 0L, 1);
        edge.start();
        cluster.world.runUntil(edge::isReady);
        edge.router().route("shop.example", 0);
        cluster.world.runUntil(() -> boxes.size() == 2);

        boxes.getFirst().received(holdsNothing); // The heir, which was called first.
        assertThat(edge.router().route("shop.example", 0)).isEqualTo(new Decision.Hold(Refusal.STARTING));

        boxes.getLast().received(holdsNothing);
        assertThat(edge.router().route("shop.example", 0)).isEqualTo(new Decision.Refuse(Refusal.NO_OWNER));
    }

    /** The last word ends the lease and drops the slot. Another thread must not see the first without the second. */
    @RepeatedTest(20)
    void aRequestThatMeetsTheLastWordOfADrainedBoxIsHeld() throws InterruptedException {
        var cluster = new TestCluster(1, 16);
        cluster.add("shop.example", null);
        cluster.startBoxes("a");
        List<LinkListener<ToEdge>> boxes = new ArrayList<>();
        var edge = edgeOf(cluster, boxes);
        edge.start();
        cluster.world.runUntil(() -> edge.isReady() && !boxes.isEmpty());
        var held = new ToEdge.Held(cluster.rows().getFirst().slot(), 1, 1, 0, false);
        boxes.getFirst().received(new ToEdge.Word(1, 8000, 0, List.of(held), List.of(), 0L, false, 0L, 1));
        assertThat(edge.router().peek("shop.example")).isInstanceOf(Decision.Forward.class);
        var asking = new CountDownLatch(1);
        var outcome = new AtomicReference<Decision>();
        Thread request = Thread.ofPlatform().start(() -> {
            do {
                outcome.set(edge.router().peek("shop.example"));
                asking.countDown();
            } while (outcome.get() instanceof Decision.Forward);
        });
        asking.await();

        List<Integer> many = IntStream.range(0, 20_000).boxed().toList();
        boxes.getFirst().received(new ToEdge.Word(1, 0, 0, List.of(), many, 0L, false, 0L, 1));
        request.join();

        assertThat(outcome).hasValue(new Decision.Hold(Refusal.MOVING));
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, false"})
    void aLookupWaitsForNoFenceThatIsRaisedAfterItCameUnlessByANewOwner(long generation, boolean answered) {
        var cluster = new TestCluster(1, 16);
        cluster.add("shop.example", null);
        cluster.startBoxes("a");
        List<LinkListener<ToEdge>> boxes = new ArrayList<>();
        var edge = edgeOf(cluster, boxes);
        edge.start();
        cluster.world.runUntil(() -> edge.isReady() && !boxes.isEmpty());
        int slot = cluster.rows().getFirst().slot();
        Consumer<ToEdge.Held> tell = held ->
                boxes.getFirst().received(new ToEdge.Word(1, 8000, 0, List.of(held), List.of(), 0L, false, 0L, 1));
        tell.accept(new ToEdge.Held(slot, 1, 1, 0, false));
        var before = edge.router().lookUp("shop.example");

        tell.accept(new ToEdge.Held(slot, generation, generation, 1000, false));

        assertThat(before.get() instanceof Decision.Forward).isEqualTo(answered);
        assertThat(edge.router().lookUp("shop.example").get()).isInstanceOf(Decision.AwaitRead.class);
    }

    @Test
    void inAnOutageOnlyASilentBoxsRequestsAreKeptToItsShare() {
        var cluster = new TestCluster(1, 16);
        cluster.add("shop.example", null);
        cluster.startBoxes("a");
        List<LinkListener<ToEdge>> boxes = new ArrayList<>();
        var edge = edgeOf(cluster, boxes);
        edge.start();
        cluster.world.runUntil(() -> edge.isReady() && !boxes.isEmpty());
        var held = new ToEdge.Held(cluster.rows().getFirst().slot(), 1, 1, 0, false);
        boxes.getFirst().received(new ToEdge.Word(1, 8000, 0, List.of(held), List.of(), 0L, false, 0L, 1));
        Router router = edge.router();
        assertThat(router.account("shop.example", Refusal.BUCKET_AWAY).box()).isNull();
        assertThat(router.account("shop.example", Refusal.MOVING).moving()).isTrue();

        var route = (Decision.Forward) router.route("shop.example", 0);
        cluster.world.runFor(Duration.ofSeconds(2));

        assertThat(router.account("shop.example", Refusal.BUCKET_AWAY))
                .isEqualTo(new HeldRequests.Account(route.app(), route.owner().incarnation()));
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void aDeadLinkThatIsReplacedTakesNoWorkingConnectionWithIt(boolean replaced, int abandonments) {
        var cluster = new TestCluster(1, 16);
        cluster.startBoxes("a");
        List<LinkListener<ToEdge>> boxes = new ArrayList<>();
        List<Member> abandoned = new ArrayList<>();
        var edge = edgeOf(cluster, boxes, new NoProxy() {
            @Override
            public void abandon(Member box) {
                abandoned.add(box);
            }
        });
        var word = new ToEdge.Word(1, 8000, 0, List.of(), List.of(), 0L, false, 0L, 1);
        edge.start();
        cluster.world.runUntil(() -> edge.isReady() && !boxes.isEmpty());
        boxes.getFirst().received(word);
        cluster.world.runFor(Duration.ofSeconds(5));

        if (replaced) {
            edge.replaceLink(edge.roster().members().getFirst());
            cluster.world.runFor(Duration.ofMillis(200));
            assertThat(boxes.getLast()).hasSameClassAs(boxes.getFirst()).isNotSameAs(boxes.getFirst());
            boxes.getLast().received(word);
        }
        cluster.world.runFor(Duration.ofSeconds(6));

        assertThat(abandoned).hasSize(abandonments);
    }

    @Test
    void aPreloadedEdgeStaysUnknownUntilItStarts() {
        var cluster = new TestCluster(1, 16);
        cluster.add("shop.example", null);
        Links none = (_, _) -> {
            throw new AssertionError("the roster has no box");
        };
        var edge = new ControlPlane(
                cluster.world.context("edge"), new EdgeProfile("edge", "p", "key"), none, new NoProxy());

        edge.preload();
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(edge.catalog().lookup("shop.example")).isNotNull();
        assertThat(edge.roster().epoch()).isPositive();
        assertThat(cluster.world.keys(EdgeDirectory.KEY)).isEmpty();
        assertThat(edge.router().route("shop.example", 0)).isEqualTo(new Decision.Hold(Refusal.STARTING));

        edge.start();
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(edge.isReady()).isTrue();
    }

    /** Each link that the edge opens is added to {@code boxes}, for the test to speak on. */
    private static ControlPlane edgeOf(TestCluster cluster, List<LinkListener<ToEdge>> boxes) {
        return edgeOf(cluster, boxes, new NoProxy());
    }

    private static ControlPlane edgeOf(TestCluster cluster, List<LinkListener<ToEdge>> boxes, NoProxy proxy) {
        Links links = (_, listener) -> {
            boxes.add(listener);
            return new Unanswered();
        };
        return new ControlPlane(cluster.world.context("edge"), new EdgeProfile("edge", "p", "key"), links, proxy);
    }
}
