package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.incident.KnownGapsTest.Gap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FullVolumeTest extends Incident {
    @Test
    void statusNamesItOnABoxThatHasNeverOpenedItUntilItHasRoomAgain() {
        fillAndLetItSleep();

        complete(fleet.operator().drain(owner().name()));
        runFor(10);
        assertThat(status().volumes().open()).isZero();
        assertThat(status().volumes().examples()).containsExactly(SHOP);

        post();
        runFor(10);
        assertThat(status().volumes().nearlyFull()).isZero();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/full-closed-volume-leaves-status.md", withExceptions = Gap.class)
    void statusStillNamesItAfterAChangeThatLeavesItsQuota() {
        fillAndLetItSleep();
        complete(fleet.operator().drain(owner().name()));
        runFor(10);
        assertThat(status().volumes().examples()).containsExactly(SHOP);

        complete(fleet.operator()
                .change(new DefinitionCommand(DefinitionCommand.Verb.SET, SHOP, Map.of("idle-timeout", "1m"))));
        runFor(10);

        if (status().volumes().examples().isEmpty()) {
            throw new Gap("status names a full volume");
        }
    }

    private void fillAndLetItSleep() {
        build(3, 1, 1, Settings.DEFAULT, Set.of());
        fleet.keepVolumes();
        fleet.open();
        runFor(30);
        owner().agent().keeper().measures(1L << 30);
        complete(fleet.operator()
                .change(new DefinitionCommand(DefinitionCommand.Verb.DEPLOY, SHOP, Map.of("volume", "/data"))));
        runFor(600);
    }
}
