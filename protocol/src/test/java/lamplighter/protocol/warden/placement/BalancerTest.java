package lamplighter.protocol.warden.placement;

import static lamplighter.protocol.Fleets.joining;
import static lamplighter.protocol.Fleets.leaving;
import static lamplighter.protocol.Fleets.load;
import static lamplighter.protocol.Fleets.member;
import static lamplighter.protocol.Fleets.placed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import lamplighter.protocol.Fleets;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.beat.Measure;
import lamplighter.protocol.state.beat.Starts;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.SlotClass;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Moves from live boxes. */
class BalancerTest {
    @Property(tries = 20)
    void anUnevenFleetIsEvenWithinAMinuteAndThenRests(@ForAll long seed) {
        var fleet = new ModelFleet(placed(12, 360));
        var random = new Random(seed);
        IntStream.range(0, 360).forEach(slot -> {
            int box = fleet.roster.heirNumber(slot);
            fleet.run(slot, (box == 1 ? 60 : 30) + random.nextInt(30), (box == 2 ? 16 : 6) + random.nextInt(12));
        });
        assertThat(fleet.busiestOverMean(Measure.CPU)).isGreaterThan(1.4);

        fleet.runFor(60);
        assertThat(fleet.busiestOverMean(Measure.CPU)).isLessThan(1.2);
        assertThat(fleet.busiestOverMean(Measure.MEMORY)).isLessThan(1.2);

        fleet.runFor(120);
        int settled = fleet.restarts;
        fleet.runFor(600);
        assertThat(fleet.restarts).isEqualTo(settled).isLessThan(40);
    }

    @Test
    void loadIsDueByWeight() {
        var fleet = new ModelFleet(placed(2, 60, box -> box));
        IntStream.range(0, 60).forEach(slot -> fleet.run(slot, 10, fleet.roster.heirNumber(slot) == 1 ? 25 : 10));

        fleet.runFor(120);

        assertThat(fleet.use(1, Measure.CPU)).isBetween(270L, 345L);
    }

    @Test
    void nothingRestartsForATrifleOrABurstOrOneHotApp() {
        var fleet = new ModelFleet(placed(4, 80));
        IntStream.range(0, 80).forEach(slot -> fleet.run(slot, fleet.roster.heirNumber(slot) == 1 ? 6 : 1, 2));
        fleet.runFor(60);

        List<ModelFleet.App> bursting = fleet.appsOn(2).toList();
        bursting.forEach(app -> app.uses = new Resources(1, 30));
        fleet.runFor(5);
        bursting.forEach(app -> app.uses = new Resources(1, 2));
        bursting.getFirst().uses = new Resources(1, 700);
        fleet.runFor(120);

        assertThat(fleet.restarts).isZero();
    }

    @Test
    void aBoxThatOneHotAppOverloadsShedsItsOthersUntilItHasSomeToSpare() {
        var fleet = new ModelFleet(placed(4, 80));
        fleet.readsOnDemand = true;
        IntStream.range(0, 80).forEach(slot -> fleet.run(slot, 10, 10));
        List<ModelFleet.App> apps = fleet.appsOn(1).toList();
        apps.get(0).uses = new Resources(10, 700);
        apps.get(1).uses = new Resources(10, 100);

        fleet.runFor(60);

        assertThat(fleet.use(1, Measure.CPU)).isBetween(800L, 850L);
        assertThat(fleet.appsOn(1)).contains(apps.get(0));
    }

    /** It uses more than it needs while it catches up with its visitors, and its neighbours cannot move yet. */
    @Test
    void theHotAppStaysThoughABoxIsEmpty() {
        var fleet = new ModelFleet(placed(4, 24));
        IntStream.range(0, 24)
                .filter(slot -> fleet.roster.heirNumber(slot) == 1)
                .forEach(slot -> fleet.run(slot, 10, 10).readyAt = 100);
        ModelFleet.App hot = fleet.apps.getFirst();
        hot.uses = new Resources(10, 930);
        hot.readyAt = 0;

        fleet.runFor(60);

        assertThat(fleet.restarts).isZero();
    }

    @Test
    void noAppIsMovedForBalanceWhileItStarts() {
        var fleet = new ModelFleet(placed(1, 8));
        IntStream.range(0, 8).forEach(slot -> fleet.run(slot, 300, 100).readyAt = 60);
        fleet.change(joining(List.of(member(2, 4, 1))));

        fleet.runFor(59);
        assertThat(fleet.restarts).isZero();

        fleet.runFor(30);
        assertThat(fleet.restarts).isPositive();
    }

    @Test
    void aLargeAppStaysWhereMovingItWouldOnlyMoveTheExcess() {
        var fleet = new ModelFleet(placed(4, 120));
        IntStream.range(0, 120).forEach(slot -> fleet.run(slot, 50, 1));
        ModelFleet.App large = fleet.appsOn(1).findFirst().orElseThrow();
        large.uses = new Resources(1000, 1);
        fleet.appsOn(1).filter(app -> app != large).forEach(app -> app.uses = new Resources(60, 1));

        fleet.runFor(60);

        assertThat(fleet.busiestOverMean(Measure.MEMORY)).isLessThan(1.2);
        assertThat(fleet.moves).allMatch(move -> move.from() == 1 && move.slot() != large.slot);
    }

    @Test
    void boxesThatWakeLateDoNotMakeAnExcessLookPassing() {
        var fleet = new ModelFleet(placed(4, 120));
        List<List<Integer>> slots = IntStream.rangeClosed(1, 4)
                .mapToObj(box -> IntStream.range(0, 120)
                        .filter(slot -> fleet.roster.heirNumber(slot) == box)
                        .boxed()
                        .toList())
                .toList();
        slots.getFirst().forEach(slot -> fleet.run(slot, 60, 1));
        fleet.runFor(9);
        slots.subList(1, 4).forEach(own -> own.forEach(slot -> fleet.run(slot, 60, 1)));
        fleet.runFor(5);

        fleet.appsOn(2).forEach(app -> app.uses = new Resources(80, 1));
        fleet.runFor(20);

        assertThat(fleet.busiestOverMean(Measure.MEMORY)).isLessThan(1.15);
    }

    @Test
    void aHotAppLeavesItsSlotAndItsNeighboursStay() {
        var fleet = new ModelFleet(placed(4, 4));
        IntStream.range(0, 80).forEach(app -> fleet.run(app % 4, 10, 10));
        List<ModelFleet.App> hot = fleet.appsOn(1).limit(2).toList();
        hot.forEach(app -> app.uses = new Resources(10, 120));

        fleet.runFor(120);

        assertThat(fleet.restarts).isEqualTo(1);
        assertThat(fleet.moves).isEmpty();
        assertThat(hot)
                .filteredOn(app -> fleet.roster.classOf(app.slot).apart())
                .hasSize(1);
    }

    @Test
    void aNewBoxIsFilledNoFasterThanItStartsApps() {
        var fleet = new ModelFleet(placed(1, 48));
        IntStream.range(0, 48).forEach(slot -> fleet.run(slot, 30, 5));
        fleet.startSeconds = 3;

        fleet.change(joining(List.of(member(2, 4, 1))));
        fleet.runFor(120);

        assertThat(load(fleet.roster, 2)).isBetween(22L, 24L);
        assertThat(fleet.longestWait).isLessThanOrEqualTo(6);
    }

    @Test
    void soIsTheHeirOfADrainedBoxWhichKeepsWhatFitsNowhere() {
        var fleet = new ModelFleet(placed(2, 40));
        IntStream.range(0, 40).forEach(slot -> fleet.run(slot, 100, 5));
        fleet.startSeconds = 3;

        fleet.change(Change.draining(Map.of("box-1", true)));
        fleet.runFor(120);

        assertThat(load(fleet.roster, 2)).isEqualTo(30);
        assertThat(fleet.longestWait).isLessThanOrEqualTo(6);
    }

    @Test
    void restartsForBalanceKeepToTheirBudget() {
        var fleet = new ModelFleet(placed(20, 2000));
        IntStream.range(0, 2000).forEach(slot -> fleet.run(slot, 15, 2));

        fleet.change(joining(
                IntStream.rangeClosed(21, 60).mapToObj(box -> member(box, 4, 1)).toList()));
        fleet.runFor(120);

        assertThat(fleet.restarts).as("a tenth at once, and a tenth a minute").isBetween(500, 600);
    }

    @Test
    void butDeathsEarnAsManyAsTheyOrphan() {
        var fleet = new ModelFleet(placed(12, 360));
        IntStream.range(0, 360).forEach(slot -> fleet.run(slot, 30, 2).startMillis = 300);

        for (int box = 1; box <= 12; box++) {
            fleet.change(leaving(fleet.roster, List.of(fleet.roster.member(box))));
            fleet.change(joining(List.of(member(12 + box, fleet.roster.epoch() + 1, 1))));
            fleet.runFor(20);
        }
        fleet.runFor(40);

        assertThat(fleet.busiestOverMean(Measure.MEMORY)).isLessThan(1.15);
        assertThat(fleet.uses(Measure.APPS).getMin()).isGreaterThanOrEqualTo(25);
    }

    @Test
    void aNewBoxIsSentTheAppsThatStartSoonest() {
        var fleet = new ModelFleet(placed(3, 120));
        IntStream.range(0, 120).forEach(slot -> fleet.run(slot, 30, 2).startMillis = slot % 2 == 0 ? 3000 : 300);

        fleet.change(joining(List.of(member(4, 4, 1))));
        fleet.runFor(120);

        assertThat(fleet.appsOn(4)).hasSizeGreaterThanOrEqualTo(25).allMatch(app -> app.startMillis == 300);
    }

    @Test
    void anAppThatFailsOnANewBoxGoesBackAndTheBoxIsTriedAgainLater() {
        var fleet = new ModelFleet(placed(6, 120));
        IntStream.range(0, 120).forEach(slot -> fleet.run(slot, 30, 5));
        fleet.starts.put(7, Starts.NONE);
        fleet.change(joining(List.of(member(7, 4, 1))));
        fleet.runFor(3);
        assertThat(fleet.moves).as("one app tries it").hasSize(1);
        Roster.Move trial = fleet.moves.getFirst();
        AppRef app = fleet.apps.get(trial.slot()).ref;

        fleet.starts.put(
                7,
                new Starts(
                        false,
                        List.of(app.id()),
                        List.of(),
                        List.of(new Starts.TurnedAway(app, trial.slot(), false, List.of()))));
        fleet.runFor(2);
        assertThat(fleet.roster.heirNumber(trial.slot())).isEqualTo(trial.from());
        fleet.starts.put(7, new Starts(false, List.of(app.id()), List.of(), List.of()));
        fleet.starts.put(
                trial.from(),
                new Starts(
                        true,
                        List.of(),
                        List.of(new Starts.Recovered(app, trial.slot(), List.of("box-7"))),
                        List.of()));
        fleet.runFor(50);
        assertThat(fleet.moves).hasSize(2);

        fleet.starts.remove(7);
        fleet.runFor(120);
        assertThat(load(fleet.roster, 7)).isGreaterThanOrEqualTo(16);
        assertThat(fleet.roster.heirNumber(trial.slot())).isNotEqualTo(7);
    }

    @Test
    void aBoxIsEmptiedOnlyForAppsThatWorkElsewhere() {
        var fleet = new ModelFleet(placed(4, 80));
        IntStream.range(0, 80).forEach(slot -> fleet.run(slot, 30, 5));
        List<ModelFleet.App> failed = fleet.appsOn(2).limit(3).toList();
        fleet.starts.put(
                1, new Starts(true, failed.stream().map(app -> app.ref.id()).toList(), List.of(), List.of()));
        fleet.runFor(120);
        assertThat(fleet.moves).isEmpty();

        fleet.starts.put(
                2,
                new Starts(
                        true,
                        List.of(),
                        failed.stream()
                                .map(app -> new Starts.Recovered(app.ref, app.slot, List.of("box-1")))
                                .toList(),
                        List.of()));
        fleet.runFor(30);
        assertThat(load(fleet.roster, 1)).isZero();

        fleet.starts.remove(1);
        fleet.runFor(180);
        assertThat(load(fleet.roster, 1)).isGreaterThanOrEqualTo(18);
    }

    @Test
    void anAppLeavesABoxWhereNothingStartsEvenForOneWhereItHasFailed() {
        var fleet = new ModelFleet(placed(2, 4));
        IntStream.range(0, 4).forEach(slot -> fleet.run(slot, 30, 5));
        ModelFleet.App app = fleet.appsOn(2).findFirst().orElseThrow();
        var away = new Starts.TurnedAway(app.ref, app.slot, false, List.of("box-1"));
        fleet.starts.put(2, new Starts(false, List.of(app.ref.id()), List.of(), List.of(away)));

        fleet.runFor(2);

        assertThat(fleet.roster.heirNumber(app.slot)).isOne();
    }

    @Test
    void anAppWithNoRoomMovesThoughItAsksForMoreCpuThanAnyBoxHas() {
        var fleet = new ModelFleet(placed(2, 2));
        ModelFleet.App app = fleet.run(0, 30, 64_000);
        int full = fleet.roster.heirNumber(0);
        var away = new Starts.TurnedAway(app.ref, app.slot, true, List.of());
        fleet.starts.put(full, new Starts(true, List.of(), List.of(), List.of(away)));

        fleet.runFor(2);

        assertThat(fleet.roster.heirNumber(0)).isNotEqualTo(full);
    }

    @Test
    void aFullBoxShedsNeighboursForAnAppThatMayRunNowhereElse() {
        var fleet = new ModelFleet(placed(3, 30));
        fleet.change(Change.NONE.classing(
                SlotClass.shared(new Constraint(new TreeSet<>(Set.of("pool-0")), new TreeMap<>(), null)), 0));
        IntStream.range(1, 30).forEach(slot -> fleet.run(slot, 150, 5));
        fleet.runFor(120);
        fleet.moves.clear();
        ModelFleet.App confined = fleet.run(0, 150, 5);
        var away = new Starts.TurnedAway(confined.ref, 0, true, List.of());
        fleet.starts.put(3, new Starts(true, List.of(), List.of(), List.of(away)));
        fleet.runFor(3);
        fleet.starts.remove(3);
        fleet.runFor(240);

        assertThat(fleet.moves).extracting(Roster.Move::from).containsExactly(3);
        assertThat(fleet.roster.heirNumber(0)).isEqualTo(3);
    }

    @Test
    void anAppThatIsDrainedOntoABrokenBoxReturnsAndStays() {
        var fleet = new ModelFleet(placed(1, 6));
        IntStream.range(0, 6).forEach(slot -> fleet.run(slot, 30, 5));
        fleet.runFor(10);
        fleet.starts.put(2, Starts.NONE);
        fleet.change(Change.draining(Map.of("box-1", true)));
        fleet.change(joining(List.of(member(2, 9, 1))));
        fleet.runFor(1);
        ModelFleet.App first = fleet.appsOn(2).findFirst().orElseThrow();
        var away = new Starts.TurnedAway(first.ref, first.slot, false, List.of());
        fleet.starts.put(2, new Starts(false, List.of(first.ref.id()), List.of(), List.of(away)));
        fleet.runFor(50);
        assertThat(fleet.appsOn(2)).isEmpty();

        fleet.starts.put(2, new Starts(true, List.of(), List.of(), List.of()));
        fleet.runFor(60);
        assertThat(fleet.appsOn(1)).isEmpty();
    }

    @Test
    void anHeirIsSentNothingForBalanceUntilItsOrphansHaveStarted() {
        var fleet = new ModelFleet(placed(20, 400));
        IntStream.range(0, 400).forEach(slot -> fleet.run(slot, 60, 5));
        fleet.change(joining(List.of(member(21, 9, 1)))); // It learns to take large batches.
        fleet.runFor(120);
        fleet.startSeconds = 20;
        List<ModelFleet.App> orphans = fleet.appsOn(1).toList();
        fleet.change(leaving(fleet.roster, List.of(fleet.roster.member(1))));
        fleet.appsOn(2).forEach(app -> app.uses = new Resources(100, 5));
        fleet.moves.clear();

        List<Integer> heirs =
                orphans.stream().map(app -> fleet.roster.heirNumber(app.slot)).toList();
        fleet.runFor(19);
        assertThat(fleet.moves).noneMatch(move -> heirs.contains(move.to()));
        fleet.runFor(120);
        assertThat(fleet.moves).anyMatch(move -> heirs.contains(move.to()));
    }

    @Test
    void anAppThatFoundNoRoomIsNotSentBack() {
        var fleet = new ModelFleet(placed(2, 4));
        IntStream.range(0, 4).forEach(slot -> fleet.run(slot, 30, 5));
        List<ModelFleet.App> spilt = fleet.appsOn(1).toList();
        fleet.starts.put(
                1,
                new Starts(
                        true,
                        List.of(),
                        List.of(),
                        spilt.stream()
                                .map(app -> new Starts.TurnedAway(app.ref, app.slot, true, List.of()))
                                .toList()));
        fleet.runFor(2);
        fleet.starts.remove(1);

        fleet.runFor(240);

        assertThat(spilt).allMatch(app -> fleet.roster.heirNumber(app.slot) == 2);
        assertThat(fleet.moves).filteredOn(move -> move.from() == 1).hasSize(2);
    }

    @Test
    void whatFitsNowhereStaysOnADrainedBoxThatIsLateOrOnProbation() {
        var fleet = new ModelFleet(placed(2, 40));
        IntStream.range(0, 40).forEach(slot -> fleet.run(slot, 100, 5));
        fleet.change(Change.draining(Map.of("box-1", true)));
        fleet.runFor(120);

        Fitness late = Fitness.of(fleet.roster, member -> member.number() == 1);
        assertThat(Placement.heirs(fleet.roster, late, fleet.loads, _ -> true)).isEmpty();
        fleet.change(Fleets.stating(BoxState.PROBATION, List.of(fleet.roster.member(1))));
        assertThat(load(fleet.roster, 1)).isEqualTo(10);
    }

    @Test
    void aDrainTriesOnceMoreTheOnlyBoxLeftThoughTheAppHasFailedThere() {
        var fleet = new ModelFleet(placed(2, 4));
        IntStream.range(0, 4).forEach(slot -> fleet.run(slot, 30, 5));
        ModelFleet.App app = fleet.appsOn(1).findFirst().orElseThrow();
        var accuses = new Starts.Recovered(app.ref, app.slot, List.of("box-2"));
        fleet.starts.put(1, new Starts(true, List.of(), List.of(accuses), List.of()));

        fleet.change(Change.draining(Map.of("box-1", true)));
        fleet.runFor(20);
        assertThat(fleet.appsOn(1)).isEmpty();

        var away = new Starts.TurnedAway(app.ref, app.slot, false, List.of());
        fleet.starts.put(2, new Starts(true, List.of(), List.of(), List.of(away)));
        fleet.runFor(2);
        fleet.starts.remove(2);
        fleet.runFor(600);
        assertThat(fleet.appsOn(1)).as("it failed again, and is back to stay").containsExactly(app);
    }

    @Test
    void aDrainedAppsLastMoveIsBackToWhereItWorked() {
        var fleet = new ModelFleet(placed(4, 8));
        IntStream.range(0, 8).forEach(slot -> fleet.run(slot, 30, 5));
        fleet.runFor(5);
        ModelFleet.App app = fleet.appsOn(1).findFirst().orElseThrow();
        fleet.change(Change.draining(Map.of("box-1", true)));
        fleet.runFor(20);
        assertThat(fleet.appsOn(1)).isEmpty();

        List<String> failedOn = List.of();
        for (int move = 0; move < Spills.MOST_MOVES; move++) {
            int box = fleet.roster.heirNumber(app.slot);
            var away = new Starts.TurnedAway(app.ref, app.slot, false, failedOn);
            fleet.starts.put(box, new Starts(true, List.of(), List.of(), List.of(away)));
            for (int second = 0; second < 10 && fleet.roster.heirNumber(app.slot) == box; second++) {
                fleet.runFor(1);
            }
            fleet.starts.remove(box);
            failedOn = List.of("box-" + box);
        }

        assertThat(fleet.roster.heirNumber(app.slot)).isOne();
    }

    @Test
    void aBoxThatRunsAppsIsNotEmptiedForImagesThatItCouldNotFetch() {
        var fleet = new ModelFleet(placed(4, 80));
        IntStream.range(0, 80).forEach(slot -> fleet.run(slot, 30, 5));
        var back = fleet.appsOn(2)
                .limit(5)
                .map(app -> new Starts.Recovered(app.ref, app.slot, List.of("box-1")))
                .toList();
        var failed = back.stream().map(app -> app.app().id()).toList();
        fleet.starts.put(1, new Starts(true, failed, List.of(), List.of(), failed));
        fleet.starts.put(2, new Starts(true, List.of(), back, List.of()));

        fleet.runFor(120);

        assertThat(fleet.moves).isEmpty();
    }

    @Test
    void norIsOneThatHasJustRestarted() {
        var fleet = new ModelFleet(placed(4, 8));
        IntStream.range(0, 8).forEach(slot -> fleet.run(slot, 30, 5));
        ModelFleet.App app = fleet.appsOn(2).findFirst().orElseThrow();
        var failed = List.of(app.ref.id());
        var back = new Starts.Recovered(app.ref, app.slot, List.of("box-1"));
        var restarted = new Starts(false, failed, List.of(), List.of(), failed);
        var home = new Starts(true, List.of(), List.of(back), List.of());

        assertThat(new Accusations(List.of(restarted, home)).condemn("box-1", restarted))
                .isFalse();
    }

    @Test
    void anAppWithNoRoomGoesToABoxOnProbationIfNoOtherCanTakeIt() {
        var fleet = new ModelFleet(placed(2, 4));
        fleet.change(Fleets.stating(BoxState.PROBATION, List.of(fleet.roster.member(2))));
        IntStream.range(0, 4).forEach(slot -> fleet.run(slot, 30, 5));
        ModelFleet.App app = fleet.appsOn(1).findFirst().orElseThrow();
        var away = new Starts.TurnedAway(app.ref, app.slot, true, List.of());
        fleet.starts.put(1, new Starts(true, List.of(), List.of(), List.of(away)));

        fleet.runFor(2);

        assertThat(fleet.roster.heirNumber(app.slot)).isEqualTo(2);
        Predicate<Member> onProbation = member -> member.state() == BoxState.PROBATION;
        int[] standbys = Standbys.changes(
                fleet.roster,
                Fleets.fitness(fleet.roster),
                fleet.loads,
                onProbation,
                onProbation,
                Alarm.NONE,
                LateClaims.NONE);
        assertThat(fleet.roster.next(joining(List.of()).withStandbys(standbys)).standbyNumber(app.slot))
                .as("the full box would keep it as its standby")
                .isZero();
    }

    @Test
    void anAppThatIsBrokenEverywhereKeepsNoSleepingSlotFromANewBox() {
        var fleet = new ModelFleet(placed(1, 6));
        ModelFleet.App broken = fleet.run(0, 30, 5);
        var failed = List.of(broken.ref.id());
        fleet.starts.put(2, new Starts(false, failed, List.of(), List.of()));
        fleet.change(joining(List.of(member(2, 9, 1))));
        fleet.change(Change.draining(Map.of("box-1", true)));
        assertThat(load(fleet.roster, 2))
                .as("it may be the new box that is broken")
                .isZero();

        fleet.starts.put(1, new Starts(true, failed, List.of(), List.of()));
        fleet.change(joining(List.of()));

        assertThat(load(fleet.roster, 2)).isEqualTo(5);
    }
}
