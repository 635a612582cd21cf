package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Traffic;
import org.junit.jupiter.api.Test;

/** The bucket has throttled the wardens, and no other box. */
class ThrottledWardenTest extends Incident {
    @Test
    void aDeadBoxIsReplacedAfterItsOwnLease() {
        double sum = 0;
        for (seed = 1; seed <= 8; seed++) {
            sum += rebind();
        }

        assertThat(sum / 8).isLessThan(history.roster().timings().lease().toMillis() / 1000.0 + 1);
    }

    /** In seconds from the box's last beat. */
    private double rebind() {
        settle(6, 2, 24, Settings.DEFAULT);
        var _ = new Traffic(fleet, 24, 20, 0, 0, (_, _) -> {});
        BoxMachine victim =
                bystanders().stream().filter(this::serves).findFirst().orElseThrow();
        for (int burst = 0; burst < 10; burst++) {
            wardens().forEach(warden -> warden.uplink().throttle("", seconds(1)));
            runFor(1.5);
        }
        runFor(3); // Their retries are over, and they still remember the throttle.
        long last = lifeOf(victim).lastBeatAt();
        runUntil(() -> lifeOf(victim).lastBeatAt() > last);
        int slots = slotsServed();
        victim.powerOff();
        return runUntil(() -> slotsServed() >= slots);
    }
}
