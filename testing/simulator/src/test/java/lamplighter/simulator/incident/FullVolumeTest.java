package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.DefinitionCommand;
import org.junit.jupiter.api.Test;

class FullVolumeTest extends Incident {
    @Test
    void statusNamesItOnABoxThatHasNeverOpenedItUntilItHasRoomAgain() {
        build(3, 1, 1, Settings.DEFAULT, Set.of());
        fleet.keepVolumes();
        fleet.open();
        runFor(30);
        owner().agent().keeper().measures(1L << 30);
        complete(fleet.operator()
                .change(new DefinitionCommand(DefinitionCommand.Verb.DEPLOY, SHOP, Map.of("volume", "/data"))));
        runFor(600);

        complete(fleet.operator().drain(owner().name()));
        runFor(10);
        assertThat(status().volumes().open()).isZero();
        assertThat(status().volumes().examples()).containsExactly(SHOP);

        post();
        runFor(10);
        assertThat(status().volumes().nearlyFull()).isZero();
    }
}
