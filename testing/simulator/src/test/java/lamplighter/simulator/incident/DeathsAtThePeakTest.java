package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.incident.KnownGapsTest.Gap;
import lamplighter.simulator.incident.PeakFleet.Failover;
import lamplighter.simulator.load.LoadSpec;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One container has over a fifth of the traffic. The fleet's peak is where that one fills a core. */
class DeathsAtThePeakTest {
    private static final LoadSpec FOUR_FIFTHS = new LoadSpec(9, 1, 3072, 108, 8192, 0.5, 0.37, 80, 1.1);
    private static final LoadSpec TWO_FIFTHS = new LoadSpec(6, 1, 3072, 180, 8192, 0.5, 0.3, 40, 1.1);

    private final long seed = Long.getLong("seed", 7);

    @Test
    void theSecondBusiestBoxDiesAndThenTheBusiest() {
        var peak = new PeakFleet(seed, FOUR_FIFTHS);
        BoxMachine busiest = peak.boxOf(0);
        assertThat(peak.coresOf(busiest)).as("it has been relieved").isLessThan(0.9);

        BoxMachine second = peak.boxOf(1);
        Failover first = peak.lose(List.of(second), 40);
        assertThat(peak.coresOf(busiest)).isLessThan(0.9);
        harmsNobody(first, 2);

        second.wipe();
        second.start();
        peak.fleet.runFor(Incident.seconds(60));
        harmsNobody(peak.lose(List.of(peak.boxOf(0)), 40), 2);
    }

    /** The limit leaves out the serving of the orphans that are back. Over 16 seeds the last took 1.6 times the limit, and at most 2.1. */
    @Test
    void aPoolIsLost() {
        var peak = new PeakFleet(seed, TWO_FIFTHS);
        String pool = peak.boxOf(0).pool();

        Failover lost = peak.lose(
                peak.fleet.boxes().stream()
                        .filter(box -> box.pool().equals(pool))
                        .toList(),
                60);

        harmsNobody(lost, 2.25);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/X11-orphans-are-slow-on-full-boxes.md", withExceptions = Gap.class)
    void aPoolIsLostAtFourFifthsOfThePeak() {
        var peak = new PeakFleet(seed, FOUR_FIFTHS);
        String pool = peak.boxOf(0).pool();

        Failover lost = peak.lose(
                peak.fleet.boxes().stream()
                        .filter(box -> box.pool().equals(pool))
                        .toList(),
                60);

        if (lost.last() >= 1.5 * lost.limit() || lost.failed() > 0) {
            throw new Gap("every orphan is back within 1.5 times the limit, and no bystander's request fails");
        }
    }

    private static void harmsNobody(Failover failover, double timesTheLimit) {
        assertThat(failover.last()).isLessThan(timesTheLimit * failover.limit());
        assertThat(failover.failed()).as("bystanders' failed requests").isZero();
        assertThat(failover.startsCut()).as("starts that were thrown away").isZero();
    }
}
