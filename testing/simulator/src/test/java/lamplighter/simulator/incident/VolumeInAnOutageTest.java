package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.RunFiles;
import org.junit.jupiter.api.Test;

/** An app with a volume, on a box that rides out an outage of the bucket. */
class VolumeInAnOutageTest extends Incident {
    @Test
    void itServesReadsThroughoutThoughClientsGoOnOfferingWrites() {
        build(6, 3, 1, WITNESSED.withWitnessLeaseMillis(1000).withRideOut(true), Set.of());
        fleet.keepVolumes();
        fleet.open();
        runFor(30);
        complete(fleet.operator()
                .change(new DefinitionCommand(
                        DefinitionCommand.Verb.DEPLOY, SHOP, Map.of("volume", "/data", RunFiles.WRITES, "asked"))));
        assertThat(post()).isInstanceOf(Answer.Served.class);

        fleet.store().goAway(Duration.ofMinutes(10), true);
        runFor(6); // The lease of its last beat has yet to run out.
        for (int i = 0; i < 10; i++) {
            var write = send(true);
            runFor(55); // Longer than it may be idle.
            var read = send(false);
            runFor(1);
            assertThat(write.getNow(null)).isInstanceOf(Answer.Refused.class);
            assertThat(read.getNow(null)).isInstanceOf(Answer.Served.class);
        }

        runFor(60);
        assertThat(post()).isInstanceOf(Answer.Served.class);
    }
}
