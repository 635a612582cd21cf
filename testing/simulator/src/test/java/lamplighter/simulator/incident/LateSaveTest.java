package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.volumes.VolumeCommands;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.RunFiles;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An app shares its slot, and has a write that its box cannot save. */
class LateSaveTest extends Incident {
    private static final String NEIGHBOUR = SimulatedFleet.hostname(1);

    private BoxMachine box;

    @BeforeEach
    void write() {
        build(FleetSpec.of(3, 1, 2, 1, Settings.DEFAULT, Set.of()));
        fleet.keepVolumes();
        fleet.open();
        runFor(30);
        complete(fleet.operator()
                .change(new DefinitionCommand(
                        DefinitionCommand.Verb.DEPLOY, SHOP, Map.of("volume", "/data", RunFiles.WRITES, "asked"))));
        assertThat(post()).isInstanceOf(Answer.Served.class);
        writeWhatCannotBeSaved();
    }

    private void writeWhatCannotBeSaved() {
        box = owner();
        box.uplink().delayRequests("put volumes/", seconds(60), seconds(50));
        var _ = send(true);
        runFor(1);
    }

    @Test
    void aDrainWaitsForTheSaveWhileTheNeighbourServes() {
        Command drain = fleet.operator().drain(box.name());
        runFor(35);

        assertThat(await(send(NEIGHBOUR, false))).isInstanceOf(Answer.Served.class);
        assertThat(owner()).isSameAs(box);
        runUntil(drain::isOver);
        assertThat(drain.succeeded()).isTrue();
        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void aBoxThatIsAskedToStopInAnOutageWaitsForTheBucket() {
        var exited = new CompletableFuture<Void>();
        fleet.store().goAway(seconds(55), true);
        box.terminate(() -> exited.complete(null));
        runFor(50);
        assertThat(exited).isNotDone();

        runUntil(exited::isDone);
        assertThat(box.agent().box().drainFinished()).isTrue();
    }

    @Test
    void aDrainFailsIfTheWriteIsLost() {
        failsOnceTheKeeperDies(fleet.operator().drain(box.name()));
    }

    @Test
    void soDoesARestart() {
        failsOnceTheKeeperDies(fleet.operator().restartApp(SHOP));
    }

    @Test
    void soDoesAMove() {
        failsOnceTheKeeperDies(fleet.operator().moveApp(SHOP, null));
    }

    @Test
    void soDoesASuspension() {
        failsOnceTheKeeperDies(fleet.operator()
                .run(
                        "apps suspend",
                        context -> new AppDefinitions(context, new HostChanges(context), Sealer.NONE).suspend(SHOP)));
    }

    @Test
    void soDoesARestore() {
        runFor(120);
        var snapshot = new CompletableFuture<String>();
        complete(onVolume("snapshot", commands -> commands.snapshot().thenAccept(snapshot::complete)));
        writeWhatCannotBeSaved();

        failsOnceTheKeeperDies(onVolume("restore", commands -> commands.restore(snapshot.join())));
    }

    @Test
    void soDoesAnEviction() {
        Command evict = fleet.operator().evict(box.name());
        runUntil(evict::isOver);

        assertThat(evict.wasRefusedWith("app " + SHOP + " wrote after its volume's last save is lost"))
                .isTrue();
        assertThat(status().volumes().lost()).extracting(VolumeUse.Loss::app).containsExactly(SHOP);
    }

    @Test
    void andOneOfABoxThatCannotSayWhatItLost() {
        Command evict = fleet.operator().evict(box.name());
        box.powerOff();
        runUntil(evict::isOver);

        assertThat(evict.wasRefusedWith("was silent with volumes open")).isTrue();
    }

    @Test
    void anEvictionThatLosesNothingSucceeds() {
        runFor(120);
        assertThat(post()).isInstanceOf(Answer.Served.class);

        complete(fleet.operator().evict(owner().name()));
    }

    @Test
    void statusShowsALossAfterItsBoxHasExited() {
        statusShowsALossAfter(() -> box.terminate(() -> {}));
    }

    @Test
    void statusShowsALossAfterItsBoxWasUpgraded() {
        statusShowsALossAfter(() -> box.agent().upgrade());
    }

    @Test
    void statusShowsALossAfterItsBoxWasRestarted() {
        statusShowsALossAfter(() -> {
            box.powerOff();
            box.start();
        });

        for (int restart = 0; restart < 3; restart++) {
            runFor(1300);
            box.powerOff();
            box.start();
        }
        runFor(120);
        assertThat(status().volumes().lost()).as("an hour later").isEmpty();
    }

    private void statusShowsALossAfter(Runnable event) {
        failsOnceTheKeeperDies(fleet.operator().restartApp(SHOP));

        event.run();
        runFor(120);

        assertThat(status().volumes().lost()).extracting(VolumeUse.Loss::app).containsExactly(SHOP);
    }

    private Command onVolume(String verb, Function<VolumeCommands, CompletableFuture<?>> command) {
        return fleet.operator()
                .run(
                        "volumes " + verb,
                        context -> command.apply(new VolumeCommands(context, new HostChanges(context), SHOP)));
    }

    private void failsOnceTheKeeperDies(Command command) {
        runFor(25);
        box.agent().keeper().crash();
        runUntil(command::isOver);

        assertThat(command.wasRefusedWith("last save is lost")).isTrue();
        assertThat(status().volumes().lost()).extracting(VolumeUse.Loss::app).containsExactly(SHOP);
    }
}
