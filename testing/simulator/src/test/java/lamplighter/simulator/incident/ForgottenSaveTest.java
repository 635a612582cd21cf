package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.check.Violation;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.RunFiles;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.StoredObject;
import lamplighter.volume.VolumeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The store forgets a volume's last save while its app is awake, and the box ends before it saves again. */
class ForgottenSaveTest extends Incident {
    private static final FleetSpec ONE_APP = FleetSpec.of(4, 1, 1, CatalogHead.MAX_SLOTS, Settings.DEFAULT, Set.of());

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

    @Test
    void aBeatTellsOfAnAppThatItDoesNotList() {
        int neighbours = 250;
        deploy(FleetSpec.of(4, 1, 1 + neighbours, 1, Settings.DEFAULT, Set.of()), false);
        for (int visit = 0; visit < 4 * neighbours; visit++) {
            var _ = send(SimulatedFleet.hostname(1 + visit % neighbours), false);
            runFor(0.005);
        }
        BoxMachine owner = forgetTheNextSave();
        runUntilItHasBeaten(owner);
        runUntilItHasBeaten(owner);
        assertThat(lifeOf(owner).lastBeat().load().apps())
                .isNotEmpty()
                .noneMatch(app -> app.app().equals(SHOP));
        edge().powerOff();
        owner.powerOff();
        edge().start();

        assertRefused();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEdgeTellsAnHeirThatComesMuchLater(boolean edgeRestarts) {
        deploy(ONE_APP, true);
        BoxMachine owner = forgetTheNextSave();
        fleet.boxes().forEach(BoxMachine::powerOff);
        owner.wipe();
        runFor(edgeRestarts ? 6 : 30 * 60);
        if (edgeRestarts) {
            edge().powerOff();
            edge().start();
        }
        fleet.boxes().forEach(BoxMachine::start);

        assertRefused();
    }

    @Test
    void aBoxThatComesBackTellsAnHeirThatHasOpenedTheVolume() {
        BoxMachine owner = forgetASave();
        owner.uplink().delayRequests("put beats/", FOR_GOOD, seconds(4));
        runFor(3);
        edge().powerOff();
        owner.powerOff();
        edge().start();
        runUntilTheHeirHasOpenedIt();

        owner.start();

        assertRefused();
        fleet.boxes().forEach(BoxMachine::powerOff);
        fleet.boxes().forEach(BoxMachine::wipe);
        edge().powerOff();
        edge().start();
        fleet.boxes().forEach(BoxMachine::start);
        assertRefused();
    }

    @Test
    void evenIfTheAppHasMovedOnFromThatHeir() {
        BoxMachine owner = forgetASave();
        owner.uplink().delayRequests("put beats/", FOR_GOOD, seconds(4));
        runFor(3);
        edge().powerOff();
        owner.powerOff();
        edge().start();
        runUntilTheHeirHasOpenedIt();
        BoxMachine heir = owner();
        complete(fleet.operator().moveApp(SHOP, null));
        runFor(5);
        assertThat(owner()).isNotSameAs(heir);

        owner.start();

        assertRefused();
    }

    @Test
    void soDoesAnEdgeThoughTheHeirHasBeenUpgradedInPlace() {
        deploy(ONE_APP, true);
        BoxMachine owner = forgetTheNextSave();
        owner.powerOff();
        allBut(owner).forEach(box -> edge().cutPathTo(box, seconds(60)));
        runUntilTheHeirHasOpenedIt();
        Agent heir = owner().agent();
        heir.upgrade();
        runUntil(() -> heir.upgrades() == 1);
        runFor(40);

        assertRefused();
    }

    @Test
    void aBoxsOwnMarksRefuseNothingWhenACopyOfItsDiskBringsThemBack() {
        deploy(ONE_APP, true);
        BoxMachine copy = allBut(owner()).getFirst();
        copy.powerOff();
        copy.copyDiskOf(owner());

        copy.start();
        edge().kill();
        edge().start();
        runFor(40);

        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void anUpgradeInPlaceDoesNotPutTheRecordOff() {
        deploy(ONE_APP, false);
        long first = recordedMark();
        for (int visit = 0; visit < 33; visit++) {
            assertThat(post()).isInstanceOf(Answer.Served.class);
            if (visit == 25) {
                assertThat(recordedMark()).isEqualTo(first);
                owner().agent().upgrade();
            }
            runFor(20);
        }

        assertThat(owner().agent().upgrades()).isOne();
        assertThat(recordedMark()).isGreaterThan(first);
    }

    private long recordedMark() {
        return history.states().versionsIn(shop(), shopsApp().id()).volume().mark();
    }

    private void runUntilTheHeirHasOpenedIt() {
        StoredObject older = fleet.store().table().peek(headKey());
        runUntil(() -> !older.equals(fleet.store().table().peek(headKey())));
        runFor(5);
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
        deploy(ONE_APP, false);
        return forgetTheNextSave();
    }

    private void deploy(FleetSpec spec, boolean edgeKeepsData) {
        build(spec);
        if (edgeKeepsData) {
            fleet.giveEdgesDisks();
        }
        fleet.keepVolumes();
        fleet.open();
        runFor(30);
        complete(fleet.operator()
                .change(new DefinitionCommand(
                        DefinitionCommand.Verb.DEPLOY, SHOP, Map.of("volume", "/data", RunFiles.WRITES, "asked"))));
        assertThat(post()).isInstanceOf(Answer.Served.class);
        runFor(20);
    }

    private String headKey() {
        return Iterables.getOnlyElement(List.copyOf(fleet.store().table().keysUnder(AppVolume.KEYS)).stream()
                .filter(VolumeId::isHeadKey)
                .toList());
    }

    private BoxMachine forgetTheNextSave() {
        BoxMachine owner = owner();
        String key = headKey();
        runUntilItHasBeaten(owner);
        long lastBeat = lifeOf(owner).lastBeatAt();
        StoredObject earlier = fleet.store().table().peek(key);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        assertThat(lifeOf(owner).lastBeatAt()).isEqualTo(lastBeat);

        fleet.store().table().putBack(key, earlier);
        return owner;
    }
}
