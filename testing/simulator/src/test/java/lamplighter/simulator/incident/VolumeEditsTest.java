package lamplighter.simulator.incident;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.RunFiles;
import lamplighter.volume.Mark;
import lamplighter.volume.ReadResult;
import lamplighter.volume.View;
import lamplighter.volume.VolumeStore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots and restores that meet a box which has the volume open. {@code EditsHold} judges every reply that follows one. */
class VolumeEditsTest extends Incident {
    @Test
    void aSnapshotWaitsForItsOwnersSlowSaveAndEndsNoRun() {
        openWithVolume();
        var runs = List.copyOf(owner().agent().apps().awake());
        owner().uplink().throttle("put volumes/", seconds(40));

        Command snapshot = edit(null);
        for (int i = 0; i < 6; i++) {
            runFor(10);
            assertThat(get()).isInstanceOf(Answer.Served.class);
        }

        assertThat(snapshot.succeeded()).isTrue();
        assertThat(post()).isInstanceOf(Answer.Served.class);
        assertThat(owner().agent().apps().awake()).isEqualTo(runs);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEditReachesTheOpeningOfAnHeirThatHasNotWokenTheApp(boolean restores) {
        openWithVolume();
        complete(fleet.operator()
                .add(List.of(new Assignment("spare.example", shopsApp().name())), false));
        complete(edit(null));
        String snapshot = head().snapshots().getLast().id();
        for (int i = 0; i < 20; i++) {
            assertThat(get()).isInstanceOf(Answer.Served.class);
        }
        complete(fleet.operator().remove(List.of("spare.example"))); // Its fence keeps the heir from waking the app.
        runFor(2);
        long saves = head().mark().sequence();
        BoxMachine dead = owner();
        dead.powerOff();
        runUntilShopLeaves(dead);
        runFor(2);
        assertThat(head().mark().sequence()).as("the heir has opened it").isGreaterThan(saves);
        assertThat(owner().agent().apps().awake()).isEmpty();

        complete(edit(restores ? snapshot : null));

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void anAppLeavesAnHeirThatBeatsButCannotOpenItsVolume() {
        openWithVolume();
        BoxMachine dead = owner();
        BoxMachine faulty =
                fleet.boxes().stream().filter(box -> box != dead).findFirst().orElseThrow();
        BoxMachine healthy = allBut(dead).getLast();
        healthy.terminate(() -> {});
        runFor(20);
        faulty.uplink().throttle("put volumes/", FOR_GOOD);
        dead.powerOff();
        runUntilShopLeaves(dead);
        assertThat(owner()).isSameAs(faulty);
        complete(fleet.operator().set("rebalance=off", settings -> settings.withRebalance(false)));
        healthy.start();

        assertThat(get()).isNotInstanceOf(Answer.Served.class);
        runUntilShopLeaves(faulty);

        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void anOpeningThatIsOnlySlowIsNoFailedStart() {
        openWithVolume();
        BoxMachine dead = owner();
        for (BoxMachine box : allBut(dead)) {
            box.uplink().delayReplies("get volumes/", seconds(9), FOR_GOOD);
        }
        dead.powerOff();
        runUntilShopLeaves(dead);
        BoxMachine heir = owner();
        // Every call lands. The answer to the write comes too late, so the opening takes one more read.
        heir.uplink().delayReplies("put volumes/", seconds(11), seconds(20));

        runFor(2); // The edge learns of the heir.
        Answer first = get();
        runFor(30);

        assertThat(get()).isInstanceOf(Answer.Served.class);
        assertThat(first).isNotInstanceOf(Answer.AppFailed.class);
        assertThat(owner()).isSameAs(heir);
    }

    private void openWithVolume() {
        build(3, 1, 1, Settings.DEFAULT, Set.of());
        fleet.keepVolumes();
        fleet.open();
        runFor(30);
        complete(fleet.operator()
                .change(new DefinitionCommand(
                        DefinitionCommand.Verb.DEPLOY,
                        SHOP,
                        Map.of("volume", "/data", RunFiles.WRITES, "asked", "early-start", "off"))));
        assertThat(post()).isInstanceOf(Answer.Served.class);
    }

    private Command edit(@Nullable String restore) {
        return fleet.operator().editVolume(shopsApp().name(), volume().id(), restore);
    }

    private View head() {
        var read = new CompletableFuture<ReadResult>();
        complete(fleet.operator().run("a read of the head", context -> {
            var _ = VolumeStore.of(context, volume()).read(Mark.NEW, read::complete);
            return read;
        }));
        return ((ReadResult.Found) read.join()).view();
    }

    private AppVolume volume() {
        return requireNonNull(history.versionsOf(shopsApp()).volume());
    }
}
