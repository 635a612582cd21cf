package lamplighter.simulator.incident;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nine boxes in three pools have six apps each. The registry is away whenever one of them dies. */
class StandingHeirsTest extends ImageIncident {
    private static final int APPS = 54;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachOrphanHasAnHeirOfItsOwnInAnotherPool(boolean witnessed) {
        openWithImages(9, APPS, APPS, witnessed ? WITNESSED : Settings.DEFAULT);
        BoxMachine victim = owner();

        List<BoxMachine> heirs = failOver(List.of(victim));

        assertThat(heirs)
                .hasSize(6)
                .doesNotHaveDuplicates()
                .noneMatch(heir -> heir.pool().equals(victim.pool()));
    }

    @Test
    void anImageIsKeptOnOneOtherBox() {
        openWithImages(9, APPS, APPS, Settings.DEFAULT);

        runFor(600);

        assertThat(fleet.boxes().stream().flatMap(box -> runsOn(box).stream()))
                .hasSize(APPS)
                .allMatch(run -> withImageOf(run).size() == 2);
    }

    @Test
    void aLostSiteFailsOverEvenly() {
        openWithImages(9, APPS, APPS, Settings.DEFAULT);

        List<BoxMachine> heirs = failOver(pool(1));

        assertThat(heirs.stream().collect(groupingBy(heir -> heir, counting())).values())
                .hasSize(6)
                .containsOnly(3L);
    }

    @Test
    void heirsFollowADeployAndAMove() {
        openWithImages(9, APPS, APPS, Settings.DEFAULT.withRebalance(false));
        String moved = SimulatedFleet.hostname(IntStream.range(1, APPS)
                .filter(app -> !boxOf(SimulatedFleet.hostname(app)).pool().equals(owner().pool()))
                .findFirst()
                .orElseThrow());
        complete(deploy(SHOP, "new:GOOD"));
        complete(fleet.operator().moveApp(moved, owner().name()));
        runFor(15);

        assertThat(failOver(List.of(owner()))).hasSize(7);
    }

    /** A registry that hangs gives no failure to fall back on. */
    @Test
    void andAVersionThatWasSet() {
        openWithImages(9, APPS, APPS, Settings.DEFAULT.withRebalance(false));
        complete(set(SHOP, "next:GOOD"));
        runFor(15);
        fleet.registry().slow(seconds(60), FOR_GOOD);

        failOver(List.of(owner()));

        assertThat(runsOn(owner())).anyMatch(run -> run.definition().image().equals(Optional.of("next:GOOD")));
    }

    @Test
    void oneThatCannotBeFetchedCostsAnAppNoHeir() {
        openWithImages(9, APPS, APPS, Settings.DEFAULT.withRebalance(false));
        fleet.registry().goAway(FOR_GOOD);
        complete(set(SHOP, "next:GOOD"));
        runFor(120);
        BoxMachine victim = owner();

        victim.powerOff();
        runFor(15);

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void norDoesTheImageOfANeighbourInItsSlot() {
        openWithImages(9, 2, 1, Settings.DEFAULT.withRebalance(false));
        complete(deploy(SimulatedFleet.hostname(1), "new:GOOD"));
        fleet.registry().goAway(FOR_GOOD);
        runFor(60);

        owner().powerOff();
        runFor(15);

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    @Test
    void andOneDeathAfterAnother() {
        openWithImages(9, APPS, APPS, Settings.DEFAULT);

        for (int deaths = 0; deaths < 3; deaths++) {
            failOver(List.of(
                    bystanders().stream().filter(this::serves).findFirst().orElseThrow()));
            runFor(60);
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/second-death-without-a-registry.md", withExceptions = AssertionError.class)
    void anAppOutlivesTwoBoxesWhileTheRegistryIsAway() {
        openWithImages(9, APPS, APPS, Settings.DEFAULT.withRebalance(false));
        fleet.registry().goAway(FOR_GOOD);

        for (int deaths = 0; deaths < 2; deaths++) {
            owner().powerOff();
            runFor(60);
        }

        assertThat(get()).isInstanceOf(Answer.Served.class);
    }

    /** At one move after another, it would take two minutes. */
    @Test
    void anEmptyBoxIsSentAppsWhileOthersAreOnTheirWay() {
        openWithImages(3, 80, 80, Settings.DEFAULT);
        BoxMachine empty = fleet.addBox(owner().pool(), 1);

        runFor(45);

        assertThat(runsOn(empty)).hasSizeGreaterThanOrEqualTo(16);
        assertThat(failures).isEmpty();
        assertThat(longestWait).isLessThan(2);
    }

    @Test
    void anOrphanThatHasJustFailedOverStartsEarlyAgainAmidOtherDeaths() {
        openWithImages(9, APPS, APPS, Settings.DEFAULT.withRebalance(false));
        allBut(owner()).getFirst().powerOff();
        runFor(30);
        BoxMachine first = owner();
        first.powerOff();
        runUntilShopLeaves(first);
        runFor(6);
        var startedEarly = new ArrayList<String>();
        fleet.watch(new Observer() {
            @Override
            public void startedEarly(Agent agent, Notice notice) {
                startedEarly.add(notice.app().name());
            }
        });

        owner().powerOff();
        runFor(6);

        assertThat(startedEarly).contains(SHOP);
    }

    @Test
    void boxesThatJoinTakeAShare() {
        openWithImages(3, 18, 18, Settings.DEFAULT.withRebalance(false));
        String otherPool = allBut(owner()).getFirst().pool();
        IntStream.range(0, 4).forEach(_ -> fleet.addBox(otherPool, 1));
        runFor(90);

        assertThat(failOver(List.of(owner()))).hasSize(6).doesNotHaveDuplicates();
    }

    /** Only the first box has room for the shop, so its slot never has an heir that is ready. */
    @Test
    void evenFromAnOwnerWithAnAppThatEveryHeirRefuses() {
        workload = new Workload(
                app -> app.equals(SHOP) ? USUAL.withMebibytes(2000) : USUAL,
                box -> new BoxSize(1, box == 0 ? 4000 : 1000),
                FOR_GOOD);
        openWithImages(3, 18, 18, Settings.DEFAULT.withRebalance(false));
        String otherPool = allBut(owner()).getFirst().pool();
        IntStream.range(0, 8).forEach(_ -> fleet.addBox(otherPool, 1));
        runFor(90);

        BoxMachine victim = owner();
        List<String> others = runsOn(victim).stream()
                .map(run -> run.app().name())
                .filter(app -> !app.equals(SHOP))
                .toList();
        victim.powerOff();
        runFor(11);

        assertThat(others.stream().map(this::boxOf)).hasSizeGreaterThan(3).doesNotHaveDuplicates();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/young-run-does-not-start-early.md", withExceptions = AssertionError.class)
    void aSlowStartIsHiddenInTheLeaseAtASecondDeathToo() {
        workload = new Workload(
                _ -> new AppCost(16, seconds(3), seconds(3), seconds(0), seconds(0.5)), workload.sizes(), FOR_GOOD);
        openWithImages(9, 9, 9, Settings.DEFAULT);
        owner().powerOff();
        runFor(12);

        owner().powerOff();
        long diedAt = fleet.world().now();
        runFor(5);
        while (!(get() instanceof Answer.Served)) {
            runFor(0.1);
        }

        assertThat(secondsSince(diedAt)).isLessThan(6 + 5);
    }

    @Test
    void anAppThatRunsItsBoxsOwnImageFailsOverWithNoRegistry() {
        build(FleetSpec.of(9, 2, APPS, APPS, Settings.DEFAULT.withRebalance(false), Set.of()));
        fleet.setWorkload(workload);
        fleet.giveDefaultImages();
        fleet.open();
        runFor(20);
        new Traffic(fleet, APPS, APPS, 0, 0, (_, _) -> {});
        runFor(90);

        failOver(List.of(owner()));
    }

    @Test
    void anHeirThatMissedAnImageInAnOutageFetchesItAfterwards() {
        openWithImages(9, APPS, APPS, Settings.DEFAULT.withRebalance(false));
        BoxMachine victim = owner();
        BoxMachine heir = withImageOf(runsOn(victim).getFirst()).stream()
                .filter(box -> box != victim)
                .findAny()
                .orElseThrow();
        heir.terminate(() -> {});
        fleet.registry().goAway(seconds(200));
        runFor(500);

        failOver(List.of(victim));
    }

    /** Returns each orphan's heir, once all have started again. */
    private List<BoxMachine> failOver(List<BoxMachine> victims) {
        List<RunTenure> orphans =
                victims.stream().flatMap(box -> runsOn(box).stream()).toList();
        Map<RunTenure, List<BoxMachine>> prepared = Maps.toMap(orphans, this::withImageOf);
        fleet.registry().goAway(seconds(12));
        victims.forEach(BoxMachine::powerOff);
        runFor(11);

        assertThat(orphans).allSatisfy(orphan -> {
            BoxMachine heir = boxOf(orphan.app().name());
            assertThat(heir).isIn(prepared.get(orphan)).isNotIn(victims);
            assertThat(heir.agent().apps().servingSince(fleet.world().now()))
                    .anyMatch(run -> run.app().equals(orphan.app()));
        });
        return orphans.stream().map(orphan -> boxOf(orphan.app().name())).toList();
    }
}
