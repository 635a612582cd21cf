package lamplighter.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.fleet.Draining;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.status.Traffic;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.SlotState;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AppCommandsTest {
    private static final String APP = "a0.example";
    private static final String NEIGHBOUR = "a30.example";
    private static final Duration LIMIT = Duration.ofMinutes(2);

    private final TestCluster cluster = new TestCluster(1, 30);
    private final TestWorld world = cluster.world;

    @BeforeEach
    void twoAppsInEachSlot() {
        cluster.add(TestCluster.numbered("a", 60));
    }

    @Test
    void aRestartEndsOneRunAndLeavesTheSlotAlone() {
        cluster.startBoxes("a", "b");
        AppTenure before = cluster.serving(APP);
        world.loseReplies(0.2);

        assertThat(restart()).contains(owner());

        assertThat(cluster.restarted).containsOnly(APP);
        assertThat(cluster.serving(APP)).isSameAs(before);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 65, 3000})
    void namesThatLeaveAWildcardEndNoOtherRequestOfItsApp(int count) {
        cluster.add("*.sites.example", "sites");
        cluster.startBoxes("a");
        AppTenure app = cluster.serving("stays.sites.example");
        long before = cluster.head().version();

        cluster.add(IntStream.range(0, count)
                .mapToObj(n -> new Assignment("n" + n + ".sites.example", "other"))
                .toList());

        Predicate<String> isEnded = name -> cluster.fenced.stream()
                .anyMatch(ends ->
                        ends.test(new Route(name, app.app(), app.tenure().slot(), 1, 1, before)));
        assertThat(IntStream.range(0, count)).allMatch(n -> isEnded.test("n" + n + ".sites.example"));
        assertThat(isEnded).rejects("stays.sites.example");
    }

    @Test
    void aRestartIsDoneOnceADeadOwnerHasLeft() {
        cluster.startBoxes("a", "b");
        String dead = owner();
        cluster.powerOff(dead);

        assertThat(restart()).contains(dead);

        assertThat(cluster.status().roster().named(dead)).isNull();
    }

    @Test
    void noCommandIsDoneWhileTheLastOwnerMayBeRidingOutAnOutage() {
        cluster.startBoxes("a", "b");
        String lost = owner();
        cluster.powerOff(lost);
        world.runFor(Duration.ofSeconds(1));
        Beat last = Beat.decode(world.body(Beat.key(lost))).orElseThrow();
        var term = new WitnessTerm(1, List.of("edge"), 3500, 86_400_000, false);
        Beat riding = Beat.standIn(last.incarnation(), last.profile(), last.state(), last.admitted(), term);
        world.store(Beat.key(lost), riding.replacing(null).body());
        world.runFor(Duration.ofMinutes(1));

        assertThatThrownBy(this::restart).hasMessageContaining("has not been restarted");
        assertThatThrownBy(() -> move(lost.equals("a") ? "b" : "a")).hasMessageContaining("has not reached");
        assertThatThrownBy(() -> world.await(Draining.evict(cluster.context, lost, LIMIT, Progress.NONE)))
                .hasMessageContaining("have not all moved");
    }

    @Test
    void aMoveTakesOneAppOutOfItsSlotAndLeavesItsNeighbourAlone() {
        cluster.startBoxes("a", "b");
        cluster.commit(APP, "orders");
        AppTenure neighbour = cluster.serving(NEIGHBOUR);
        AppTenure before = cluster.serving(APP);
        TestCluster.Routed stale = cluster.routed(APP);

        assertThat(move(null).to()).isEqualTo(owner());

        assertThat(cluster.serving(NEIGHBOUR)).isSameAs(neighbour);
        assertThat(cluster.explain(NEIGHBOUR).binding().state()).isEqualTo(SlotState.EMPTY);
        assertThat(cluster.admitting(stale)).isEmpty();
        assertThat(cluster.commit(before, "late")).isEqualTo(AppTenure.Commit.FENCED);
        assertThat(cluster.serving(APP).generation()).isGreaterThan(before.generation());
        assertThat(cluster.state(APP)).isEqualTo("orders");
    }

    @Test
    void aBoxThatHasNoSlotGetsANewOneForTheApp() {
        var narrow = new TestCluster(1, 1);
        narrow.add(TestCluster.numbered("a", 2));
        narrow.startBoxes("a", "b");

        AppMove.Result move = narrow.world.await(AppMove.run(narrow.context, APP, null, LIMIT, Progress.NONE));

        assertThat(narrow.tenuresOf(move.to()))
                .containsExactly(narrow.serving(APP).tenure());
        assertThat(narrow.tenuresOf(move.from()))
                .containsExactly(narrow.serving("a1.example").tenure());
    }

    @Test
    void anAppThatStartsNowhereLeavesTwoBoxesAndTakesNoNeighbourAlong() {
        cluster.startBoxes("a", "b", "c", "d");
        AppTenure neighbour = cluster.serving(NEIGHBOUR);
        var owners = new ArrayList<String>();

        for (int i = 0; i < 4; i++) {
            owners.add(owner());
            cluster.serving(APP).cannotStart(0, Duration.ZERO, "it exits", false);
            world.runFor(Duration.ofSeconds(30));
        }

        assertThat(Set.copyOf(owners)).hasSize(3);
        assertThat(cluster.serving(APP).failedOn()).isEqualTo(owners.subList(0, 2));
        assertThat(cluster.serving(NEIGHBOUR)).isSameAs(neighbour);
    }

    /** A test cluster's box that has a load never finds a quiet moment. */
    @Test
    void aLastingRequestDoesNotKeepItWhereItCannotStart() {
        cluster.startBoxes("a", "b", "c", "d");
        String first = owner();
        cluster.loads.put(first, List.of(load(APP, cluster.serving(APP).tenure().slot(), 60)));

        cluster.serving(APP).cannotStart(0, Duration.ZERO, "it exits", false);
        world.runFor(Duration.ofSeconds(30));

        assertThat(owner()).isNotEqualTo(first);
    }

    @Test
    void theBusiestAppGoesToTheQuietestBoxAndStaysThere() {
        cluster.startBoxes("a", "b", "c");
        cluster.commit(APP, "orders");
        String crowded = owner();
        List<String> others =
                Stream.of("a", "b", "c").filter(box -> !box.equals(crowded)).toList();
        cluster.loads.put(crowded, List.of(load("warm", 1, 500), load(APP, 0, 9000)));
        cluster.loads.put(others.getFirst(), List.of(load("mild", 2, 700)));
        world.runFor(Duration.ofSeconds(5));
        assertThat(world.await(Traffic.read(cluster.context, Progress.NONE)).apps())
                .extracting(app -> app.load().app())
                .containsExactly(APP, "mild", "warm");
        long generation = cluster.serving(APP).generation();

        assertThat(move(null))
                .extracting(AppMove.Result::from, AppMove.Result::to)
                .containsExactly(crowded, others.getLast());

        cluster.loads.put(others.getLast(), List.of(load(APP, 0, 9000)));
        world.runFor(Duration.ofMinutes(5));
        assertThat(owner()).isEqualTo(others.getLast());
        assertThat(cluster.serving(APP).generation()).isEqualTo(generation + 1);
        assertThat(cluster.state(APP)).isEqualTo("orders");
    }

    @Test
    void aMoveIsRecordedAsTheOperatorsEvenIfItOutrunsItsOrder() {
        world.await(cluster.changes.deleteApp(NEIGHBOUR));
        cluster.startBoxes("a", "b");
        TestWorld.Machine interrupted = world.machine("interrupted");
        String from = owner();
        byte[] before = world.body(RosterHead.KEY);
        var _ = AppMove.run(interrupted.context(), APP, null, LIMIT, Progress.NONE);
        world.runUntil(() -> Json.decode(world.body(RosterHead.KEY), RosterHead.class)
                        .orElseThrow()
                        .epoch()
                > Json.decode(before, RosterHead.class).orElseThrow().epoch());
        interrupted.kill();
        cluster.settle();

        assertThat(owner()).isNotEqualTo(from);
        assertThat(cluster.explain(APP).binding().cause()).contains("an operator moved");
    }

    @Test
    void aMoveToWhereItIsDisturbsNothing() {
        cluster.startBoxes("a", "b");
        AppTenure before = cluster.serving(APP);

        assertThat(move(owner()).from()).isEqualTo(owner());

        assertThat(cluster.serving(APP)).isSameAs(before);
    }

    @Test
    void aMoveNeedsALiveAppAndAServingBox() {
        cluster.startBoxes("a", "b");
        world.await(Draining.drain(cluster.context, "b", LIMIT, Progress.NONE));

        assertThatThrownBy(() -> move(null)).hasMessageContaining("no other box");
        assertThatThrownBy(() -> move("b")).hasMessageContaining("b is drained");
        assertThatThrownBy(() -> move("z")).hasMessageContaining("no box named z");
        world.await(cluster.changes.deleteApp(APP));
        assertThatThrownBy(() -> move("a")).hasMessageContaining("there is no app");
    }

    @Test
    void aMoveFailsIfItsTargetDies() {
        cluster.startBoxes("a", "b");
        String target = owner().equals("a") ? "b" : "a";
        cluster.powerOff(target);

        assertThatThrownBy(() -> move(target)).hasMessageContaining("no box named " + target);
        assertThat(cluster.serving(APP)).isNotNull();
    }

    @Test
    void theDeathOfTheBoxThatAMoveChoseIsAPassingFault() {
        cluster.startBoxes("a", "b");
        cluster.powerOff(owner().equals("a") ? "b" : "a");

        assertThatThrownBy(() -> move(null))
                .hasMessageContaining("no box named")
                .isInstanceOfSatisfying(
                        OperatorException.class,
                        e -> assertThat(e.kind()).isEqualTo(OperatorException.Kind.UNAVAILABLE));
    }

    private Optional<String> restart() {
        return world.await(AppRestart.run(cluster.context, APP, LIMIT));
    }

    private AppMove.Result move(@Nullable String to) {
        return world.await(AppMove.run(cluster.context, APP, to, LIMIT, Progress.NONE));
    }

    private String owner() {
        return cluster.explain(APP).slotStatus().server().box();
    }

    private static AppLoad load(String app, int slot, int perMinute) {
        return new AppLoad(app, new AppId("a".repeat(32)), slot, perMinute, 1, 1, null, null);
    }
}
