package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.RunFiles;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A box is drained while it cannot save one app's volume. The other app of that slot has none. */
class NeighbourOfALateSaveTest extends Incident {
    private static final String NEIGHBOUR = SimulatedFleet.hostname(1);

    @BeforeEach
    void share() {
        build(FleetSpec.of(3, 1, 2, 1, Settings.DEFAULT, Set.of()));
        fleet.keepVolumes();
        fleet.open();
        runFor(30);
        deploy(SHOP, Map.of("volume", "/data", RunFiles.WRITES, "asked"));
    }

    @Test
    void itServesThoughItWasStillStoppingWhenTheHandoverWasCalledOff() {
        BoxMachine box = writeWhatCannotBeSaved();
        box.agent().apps().stopSlowly(NEIGHBOUR, seconds(7));

        isServedThroughoutADrainOf(box);
    }

    private void deploy(String app, Map<String, String> keys) {
        complete(fleet.operator().change(new DefinitionCommand(DefinitionCommand.Verb.DEPLOY, app, keys)));
    }

    private BoxMachine writeWhatCannotBeSaved() {
        assertThat(await(send(NEIGHBOUR, false))).isInstanceOf(Answer.Served.class);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        owner().uplink().delayRequests("put volumes/", seconds(100), seconds(90));
        var _ = send(true);
        runFor(1);
        return owner();
    }

    private void isServedThroughoutADrainOf(BoxMachine box) {
        var _ = fleet.operator().drain(box.name());
        List<CompletableFuture<Answer>> answers = new ArrayList<>();
        for (int second = 0; second < 80; second++) {
            answers.add(send(NEIGHBOUR, false));
            runFor(1);
        }

        assertThat(owner()).isSameAs(box);
        assertThat(answers).allSatisfy(answer -> assertThat(answer.getNow(null)).isInstanceOf(Answer.Served.class));
        runUntilShopLeaves(box);
        assertThat(post()).isInstanceOf(Answer.Served.class);
    }
}
