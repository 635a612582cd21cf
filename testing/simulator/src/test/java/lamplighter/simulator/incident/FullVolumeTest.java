package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.RunFiles;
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
    void statusStillNamesItAfterAChangeThatLeavesItsQuota() {
        fillAndLetItSleep();
        complete(fleet.operator().drain(owner().name()));
        runFor(10);
        assertThat(status().volumes().examples()).containsExactly(SHOP);

        complete(fleet.operator()
                .change(new DefinitionCommand(DefinitionCommand.Verb.SET, SHOP, Map.of("idle-timeout", "1m"))));
        runFor(10);

        assertThat(status().volumes().examples()).containsExactly(SHOP);
    }

    @Test
    void orRaisesItByTooLittle() {
        fillAndLetItSleep();
        complete(fleet.operator().drain(owner().name()));

        setQuota("1100MiB");
        assertThat(status().volumes().examples()).containsExactly(SHOP);

        setQuota("2GiB");
        assertThat(status().volumes().examples()).isEmpty();
    }

    @Test
    void statusCountsNoVolumeAsOpenOnceEveryBoxIsDead() {
        fillAndLetItSleep();
        post();
        runFor(10);
        assertThat(status().volumes().open()).isOne();

        fleet.boxes().forEach(BoxMachine::powerOff);
        runFor(60);

        assertThat(status().volumes().open()).isZero();
        assertThat(status().volumes().savesPerMinute()).isZero();
    }

    private void setQuota(String size) {
        complete(fleet.operator()
                .change(new DefinitionCommand(DefinitionCommand.Verb.SET, SHOP, Map.of("volume-size", size))));
        runFor(10);
    }

    @Test
    void andAfterAMoveToAnotherSlot() {
        build(FleetSpec.of(3, 1, 2, 1, Settings.DEFAULT, Set.of()));
        fillInThisFleet();
        int slot = shop().slot();

        complete(fleet.operator().moveApp(SHOP, null));
        runFor(30);

        assertThat(shop().slot()).isNotEqualTo(slot);
        assertThat(status().volumes().open()).isZero();
        assertThat(status().volumes().examples()).containsExactly(SHOP);
    }

    @Test
    void andAfterItsBoxHasDiedBeforeTheSlotsNextWrite() {
        build(3, 1, 1, Settings.DEFAULT, Set.of());
        fleet.keepVolumes();
        fleet.open();
        runFor(30);
        complete(fleet.operator()
                .change(new DefinitionCommand(
                        DefinitionCommand.Verb.DEPLOY,
                        SHOP,
                        Map.of("volume", "/data", RunFiles.WRITES, "asked", "idle-timeout", "1s"))));
        runFor(30);
        post();
        runFor(0.9);
        owner().agent().keeper().measures(1L << 30);
        runFor(60);
        assertThat(status().volumes().examples()).containsExactly(SHOP);

        owner().powerOff();
        runFor(60);

        assertThat(status().volumes().examples()).containsExactly(SHOP);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/full-closed-volume-leaves-status.md", withExceptions = Gap.class)
    void andOnceItsQuotaIsLoweredAgain() {
        fillAndLetItSleep();
        complete(fleet.operator().drain(owner().name()));
        setQuota("2GiB");

        setQuota("1GiB");

        if (status().volumes().examples().isEmpty()) {
            throw new Gap("status names a full volume");
        }
    }

    private void fillAndLetItSleep() {
        build(3, 1, 1, Settings.DEFAULT, Set.of());
        fillInThisFleet();
    }

    private void fillInThisFleet() {
        fleet.keepVolumes();
        fleet.open();
        runFor(30);
        owner().agent().keeper().measures(1L << 30);
        complete(fleet.operator()
                .change(new DefinitionCommand(DefinitionCommand.Verb.DEPLOY, SHOP, Map.of("volume", "/data"))));
        runFor(600);
    }
}
