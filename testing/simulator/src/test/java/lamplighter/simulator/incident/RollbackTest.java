package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.StoredObject;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whichever node has proof that the bucket went back, and whatever it was about to do, the fleet halts. */
class RollbackTest extends Incident {
    @BeforeEach
    void commitOnce() {
        open(3, 1, 2, Settings.DEFAULT.withRebalance(false));
        edge().uplink().forbidRoster(FOR_GOOD);
        post();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anOperatorsWritesDoNotHideTheLostCommit(int writes) {
        BoxMachine owner = owner();
        owner.uplink().delayRequests("get apps/", seconds(1), seconds(2));
        loseACommit();

        for (int write = 0; write < writes; write++) {
            fleet.operator().restartApp(SHOP);
        }
        runFor(15);

        itIsHaltedUntilRecovered();
    }

    /** A catalog from before the last recovery cannot show that an app with no state never had any. */
    @Test
    void anAppWithNoCommitThatIsInDoubtStaysLostThroughAMove() {
        String unused = SimulatedFleet.hostname(1);
        var earlier = new TreeMap<>(fleet.store().table().backup()).subMap("catalog/", "catalog0");
        for (int recovery = 0; recovery < 2; recovery++) {
            earlier.forEach(fleet.store().table()::putBack);
            fleet.operator().recover(_ -> {});
            runUntil(() -> !fleet.operator().isRecovering());
            runFor(20);
        }
        int slot = history.catalog().app(unused).slot();

        complete(fleet.operator()
                .change(new DefinitionCommand(DefinitionCommand.Verb.SET, unused, Map.of("pools", "dc"))));

        assertThat(history.catalog().app(unused).slot()).isNotEqualTo(slot);
        assertThat(await(send(unused, false))).isNotInstanceOf(Answer.Served.class);
    }

    @Test
    void anIdleOwnerFindsItOut() {
        loseACommitOfASleepingApp();
        runFor(15);

        itIsHaltedUntilRecovered();
    }

    @Test
    void aStoppingOwnerStaysUntilItsHaltIsStoredAndEdgesRefuseMeanwhile() {
        BoxMachine owner = owner();
        allBut(owner).forEach(box -> box.uplink().delayRequests("get edges", FOR_GOOD, seconds(30)));
        loseACommit();
        fleet.boxes().forEach(box -> box.uplink().forbidRoster(seconds(25)));

        owner.terminate(() -> {});
        runFor(20);
        assertThat(owner.process().isAlive()).isTrue();
        assertThat(get()).isEqualTo(new Answer.Refused(Refusal.DAMAGED));

        runUntil(() -> !owner.process().isAlive());
        assertThat(owner.agent().box().drainMetDamage()).isTrue();
        runFor(5);
        itIsHaltedUntilRecovered();
    }

    /** After a stall, the drain's next step and the task that acts on the proof are both due, in either order. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void aDrainDoesNotEndBetweenTheProofAndTheHalt(int secondsLater) {
        runFor(secondsLater);
        BoxMachine owner = owner();
        loseACommitOfASleepingApp();
        fleet.watch(new Observer() {
            @Override
            public void reported(Machine machine, Event event, String message) {
                if (machine == owner && event == Event.RELEASED) {
                    owner.pause(seconds(0.3));
                }
            }
        });

        owner.terminate(() -> {});
        runUntil(() -> !owner.process().isAlive());
        runFor(5);

        itIsHaltedUntilRecovered();
    }

    @Test
    void anEdgeThatAloneSawTheNewerRosterHasABoxHaltIt() {
        restoreWhileTheBoxesAreOff();
        runFor(2);
        fleet.boxes().forEach(BoxMachine::wipe);

        fleet.boxes().forEach(BoxMachine::start);
        runFor(20);

        itIsHaltedUntilRecovered();
    }

    @Test
    void aCatalogThatGoesBackHaltsTheFleet() {
        Map<String, StoredObject> backup = fleet.store().table().backup();
        complete(fleet.operator().remove(List.of(SimulatedFleet.hostname(1))));
        runFor(2);

        fleet.store().table().putBack("catalog/head", backup.get("catalog/head"));
        runFor(8);

        itIsHaltedUntilRecovered();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -600})
    void restartedBoxesRememberTheRosterWhateverTheStoresClockSays(int clockStep) {
        Map<String, StoredObject> backup = fleet.store().table().backup();
        fleet.operator().recover(_ -> {});
        everythingIsServed();
        long generation = shop().generation();
        edge().powerOff();
        fleet.boxes().forEach(BoxMachine::powerOff);

        fleet.store().table().restore(backup);
        fleet.store().table().stepClock(seconds(clockStep));
        fleet.boxes().forEach(BoxMachine::start);
        edge().start();
        runFor(20);

        itIsHaltedUntilRecovered();
        assertThat(shop().generation()).isGreaterThan(generation);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestartedBoxRemembersItsBindings(boolean atAnotherAddress) {
        BoxMachine owner = owner();
        allBut(owner).forEach(BoxMachine::powerOff);
        StoredObject earlier = fleet.store().table().peek(Binding.key(shop().slot()));
        post();
        runFor(1.1);
        owner.powerOff();

        fleet.store().table().putBack(Binding.key(shop().slot()), earlier);
        if (atAnotherAddress) {
            owner.changeBucketAddress();
        }
        owner.start();
        runFor(40);

        itIsHaltedUntilRecovered();
    }

    @Test
    void itDoesSoThoughItHadReleasedTheSlot() {
        BoxMachine owner = owner();
        allBut(owner).forEach(BoxMachine::powerOff);
        runFor(30);
        StoredObject earlier = fleet.store().table().peek(Binding.key(shop().slot()));
        post();
        owner.terminate(() -> {});
        runFor(30);
        fleet.store().table().putBack(Binding.key(shop().slot()), earlier);
        allBut(owner).forEach(BoxMachine::start);
        runFor(30);

        owner.start();
        runFor(20);

        itIsHaltedUntilRecovered();
    }

    @Test
    void itDoesSoThoughAnotherBoxHasClaimedTheSlotAndWrittenPastIt() {
        BoxMachine owner = owner();
        StoredObject earlier = fleet.store().table().peek(Binding.key(shop().slot()));
        owner.uplink().delayRequests("put beats/", FOR_GOOD, seconds(5)); // Or its heir would know.
        post();
        post();
        runFor(1.1);
        owner.powerOff();
        theEdgeForgetsItsReplies();
        fleet.store().table().putBack(Binding.key(shop().slot()), earlier);
        runUntilShopLeaves(owner);
        runFor(2);
        post();
        post();

        owner.start();
        runFor(20);

        itIsHaltedUntilRecovered();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400})
    void anOwnerThatHasCommittedNothingNoticesToo(int slowerByMillis) {
        int slot = history.catalog().row(SimulatedFleet.hostname(1)).slot();
        StoredObject earlier = fleet.store().table().peek(Binding.key(slot));
        IncarnationHistory first = history.owner(slot);
        fleet.boxes().forEach(box -> box.uplink().slow(Duration.ofMillis(slowerByMillis), FOR_GOOD));
        complete(fleet.operator().drain(first.lastBeat().profile().box()));
        runFor(20);

        fleet.store().table().putBack(Binding.key(slot), earlier);
        runFor(slowerByMillis == 0 ? 15 : 90);

        itIsHaltedUntilRecovered();
    }

    /** If the store forgets the beats that told of the claim too, only an edge has the proof. */
    @ParameterizedTest
    @EnumSource(names = {"STAND", "ARE_FORGOTTEN"})
    void anEdgeThatHasHeardOfTheClaimHaltsTheFleet(LaterBeats beats) {
        undoTheClaimOfASilentOwner(beats);
        runFor(8);

        itIsHaltedUntilRecovered();
    }

    @Test
    void itDoesSoBeforeTheSealIfAStandbyClaimsTheSameVersion() {
        haveClaimsWaitForABeat();
        BoxMachine silent = undoTheClaimOfASilentOwner(LaterBeats.ARE_FORGOTTEN);

        runUntil(() -> history.roster().halt() != null);

        assertThat(history.roster().halt()).contains("an edge had seen");
        assertThat(isMember(lifeOf(silent))).isTrue();
    }

    @Test
    void noTwoBoxesHoldASlotWhoseClaimIsUndone() {
        undoTheClaimOfASilentOwner(LaterBeats.STAND);

        atMostOneBoxHoldsTheSlot();
        itIsHaltedUntilRecovered();
    }

    @Test
    void norIfNoBeatHasToldOfTheClaim() {
        haveClaimsWaitForABeat();
        edge().powerOff(); // It would have the fleet halted.
        BoxMachine silent = undoTheClaimOfASilentOwner(LaterBeats.NEVER_LAND);

        assertThat(serves(silent)).isFalse();
        atMostOneBoxHoldsTheSlot();
        assertThat(allBut(silent)).anyMatch(this::serves);
        edge().start();
        runFor(60); // The cut ends.
        itIsHaltedUntilRecovered();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K58-undone-claim-is-made-twice.md", withExceptions = AssertionError.class)
    void norIfThoseBeatsAreForgottenToo() {
        haveClaimsWaitForABeat();
        edge().powerOff();
        undoTheClaimOfASilentOwner(LaterBeats.ARE_FORGOTTEN);

        atMostOneBoxHoldsTheSlot();
    }

    @ParameterizedTest
    @EnumSource(names = {"NEVER_LAND", "ARE_FORGOTTEN"})
    void norIfItWasServedWithNoBeat(LaterBeats beats) {
        BoxMachine silent = undoTheClaimOfASilentOwner(beats);

        assertThat(serves(silent)).isTrue();
        atMostOneBoxHoldsTheSlot();
        runFor(2);
        itIsHaltedUntilRecovered();
    }

    /** On this lease, even an orphan's first heir does. */
    private void haveClaimsWaitForABeat() {
        complete(fleet.operator().set("lease=13s", old -> old.withLeaseMillis(13_000)));
        runFor(15);
    }

    private void atMostOneBoxHoldsTheSlot() {
        int slot = history.catalog().row(SHOP).slot();
        for (int step = 0; step < 800; step++) {
            runFor(0.01);
            assertThat(fleet.boxes())
                    .filteredOn(box -> box.process().isAlive()
                            && box.agent().wouldServe().stream().anyMatch(held -> held.slot() == slot))
                    .hasSizeLessThan(2);
        }
    }

    @Test
    void anHeirFindsOutThatAReleaseWasForgotten() {
        forgetARelease(10);

        itIsHaltedUntilRecovered();
    }

    @Test
    void evenOnceNoBeatTellsOfThatRelease() {
        forgetARelease(70);

        itIsHaltedUntilRecovered();
    }

    @Test
    void andThoughTheFormerOwnerIsUpgradedInPlace() {
        BoxMachine owner = owner();
        owner.process().after(seconds(30), () -> owner.agent().upgrade());

        forgetARelease(70);

        assertThat(owner.agent().upgrades()).isOne();
        itIsHaltedUntilRecovered();
    }

    private void forgetARelease(int unreadFor) {
        String key = Binding.key(shop().slot());
        StoredObject owned = fleet.store().table().peek(key);
        allBut(owner()).forEach(box -> box.uplink().delayRequests("get " + key, LOST, seconds(unreadFor)));
        fleet.operator().drain(owner().name());
        runUntil(() -> shop().owner() == null);
        runFor(1);
        fleet.store().table().putBack(key, owned);
        runFor(unreadFor + 45);
    }

    @Test
    void anHeirTakesNoReleasedVersionFromALiveOwnerThatCannotReadIt() {
        String key = Binding.key(shop().slot());
        fleet.operator().drain(owner().name());
        runUntil(() -> shop().owner() == null);
        StoredObject released = fleet.store().table().peek(key);
        runFor(10);
        BoxMachine second = owner();
        List.of("get " + key, "put " + key).forEach(call -> second.uplink().delayRequests(call, LOST, seconds(20)));

        fleet.store().table().putBack(key, released);
        fleet.operator().drain(second.name());
        runFor(10);

        assertThat(shop().owner()).isNull();
        runFor(15);
        itIsHaltedUntilRecovered();
    }

    @ParameterizedTest
    @ValueSource(strings = {"loses power", "crashes", "is replaced", "is sent orders"})
    void anHeirFindsItOutIfTheOwnerFirst(String fate) {
        BoxMachine owner = owner();
        String key = Binding.key(shop().slot());
        StoredObject earlier = fleet.store().table().peek(key);
        long generation = shop().generation();
        post();
        theEdgeForgetsItsReplies();
        runFor(4);

        fleet.store().table().putBack(key, earlier);
        if (fate.equals("crashes")) {
            owner.kill();
        } else {
            owner.powerOff();
        }
        if (fate.equals("is replaced")) {
            owner.wipe();
            owner.start();
        } else if (fate.equals("is sent orders")) {
            fleet.operator().restartApp(SHOP);
            fleet.operator().restartApp(SHOP);
        }
        runFor(30);

        assertThat(shop().generation()).isEqualTo(generation);
        itIsHaltedUntilRecovered();
    }

    /** Fences go by the catalog's version, so one that was used twice would let an old route through. */
    @Test
    void noChangeIsMadeOnTopOfACatalogThatHasForgottenOne() {
        edge().powerOff();
        StoredObject earlier = fleet.store().table().peek(CatalogHead.KEY);
        complete(fleet.operator().add(List.of(new Assignment("forgotten.example", SHOP)), false));
        fleet.store().table().putBack(CatalogHead.KEY, earlier);

        Command next = fleet.operator().add(List.of(new Assignment("next.example", SHOP)), false);
        runUntil(next::isOver);

        assertThat(next.wasRefusedWith("went back")).isTrue();
        assertThat(fleet.store().table().peek(CatalogHead.KEY)).isEqualTo(earlier);
        edge().start();
        fleet.operator().recover(_ -> {});
        runUntil(() -> !fleet.operator().isRecovering());
        everythingIsServed();
        assertThat(history.catalog().row("forgotten.example")).isNotNull();
    }

    enum LaterBeats {
        STAND,
        NEVER_LAND,
        ARE_FORGOTTEN
    }

    /** The owner serves on without the bucket, and its standby finds an orphan. */
    private BoxMachine undoTheClaimOfASilentOwner(LaterBeats beats) {
        BoxMachine first = owner();
        String key = Binding.key(shop().slot());
        StoredObject orphaned = fleet.store().table().peek(key);
        first.powerOff();
        runUntilShopLeaves(first);
        BoxMachine second = owner();
        StoredObject lastBeat = fleet.store().table().peek(Beat.key(second.name()));
        if (beats == LaterBeats.NEVER_LAND) {
            second.uplink().delayRequests("put beats/", FOR_GOOD, seconds(1));
        }
        runFor(beats == LaterBeats.STAND ? 5 : 0.5);
        second.uplink().cut(seconds(30));

        fleet.store().table().putBack(key, orphaned);
        if (beats == LaterBeats.ARE_FORGOTTEN) {
            fleet.store().table().putBack(Beat.key(second.name()), lastBeat);
        }
        return second;
    }

    @Test
    void aBoxThatIsKilledBeforeItsHaltLandsWritesItAfterItsRestart() {
        BoxMachine owner = owner();
        allBut(owner).forEach(BoxMachine::powerOff);
        edge().powerOff();
        owner.uplink().forbidRoster(seconds(20));
        StoredObject roster = fleet.store().table().peek(RosterHead.KEY);
        fleet.store().table().lose(RosterHead.KEY);
        runUntil(() -> count(Event.DAMAGE_FOUND) > 0);
        owner.powerOff();
        fleet.store().table().putBack(RosterHead.KEY, roster);
        runFor(20);

        owner.start();
        edge().start();
        runFor(10);

        itIsHaltedUntilRecovered();
    }

    /** Or it would find the loss out first, as in {@link ForgottenCommitTest}. */
    private void theEdgeForgetsItsReplies() {
        edge().wipe();
        edge().start();
    }

    private void loseACommit() {
        String key = Binding.key(shop().slot());
        StoredObject earlier = fleet.store().table().peek(key);
        assertThat(post()).isInstanceOf(Answer.Served.class);
        fleet.store().table().putBack(key, earlier);
    }

    /** So that no further commit finds it out. */
    private void loseACommitOfASleepingApp() {
        String key = Binding.key(shop().slot());
        StoredObject earlier = fleet.store().table().peek(key);
        post();
        runUntil(() -> owner().agent().apps().running().isEmpty());
        fleet.store().table().putBack(key, earlier);
    }

    private void restoreWhileTheBoxesAreOff() {
        Map<String, StoredObject> backup = fleet.store().table().backup();
        post();
        runFor(8);
        fleet.boxes().forEach(BoxMachine::powerOff);
        fleet.store().table().restore(backup);
    }

    private void itIsHaltedUntilRecovered() {
        RosterHead head = Json.decode(fleet.store().table().peek(RosterHead.KEY).body(), RosterHead.class)
                .orElseThrow();
        assertThat(head.steps())
                .as("the roster is halted")
                .anyMatch(step -> step.change().halt() != null);
        assertThat(fleet.boxes()).noneMatch(this::serves);

        fleet.operator().recover(_ -> {});
        everythingIsServed();
    }
}
