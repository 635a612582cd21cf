package lamplighter.protocol.operator.apps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lamplighter.protocol.Bench;
import lamplighter.protocol.Desk;
import lamplighter.protocol.Json;
import lamplighter.protocol.membership.AppLoad;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.fleet.Draining;
import lamplighter.protocol.operator.status.Traffic;
import lamplighter.protocol.ownership.Tenure;
import lamplighter.protocol.roster.RosterHead;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AppCommandsTest {
    private static final String APP = "a0.example";
    private static final Duration LIMIT = Duration.ofMinutes(2);

    private final Desk desk = new Desk(1, 30);
    private final Bench bench = desk.bench;

    @BeforeEach
    void twoAppsInEachSlot() {
        desk.add(Desk.numbered("a", 60));
    }

    @Test
    void aRestartEndsOneRunAndLeavesTheSlotAlone() {
        desk.startBoxes("a", "b");
        Tenure before = desk.serving(APP);
        bench.loseReplies(0.2);

        assertThat(restart()).contains(owner());

        assertThat(desk.restarted).containsOnly(APP);
        assertThat(desk.serving(APP)).isSameAs(before);
    }

    @Test
    void aRestartIsDoneOnceADeadOwnerHasLeft() {
        desk.startBoxes("a", "b");
        String dead = owner();
        desk.powerOff(dead);

        assertThat(restart()).contains(dead);

        assertThat(desk.status().roster().named(dead)).isNull();
    }

    @Test
    void anOwnerThatWouldDropTheRequestIsNotAsked() {
        desk.startBoxesOf("0.3.0", "a");

        assertThatThrownBy(this::restart).hasMessageContaining("release 0.3.0");
    }

    @Test
    void theBusiestAppGoesToTheQuietestBoxAndStaysThere() {
        desk.startBoxes("a", "b", "c");
        desk.commit(APP, "orders");
        String crowded = owner();
        List<String> others =
                Stream.of("a", "b", "c").filter(box -> !box.equals(crowded)).toList();
        desk.loads.put(crowded, List.of(load("warm", 1, 500), load(APP, 0, 9000)));
        desk.loads.put(others.getFirst(), List.of(load("mild", 2, 700)));
        bench.runFor(Duration.ofSeconds(5));
        assertThat(bench.await(Traffic.read(desk.context, Progress.NONE)).apps())
                .extracting(app -> app.load().app())
                .containsExactly(APP, "mild", "warm");
        long generation = desk.serving(APP).generation();

        assertThat(move(null)).isEqualTo(new AppMove.Result(0, crowded, others.getLast()));

        desk.loads.put(others.getLast(), List.of(load(APP, 0, 9000)));
        bench.runFor(Duration.ofMinutes(5));
        assertThat(owner()).isEqualTo(others.getLast());
        assertThat(desk.serving(APP).generation()).isEqualTo(generation + 1);
        assertThat(desk.state(APP)).isEqualTo("orders");
    }

    @Test
    void aMoveIsRecordedAsTheOperatorsEvenIfItOutrunsItsOrder() {
        desk.startBoxes("a", "b");
        Bench.Machine interrupted = bench.machine("interrupted");
        String from = owner();
        byte[] before = bench.body(RosterHead.KEY);
        var _ = AppMove.run(interrupted.context(), APP, null, LIMIT, Progress.NONE);
        bench.runUntil(() -> Json.decode(bench.body(RosterHead.KEY), RosterHead.class)
                        .orElseThrow()
                        .epoch()
                > Json.decode(before, RosterHead.class).orElseThrow().epoch());
        interrupted.kill();
        desk.settle();

        assertThat(owner()).isNotEqualTo(from);
        assertThat(desk.explain(APP).binding().cause()).contains("an operator moved");
    }

    @Test
    void aMoveToWhereItIsDisturbsNothing() {
        desk.startBoxes("a", "b");
        Tenure before = desk.serving(APP);

        assertThat(move(owner()).from()).isEqualTo(owner());

        assertThat(desk.serving(APP)).isSameAs(before);
    }

    @Test
    void aMoveNeedsALiveAppAndAServingBox() {
        desk.startBoxes("a", "b");
        bench.await(Draining.drain(desk.context, "b", LIMIT, Progress.NONE));

        assertThatThrownBy(() -> move(null)).hasMessageContaining("no other box");
        assertThatThrownBy(() -> move("b")).hasMessageContaining("b is drained");
        assertThatThrownBy(() -> move("z")).hasMessageContaining("no box named z");
        desk.remove(APP);
        assertThatThrownBy(() -> move("a")).hasMessageContaining("has no hostname");
    }

    @Test
    void aMoveFailsIfItsTargetDies() {
        desk.startBoxes("a", "b");
        String target = owner().equals("a") ? "b" : "a";
        desk.powerOff(target);

        assertThatThrownBy(() -> move(target)).hasMessageContaining("no box named " + target);
        assertThat(desk.serving(APP)).isNotNull();
    }

    private Optional<String> restart() {
        return bench.await(AppRestart.run(desk.context, APP, LIMIT));
    }

    private AppMove.Result move(@Nullable String to) {
        return bench.await(AppMove.run(desk.context, APP, to, LIMIT, Progress.NONE));
    }

    private String owner() {
        return desk.explain(APP).standing().server().box();
    }

    private static AppLoad load(String app, int slot, int perMinute) {
        return new AppLoad(app, slot, perMinute, 1, 1, null);
    }
}
