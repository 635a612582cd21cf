package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.Violation;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.RunFiles;
import lamplighter.simulator.store.StoredObject;
import lamplighter.volume.VolumeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The store forgets a volume's last save while its app is awake, and the box ends before it saves again. */
class ForgottenSaveTest extends Incident {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEdgeThatCarriedTheReplyTellsTheHeir(boolean guardSeals) {
        end(forgetASave(), guardSeals);

        assertRefused();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBeatTellsTheHeir(boolean guardSeals) {
        BoxMachine owner = forgetASave();
        runUntilItHasBeaten(owner);
        runUntilItHasBeaten(owner);
        edge().powerOff();
        end(owner, guardSeals);
        edge().start();

        assertRefused();
    }

    @Test
    void theHeirRecordsTheLossForItsOwnHeirs() {
        forgetASave().powerOff();
        assertRefused();
        runFor(300);

        owner().powerOff();

        assertRefused();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/forgotten-save.md", withExceptions = Violation.class)
    void nobodyTellsTheHeirIfTheEdgeDiesWithTheBoxBeforeABeat() {
        BoxMachine owner = forgetASave();
        edge().powerOff();
        owner.powerOff();
        edge().start();

        assertRefused();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/heir-misses-a-known-save.md", withExceptions = Violation.class)
    void aBeatTellsTheHeirAfterAPowerCutToo() {
        BoxMachine owner = forgetASave();
        runUntilItHasBeaten(owner);
        runUntilItHasBeaten(owner);
        edge().powerOff();
        fleet.boxes().forEach(BoxMachine::powerOff);
        runFor(30);
        edge().start();
        fleet.boxes().forEach(BoxMachine::start);

        assertRefused();
    }

    private static void end(BoxMachine owner, boolean guardSeals) {
        if (guardSeals) {
            owner.kill();
        } else {
            owner.powerOff();
        }
    }

    private void assertRefused() {
        runFor(40);
        assertThat(get()).isEqualTo(new Answer.AppFailed("state-lost"));
    }

    private BoxMachine forgetASave() {
        build(4, 1, 1, Settings.DEFAULT, Set.of());
        fleet.keepVolumes();
        fleet.open();
        runFor(30);
        complete(fleet.operator()
                .change(new DefinitionCommand(
                        DefinitionCommand.Verb.DEPLOY, SHOP, Map.of("volume", "/data", RunFiles.WRITES, "asked"))));
        assertThat(post()).isInstanceOf(Answer.Served.class);
        runFor(20);
        BoxMachine owner = owner();
        String key = Iterables.getOnlyElement(List.copyOf(fleet.store().table().keysUnder(AppVolume.KEYS)).stream()
                .filter(VolumeId::isHeadKey)
                .toList());
        runUntilItHasBeaten(owner);
        long lastBeat = lifeOf(owner).lastBeatAt();
        StoredObject earlier = fleet.store().table().peek(key);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        assertThat(lifeOf(owner).lastBeatAt()).isEqualTo(lastBeat);

        fleet.store().table().putBack(key, earlier);
        return owner;
    }
}
