package lamplighter.simulator.incident;

import static java.time.Duration.ofMinutes;

import java.time.Duration;
import java.util.Set;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.ComesToRest;
import lamplighter.simulator.check.Violation;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Workload;
import lamplighter.simulator.incident.KnownGapsTest.Gap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Apps that together need about all of a fleet's memory, under steady traffic and with no fault. */
class RestlessFleetTest extends Incident {
    private static final int APPS = 90;

    /** About half of the draws find a quiet minute by chance, so there are several. */
    @Test
    @ExpectedToFail(value = "journal/bugs/seed-880200082-full-fleet-keeps-moving-apps.md", withExceptions = Gap.class)
    void aFullFleetComesToRest() {
        for (seed = 1; seed <= 20; seed++) {
            build(20, 1, APPS, Settings.DEFAULT, Set.of());
            fleet.setWorkload(new Workload(RestlessFleetTest::costOf, _ -> new BoxSize(4, 1000), FOR_GOOD));
            var rest = new ComesToRest(fleet, history);
            rest.install();
            fleet.open();
            var _ = new Traffic(fleet, APPS, 20, 1, 0, (_, _) -> {});
            runFor(60);

            try {
                rest.within(ofMinutes(10));
            } catch (Violation violation) {
                throw violation.complaint().startsWith("ComesToRest") ? new Gap(violation.complaint()) : violation;
            }
        }
    }

    /** From 110 to 370 MiB. */
    private static AppCost costOf(String app) {
        return new AppCost(
                110 + Math.floorMod(app.hashCode() * 97, 260),
                seconds(0.3),
                seconds(0.3),
                Duration.ZERO,
                Duration.ZERO);
    }
}
