package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.Milestone;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Workload;
import org.junit.jupiter.api.Test;

/** The shop declares no memory, has never run, and takes nearly all of its limit at once. */
class UnmeasuredAppTest extends Incident {
    @Test
    void aFullBoxMakesRoomForALargeAppThatItHasNeverRun() {
        build(1, 1, 10, Settings.DEFAULT, Set.of());
        var small = new AppCost(90, seconds(0.1), Duration.ZERO, Duration.ZERO, Duration.ZERO);
        fleet.setWorkload(new Workload(
                app -> app.equals(SHOP) ? small.withMebibytes(500) : small, _ -> new BoxSize(1, 1000), FOR_GOOD));
        fleet.open();
        fleet.boxes().getFirst().hardware().limitRunsTo(512);
        runFor(20);
        for (int app = 1; app < 10; app++) {
            assertThat(await(send(SimulatedFleet.hostname(app), false))).isInstanceOf(Answer.Served.class);
        }
        runFor(120);

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(count(Milestone.KILLED_FOR_MEMORY)).isZero();
    }

    @Test
    void aStartDoesNotGrowIntoMemoryThatAStoppingAppStillHolds() {
        String resting = SimulatedFleet.hostname(1);
        String slow = SimulatedFleet.hostname(2);
        build(1, 1, 3, Settings.DEFAULT, Set.of());
        var quick = new AppCost(350, seconds(0.1), Duration.ZERO, Duration.ZERO, Duration.ZERO);
        var slowly = new AppCost(400, seconds(6), Duration.ZERO, Duration.ZERO, Duration.ZERO);
        fleet.setWorkload(new Workload(app -> app.equals(slow) ? slowly : quick, _ -> new BoxSize(2, 1000), FOR_GOOD));
        fleet.open();
        runFor(20);
        assertThat(await(send(slow, false))).isInstanceOf(Answer.Served.class);
        assertThat(await(send(resting, false))).isInstanceOf(Answer.Served.class);
        runFor(120);
        complete(fleet.operator().restartApp(slow));

        CompletableFuture<Answer> answer = send(slow, false);
        runFor(0.5);
        fleet.boxes().getFirst().agent().apps().stopSlowly(seconds(8));
        assertThat(get()).isInstanceOf(Answer.Served.class);

        assertThat(await(answer)).isInstanceOf(Answer.Served.class);
        assertThat(count(Milestone.KILLED_FOR_MEMORY)).isZero();
    }
}
