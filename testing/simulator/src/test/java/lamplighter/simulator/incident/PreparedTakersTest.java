package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.apps.Preparer;
import lamplighter.apps.RunTenure;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.Observer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Planned moves to a box that has just joined, and has no image. A slow fetch takes longer than an edge holds a request. */
class PreparedTakersTest extends ImageIncident {
    private static final Settings UNBALANCED = Settings.DEFAULT.withRebalance(false);
    private static final double SLOW = 70;
    private static final String QUIET = "late.test";

    private final List<String> log = new ArrayList<>();

    @Test
    void aDrainWaitsForASlowRegistry() {
        BoxMachine owner = openAlone(3, 3);
        join(() -> fleet.registry().slow(seconds(SLOW), FOR_GOOD));

        Command drain = fleet.operator().drain(owner.name());
        runUntil(() -> runsOn(owner).isEmpty());

        nobodyWaitedForAFetch();
        assertThat(drain.isOver()).isTrue();
        assertThat(log)
                .anyMatch(line -> line.matches("serving slot \\d+ while waiting for box \\S+ to prepare app \\S+"));
    }

    @Test
    void andForAnAppOfTheSlotThatWakesMeanwhile() {
        BoxMachine owner = openWithQuietApp();
        runUntil(() -> runsOn(owner).size() == 1);
        BoxMachine taker = join(() -> fleet.registry().slow(seconds(SLOW), FOR_GOOD));

        var _ = fleet.operator().drain(owner.name());
        runFor(SLOW / 2);

        while (runsOn(taker).size() < 2) {
            long sentAt = fleet.world().now();
            assertThat(await(send(QUIET, false))).isInstanceOf(Answer.Served.class);
            assertThat(secondsSince(sentAt)).isLessThan(2);
            runFor(1);
        }
    }

    /** A beat has no room to list them all. */
    @Test
    void soDoesABoxWithManyAppsThatIsAskedToStop() {
        BoxMachine owner = openAlone(56, 2);
        join(() -> fleet.registry().slow(seconds(10), FOR_GOOD));
        var exited = new CompletableFuture<Void>();

        owner.terminate(() -> exited.complete(null));
        runUntil(exited::isDone);

        assertThat(fleet.boxes().getLast().agent().apps().prepared()).hasSizeGreaterThanOrEqualTo(56);
        assertThat(log).noneMatch(line -> line.contains("can wait no longer"));
        runFor(30);
        assertThat(failures).isEmpty();
    }

    @Test
    void butOnlyForAsLongAsItMay() {
        BoxMachine owner = openAlone(1, 1);
        join(() -> fleet.registry().goAway(FOR_GOOD));
        var exited = new CompletableFuture<Void>();

        owner.terminate(() -> exited.complete(null));
        fleet.runFor(Preparer.DEFAULT_LEAD.minusSeconds(1));

        assertThat(failures).isEmpty();
        assertThat(exited).isNotDone();
        assertThat(runUntil(exited::isDone)).isLessThan(10);
        assertThat(log)
                .anyMatch(line -> line.contains("can wait no longer") && line.contains("the registry does not answer"));
    }

    @Test
    void aDrainOutlastsAnOutageOfTheRegistry() {
        BoxMachine owner = openAlone(3, 3);
        join(() -> fleet.registry().goAway(seconds(400)));

        Command drain = fleet.operator().drain(owner.name());
        runFor(380);
        assertThat(drain.wasRefusedWith("its apps serve on, waiting for box box-1 to prepare app"))
                .isTrue();
        assertThat(drain.wasRefusedWith("the registry does not answer")).isTrue();
        assertThat(runsOn(owner)).hasSize(3);
        runUntil(() -> runsOn(owner).isEmpty());

        nobodyWaitedForAFetch();
    }

    @Test
    void orElseItsAppsGoToTheirStandingHeirs() {
        openWithImages(3, 6, 6, UNBALANCED);
        BoxMachine owner = owner();
        join(() -> fleet.registry().goAway(FOR_GOOD));

        complete(fleet.operator().drain(owner.name()));

        nobodyWaitedForAFetch();
    }

    @Test
    void soDoThoseOfABoxThatMustStopBeforeItsTakerIsReady() {
        openWithImages(3, 6, 6, UNBALANCED);
        BoxMachine owner = owner();
        join(() -> fleet.registry().slow(seconds(300), FOR_GOOD));

        owner.terminate(() -> {});
        runFor(200);

        assertThat(runsOn(owner)).isEmpty();
        nobodyWaitedForAFetch();
    }

    @Test
    void aRestartInAnOutageOfTheRegistryFailsNoRequest() {
        openWithImages(4, 24, 24, Settings.DEFAULT);
        BoxMachine restarted = owner();
        fleet.registry().goAway(FOR_GOOD);

        restarted.terminate(() -> fleet.world().timeline().after(seconds(3), restarted::start));
        runFor(900);

        assertThat(failures).isEmpty();
        assertThat(runsOn(restarted))
                .as("the apps whose images it has have come back")
                .isNotEmpty();
    }

    @Test
    void balancingIsCalledOffIfTheTakerCannotFetch() {
        openWithImages(1, 8, 8, Settings.DEFAULT);
        watchLog();
        BoxMachine owner = owner();
        List<RunTenure> runs = runsOn(owner);

        join(() -> fleet.registry().goAway(seconds(200)));
        runFor(150);

        assertThat(log).anyMatch(line -> line.contains("it has waited in vain"));
        assertThat(runsOn(owner)).isEqualTo(runs);
        runFor(600);
        assertThat(runsOn(owner)).hasSizeLessThan(7);
        nobodyWaitedForAFetch();
    }

    /** With one slot the app leaves it, and with three it takes its own along. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anOperatorsMoveWaits(int slots) {
        openAlone(3, slots);
        BoxMachine taker = join(() -> fleet.registry().slow(seconds(40), FOR_GOOD));

        complete(fleet.operator().moveApp(SHOP, taker.name()));

        runFor(10);
        assertThat(owner()).isEqualTo(taker);
        assertThat(failures).isEmpty();
        assertThat(longestWait)
                .as("to leave a slot takes several writes of the catalog")
                .isLessThan(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void andFailsIfTheTakerCannotFetch(int slots) {
        BoxMachine owner = openAlone(3, slots);
        BoxMachine taker = join(() -> fleet.registry().goAway(FOR_GOOD));
        List<RunTenure> runs = runsOn(owner);

        Command move = fleet.operator().moveApp(SHOP, taker.name());
        runUntil(move::isOver);
        runFor(120);

        assertThat(move.succeeded()).isFalse();
        assertThat(runsOn(owner)).isEqualTo(runs);
        assertThat(history.roster().heir(shop().slot()).box()).isEqualTo(owner.name());
        nobodyWaitedForAFetch();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSplitOfSlotsWaitsToo(boolean isAway) {
        openWithImages(6, 6, 1, Settings.DEFAULT);
        fleet.registry().slow(seconds(40), FOR_GOOD);
        fleet.registry().goAway(seconds(isAway ? 200 : 0));

        complete(fleet.operator().raiseSlotLimit(6));
        runFor(isAway ? 200 : 0);
        runUntil(() ->
                history.catalog().apps().stream().map(AppRow::slot).distinct().count() == 6);
        runFor(60);

        assertThat(failures).isEmpty();
        assertThat(longestWait)
                .as("to leave a slot takes several writes of the catalog")
                .isLessThan(10);
    }

    @Test
    void anAppWhoseNextImageIsMissingMovesWithTheOneThatServes() {
        BoxMachine owner = openAlone(1, 1);
        join(() -> {});
        complete(set(SHOP, "next:MISSING"));

        complete(fleet.operator().drain(owner.name()));

        runFor(10);
        assertThat(failures).isEmpty();
    }

    @Test
    void butNotWhileTheRegistryHangsOnIt() {
        BoxMachine owner = openAlone(1, 1);
        join(() -> {});
        runFor(15);
        fleet.registry().slow(seconds(SLOW), seconds(200));
        fleet.registry().goAway(seconds(200));
        complete(set(SHOP, "next:GOOD"));

        var _ = fleet.operator().drain(owner.name());
        runFor(400);

        assertThat(runsOn(owner)).isEmpty();
        nobodyWaitedForAFetch();
    }

    @Test
    void aRestartWaitsForAnImageThatWasSet() {
        openAlone(1, 1);
        fleet.registry().slow(seconds(SLOW), FOR_GOOD);
        setWithoutItsImage(SHOP);

        Command restart = fleet.operator().restartApp(SHOP);
        runFor(2 * SLOW);

        nobodyWaitedForAFetch();
        assertThat(restart.wasRefusedWith("but still will be"))
                .as("it waits for less than the fetch takes")
                .isTrue();
        assertThat(runsOn(owner()).getFirst().definition().image()).contains("next:GOOD");
    }

    @Test
    void andFallsBackAtOnceIfTheRegistryHangsOnIt() {
        BoxMachine owner = openAlone(1, 1);
        List<RunTenure> before = runsOn(owner);
        fleet.registry().slow(seconds(SLOW), FOR_GOOD);
        fleet.registry().goAway(FOR_GOOD);
        complete(set(SHOP, "next:GOOD"));

        var _ = fleet.operator().restartApp(SHOP);
        runFor(3 * SLOW);

        nobodyWaitedForAFetch();
        assertThat(runsOn(owner)).hasSize(1).doesNotContainAnyElementsOf(before);
    }

    @Test
    void anAppStaysAwakeUntilItsBoxHasTheImageThatWasSet() {
        BoxMachine owner = openWithQuietApp();
        fleet.registry().slow(seconds(SLOW), FOR_GOOD);
        setWithoutItsImage(QUIET);
        runUntil(() -> runsOn(owner).size() == 1);

        assertThat(secondsToWakeQuietApp()).isLessThan(2);
    }

    @Test
    void oneThatSleepsHasItFetchedAtOnce() {
        setImageOfSleepingApp();
        runFor(SLOW + 10);

        assertThat(secondsToWakeQuietApp()).isLessThan(2);
    }

    @Test
    void andAWakeMeanwhileDoesNotWaitForIt() {
        setImageOfSleepingApp();

        assertThat(secondsToWakeQuietApp()).isLessThan(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"next:GOOD", "next@sha256:0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef"})
    void norDoesOneDuringTheSetOrAfterIt(String image) {
        BoxMachine owner = openWithQuietApp();
        runFor(3600);
        fleet.registry().slow(seconds(3 * SLOW), FOR_GOOD);

        Command set = set(QUIET, image);
        runFor(10);
        assertThat(secondsToWakeQuietApp()).isLessThan(2);
        runFor(2 * SLOW);
        complete(set);

        assertThat(secondsToWakeQuietApp()).isLessThan(2);
        assertThat(runsOn(owner)).anyMatch(run -> run.definition().image().equals(Optional.of(image)));
    }

    @Test
    void anUpgradeInPlaceDoesNotWaitForThatFetch() {
        BoxMachine owner = openAlone(1, 1);
        fleet.registry().slow(seconds(SLOW), FOR_GOOD);
        Command set = set(SHOP, "next:GOOD");
        runFor(10);

        owner.agent().upgrade();

        assertThat(runUntil(() -> owner.agent().upgrades() > 0)).isLessThan(SLOW / 2);
        complete(set);
    }

    private void setImageOfSleepingApp() {
        BoxMachine owner = openWithQuietApp();
        runUntil(() -> runsOn(owner).size() == 1);
        fleet.registry().slow(seconds(SLOW), FOR_GOOD);
        complete(set(QUIET, "next:GOOD"));
    }

    /** Nobody visits it. */
    private BoxMachine openWithQuietApp() {
        BoxMachine owner = openAlone(1, 1);
        complete(fleet.operator().add(List.of(new Assignment(QUIET, null)), false));
        complete(fleet.operator()
                .change(new DefinitionCommand(
                        DefinitionCommand.Verb.DEPLOY, QUIET, Map.of("image", "late:GOOD", "idle-timeout", "5s"))));
        return owner;
    }

    private double secondsToWakeQuietApp() {
        long sentAt = fleet.world().now();
        Answer answer = await(send(QUIET, false));
        return answer instanceof Answer.Served ? secondsSince(sentAt) : Double.POSITIVE_INFINITY;
    }

    @Test
    void anAppThatFailsOnItsBoxWaitsForNoTaker() {
        BoxMachine owner = openAlone(1, 1);
        BoxMachine taker = join(() -> fleet.registry().slow(seconds(SLOW), FOR_GOOD));

        owner.agent().apps().failStarts(FOR_GOOD);

        assertThat(runUntilShopLeaves(owner)).isLessThan(SLOW / 4);
        assertThat(owner()).isEqualTo(taker);
    }

    private BoxMachine openAlone(int apps, int slots) {
        openWithImages(1, apps, slots, UNBALANCED);
        watchLog();
        return owner();
    }

    private BoxMachine join(Runnable registryFault) {
        registryFault.run();
        BoxMachine box = fleet.addBox(fleet.spec().pools().getLast().name(), 1);
        runUntil(() -> history.roster().named(box.name()) != null
                && history.roster().named(box.name()).state() == BoxState.SERVING);
        return box;
    }

    private void watchLog() {
        fleet.watch(new Observer() {
            @Override
            public void reported(Machine machine, Event event, String message) {
                log.add(message);
            }
        });
    }

    /** A fetch takes 2 s at least. */
    private void nobodyWaitedForAFetch() {
        runFor(10);
        assertThat(failures).isEmpty();
        assertThat(longestWait).isLessThan(2);
    }
}
