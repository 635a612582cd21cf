package lamplighter.protocol.warden.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static lamplighter.protocol.Fleets.joining;
import static lamplighter.protocol.Fleets.leaving;
import static lamplighter.protocol.Fleets.load;
import static lamplighter.protocol.Fleets.member;
import static lamplighter.protocol.Fleets.placed;
import static lamplighter.protocol.Fleets.stating;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import lamplighter.protocol.Fleets;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.beat.Measure;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.SlotClass;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Where orphans go. Boxes 3, 6, 9 and so on are in pool-0. */
class PlacementByCostTest {
    @Property(tries = 20)
    void aLostSitePacksIntoSurvivorsThatItFillsToNineTenths(@ForAll long seed) {
        // One app in a hundred is twenty times the rest.
        var sizes = new ArrayList<>(IntStream.range(0, 900)
                .mapToObj(app -> app % 100 == 0 ? 1000 : 30 + app % 41)
                .toList());
        Collections.shuffle(sizes, new Random(seed));
        aLostSitePacks(sizes);
    }

    @Property(tries = 20, seed = "1")
    void andAlsoWithSizesAtRandom(@ForAll long seed) {
        var random = new Random(seed);
        List<Integer> sizes = IntStream.range(0, 900)
                .mapToObj(app -> app % 100 == 0 ? 1000 : 30 + random.nextInt(41))
                .toList();
        Assume.that(sizes.stream().mapToInt(size -> size).sum() > 20 * 0.88 * ModelFleet.SIZE.mebibytes());
        aLostSitePacks(sizes);
    }

    private static void aLostSitePacks(List<Integer> sizes) {
        var fleet = new ModelFleet(placed(30, 900));
        IntStream.range(0, 900).forEach(slot -> fleet.run(slot, sizes.get(slot), 5));
        fleet.runFor(180);
        Roster before = fleet.roster;

        fleet.change(leaving(before, inPool(before, "pool-0")));

        assertThat(fleet.uses(Measure.MEMORY).getAverage()).isGreaterThan(0.88 * ModelFleet.SIZE.mebibytes());
        assertThat(fleet.roster.movesSince(before)).allMatch(move -> move.from() % 3 == 0);
        assertThat(fleet.uses(Measure.MEMORY).getMax()).isLessThanOrEqualTo(ModelFleet.SIZE.mebibytes());
    }

    /** At a fifth of a core, the costly start would take 15 s, and the cheap one a second. */
    @Test
    void aStandingHeirThatIsBusyGetsOnlyOrphansThatStartCheaply() {
        var fleet = new ModelFleet(placed(3, 30));
        Roster roster = fleet.roster;
        IntFunction<int[]> slotsOf = box -> IntStream.range(0, 30)
                .filter(slot -> roster.heirNumber(slot) == box)
                .toArray();
        fleet.run(slotsOf.apply(2)[0], 50, 800);
        int costly = slotsOf.apply(1)[0];
        int cheap = slotsOf.apply(1)[1];
        fleet.run(costly, 50, 5).startMillis = 3000;
        fleet.run(cheap, 50, 5).startMillis = 200;
        fleet.standingHeirs.putAll(Map.of(costly, 2, cheap, 2));

        fleet.change(leaving(roster, List.of(roster.member(1))));

        assertThat(fleet.roster.heirNumber(costly)).isEqualTo(3);
        assertThat(fleet.roster.heirNumber(cheap)).isEqualTo(2);
    }

    /** A box that has been relieved of all but its hot app has the most memory free, and so refuses to be nobody's standing heir. */
    @Test
    void theBusiestBoxDoesNotInheritABusyAppThoughNoOtherHasTheMemory() {
        var fleet = new ModelFleet(placed(4, 4));
        IntFunction<Integer> slotOf = box -> IntStream.range(0, 4)
                .filter(slot -> fleet.roster.heirNumber(slot) == box)
                .findAny()
                .orElseThrow();
        int busy = slotOf.apply(1);
        fleet.run(busy, 100, 400).startMillis = 500;
        fleet.run(slotOf.apply(2), 100, 800);
        fleet.run(slotOf.apply(3), 2950, 550);
        fleet.run(slotOf.apply(4), 2950, 200);
        fleet.standingHeirs.put(busy, 2);

        fleet.change(leaving(fleet.roster, List.of(fleet.roster.member(1))));

        assertThat(fleet.roster.heirNumber(busy)).isEqualTo(4);
    }

    /** Thirty starts of a second each have eleven cores. */
    @Test
    void norDoesOneGetAPileOfThemWhileOthersIdle() {
        var fleet = new ModelFleet(placed(12, 360));
        Roster roster = fleet.roster;
        IntStream.range(0, 360).forEach(slot -> fleet.run(slot, 20, 5).startMillis = 1000);
        int[] orphans = IntStream.range(0, 360)
                .filter(slot -> roster.heirNumber(slot) == 1)
                .toArray();
        IntStream.of(orphans).forEach(slot -> fleet.standingHeirs.put(slot, 2));

        fleet.change(leaving(roster, List.of(roster.member(1))));

        assertThat(IntStream.of(orphans).filter(slot -> fleet.roster.heirNumber(slot) == 2))
                .hasSizeBetween(5, 7);
    }

    @Test
    void anOrphanWhoseStandingHeirIsGoneGoesToABoxThatHasLayers() {
        var fleet = new ModelFleet(placed(12, 48));
        Roster roster = fleet.roster;
        IntStream.range(0, 48).filter(slot -> roster.heirNumber(slot) != 2).forEach(slot -> fleet.run(slot, 200, 5));
        int[] orphans = IntStream.range(0, 48)
                .filter(slot -> roster.heirNumber(slot) == 1)
                .toArray();
        IntStream.of(orphans).forEach(slot -> fleet.standingHeirs.put(slot, 99));

        fleet.change(leaving(roster, List.of(roster.member(1))));

        assertThat(IntStream.of(orphans).map(fleet.roster::heirNumber))
                .isNotEmpty()
                .doesNotContain(2);
    }

    @Test
    void aLargeFleetFindsTheOneBoxWithRoom() {
        var fleet = new ModelFleet(placed(600, 600));
        IntStream.range(0, 600).forEach(slot -> fleet.run(slot, fleet.roster.heirNumber(slot) == 77 ? 10 : 2000, 5));

        fleet.change(leaving(fleet.roster, List.of(fleet.roster.member(1))));

        assertThat(load(fleet.roster, 77)).isEqualTo(2);
    }

    @Test
    void theStartsOfOneDeathAreSpreadThoughABoxIsEmpty() {
        var fleet = new ModelFleet(placed(30, 900));
        IntStream.range(0, 900).forEach(slot -> fleet.run(slot, 60, 5));
        fleet.change(joining(List.of(member(31, 4, 1))));

        fleet.change(leaving(fleet.roster, List.of(fleet.roster.member(1))));

        assertThat(fleet.restarts).isEqualTo(30);
        assertThat(fleet.longestWait).as("starts in a row on one box").isEqualTo(1);
    }

    @Test
    void theHeirsOfALostSiteHaveEqualWorkToStartItsApps() {
        var fleet = new ModelFleet(placed(30, 900));
        var random = new Random(1);
        IntStream.range(0, 900)
                .forEach(slot ->
                        fleet.run(slot, slot % 100 == 0 ? 800 : 35, 5).startMillis = 150L << random.nextInt(5));
        var orphans =
                IntStream.rangeClosed(1, 10).boxed().flatMap(fleet::appsOn).toList();

        fleet.change(leaving(fleet.roster, fleet.roster.members().subList(0, 10)));

        var work = orphans.stream()
                .collect(groupingBy(app -> fleet.roster.heirNumber(app.slot), summingLong(app -> app.startMillis)))
                .values()
                .stream()
                .mapToLong(Long::longValue)
                .summaryStatistics();
        assertThat(work.getMax() / work.getAverage()).isLessThan(1.1);
    }

    @Test
    void aBoxThatShutsDownFillsOneThatHasComeBackEmpty() {
        var fleet = new ModelFleet(placed(30, 900));
        IntStream.range(0, 900).forEach(slot -> fleet.run(slot, 60, 5));
        fleet.change(joining(List.of(member(31, 4, 1))));

        fleet.change(stating(BoxState.DRAINING, List.of(fleet.roster.member(1))));

        assertThat(load(fleet.roster, 31)).isEqualTo(30);
    }

    @Test
    void aRequiredPoolIsKeptWhileAnyOfItsBoxesLivesAndReturnedToAtOnce() {
        var fleet = new ModelFleet(placed(6, 60));
        int[] confined = IntStream.range(0, 12).toArray();
        fleet.change(Change.NONE.classing(
                SlotClass.shared(new Constraint(new TreeSet<>(Set.of("pool-0")), new TreeMap<>(), null)), confined));
        assertThat(IntStream.of(confined).map(fleet.roster::heirNumber)).containsOnly(3, 6);

        fleet.change(stating(BoxState.PROBATION, List.of(fleet.roster.member(3))));
        fleet.change(leaving(fleet.roster, List.of(fleet.roster.member(6))));
        fleet.change(Change.draining(Map.of("box-3", true)));
        fleet.runFor(10);
        assertThat(IntStream.of(confined).map(fleet.roster::heirNumber)).containsOnly(3);

        fleet.change(leaving(fleet.roster, List.of(fleet.roster.member(3))));
        assertThat(IntStream.of(confined).mapToObj(fleet.roster::heir))
                .as("still bound")
                .doesNotContainNull();

        fleet.change(joining(List.of(member(9, 9, 1))));
        assertThat(IntStream.of(confined).map(fleet.roster::heirNumber)).containsOnly(9);
    }

    @Test
    void aStandbyIsOneThatTheClassAllows() {
        var inPool = SlotClass.shared(new Constraint(new TreeSet<>(Set.of("pool-0")), new TreeMap<>(), null));
        Roster roster = Fleets.place(placed(6, 60)
                .next(Change.NONE.classing(inPool, IntStream.range(0, 60).toArray())));
        Predicate<Member> silent = member -> member.number() == 3;

        int[] pairs = Standbys.changes(
                roster, Fitness.of(roster, silent), Loads.unknown(), silent, silent, Alarm.NONE, LateClaims.NONE);

        assertThat(IntStream.range(0, pairs.length / 2).map(i -> pairs[2 * i + 1]))
                .hasSize((int) load(roster, 3))
                .containsOnly(6);
    }

    @Test
    void aSlotThatOnlyItsHeirMayRunIsLeftToIt() {
        var inPool = SlotClass.shared(new Constraint(new TreeSet<>(Set.of("pool-0")), new TreeMap<>(), null));
        Roster roster = Fleets.place(placed(3, 3).next(Change.NONE.classing(inPool, 0)));
        Predicate<Member> doubted = member -> member.number() == 3;

        int[] pairs = Standbys.changes(
                roster, Fleets.fitness(roster), Loads.unknown(), doubted, doubted, Alarm.NONE, LateClaims.NONE);

        assertThat(roster.next(Change.NONE.withStandbys(pairs)).lacksStandby(0)).isTrue();
    }

    @Test
    void aPreferredPoolFillsFirstSpillsWhenFullAndIsReturnedTo() {
        var fleet = new ModelFleet(placed(3, 40));
        IntStream.range(0, 40).forEach(slot -> fleet.run(slot, 100, 5));

        fleet.change(Change.NONE.classing(
                SlotClass.shared(new Constraint(new TreeSet<>(), new TreeMap<>(), "pool-0")),
                IntStream.range(0, 40).toArray()));
        fleet.runFor(120);
        assertThat(fleet.use(3, Measure.MEMORY)).isBetween(2500L, 2850L);
        int settled = fleet.restarts;
        fleet.runFor(300);
        assertThat(fleet.restarts).isEqualTo(settled);

        fleet.change(joining(List.of(member(6, 9, 1))));
        fleet.runFor(120);
        assertThat(load(fleet.roster, 1) + load(fleet.roster, 2)).isZero();
    }

    private static List<Member> inPool(Roster roster, String pool) {
        return roster.members().stream()
                .filter(member -> member.profile().pool().equals(pool))
                .toList();
    }
}
