package lamplighter.apps;

import static java.time.Duration.ofSeconds;
import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import lamplighter.apps.AppRun.Exit;
import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.agent.slots.NextRun;
import lamplighter.protocol.agent.slots.Want;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a box makes of an app's definition, and of changes to it. */
class DefinedAppsTest {
    private static final Optional<DeployFailure> EXITED = Optional.of(DeployFailure.ofVersion("it exited"));

    private final TestBox box = new TestBox();
    private final TestApp shop = box.app("shop");
    private final List<Optional<DeployFailure>> deploys = new ArrayList<>();

    @Test
    void aVersionThatLacksItsDigestStartsOnlyOnceThatIsStoredAndIsNotLookedUpAgain() {
        shop.definition = definition(1, "image", "broken").pinnedTo(null);
        shop.visitEvery(1);
        box.pass(10);
        assertThat(box.runs).isEmpty();

        shop.unstoredPins.forEach(Runnable::run);
        box.pass(30);

        assertThat(box.runs)
                .hasSizeGreaterThan(2)
                .allMatch(run -> "fetched".equals(run.tenure.definition().digest()));
        assertThat(box.fetched).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"image, broken, it exited", "memory, 512GiB, it needs"})
    void aVersionThatFailsItsFirstStartFailsNoVisitorAndBlamesNoBox(String key, String value, String cause) {
        box.mebibytes = 4096;
        shop.definition = definition(2, key, value);
        shop.fallback = definition(1, "memory", "256MiB");

        shop.visitEvery(0.5);
        box.pass(20);

        assertThat(shop.answers).containsOnly("200 from version 1").hasSizeGreaterThan(35);
        assertThat(shop.versionsFailed).singleElement().asString().startsWith("2: " + cause);
        assertThat(shop.complaints).allMatch("no room"::equals);
        assertThat(box.troubles()).isEmpty();
    }

    @Test
    void butIsNotBlamedWhileItsFallbackFailsToo() {
        shop.definition = definition(2, "image", "broken");
        shop.fallback = definition(1, "image", "broken");

        shop.visitEvery(0.5);
        box.pass(20);

        assertThat(box.runs)
                .extracting(run -> run.tenure.definition().version())
                .startsWith(2L, 1L, 2L, 1L);
        assertThat(shop.versionsFailed).isEmpty();
        assertThat(shop.complaints).isNotEmpty().allMatch("it exited; nor did its fallback start: it exited"::equals);
    }

    @Test
    void norIfItsImageCannotBeFetchedThoughItsFallbackServesUntilTheNextStart() {
        shop.definition = definition(2, "image", "missing");
        shop.fallback = definition(1);

        shop.visitEvery(0.5);
        box.pass(20);
        assertThat(box.fetched).hasSize(1);
        box.apps.restart(shop, () -> {});
        box.pass(20);

        assertThat(shop.answers).containsOnly("200 from version 1").hasSizeGreaterThan(75);
        assertThat(box.fetched).hasSize(2);
        assertThat(shop.versionsFailed).isEmpty();
    }

    @Test
    void aJobThatFailsIsNotDoneByAnOlderBuild() {
        shop.definition = definition(2, "image", "broken", "schedule", "* * * * *");
        shop.fallback = definition(1, "schedule", "* * * * *");

        box.apps.wakeFor(shop, new StoreTime(0), 1);
        box.pass(20);

        assertThat(box.runs)
                .isNotEmpty()
                .allMatch(run -> run.tenure.definition().version() == 2);
    }

    @Test
    void aJobThatIsDoneHasServedAndPassesItsDeploy() {
        shop.startSleep = 5;
        box.apps.deploy(shop, definition(1, "schedule", "* * * * *"), deploys::add);
        box.pass(1);

        shop.run().exit(Exit.CLEAN);
        box.pass(10);

        assertThat(deploys).containsExactly(Optional.empty());
        assertThat(shop.versionsServed).containsExactly(1L);
        assertThat(box.runs).hasSize(1);
    }

    @Test
    void aDeployFetchesWhileTheOldVersionServesAndFailsNoRequest() {
        serveVersionOne();

        box.apps.deploy(shop, definition(2, "image", "new"), deploys::add);
        box.pass(1.9);
        assertThat(box.fetched).containsExactly("image of shop");
        assertThat(box.runs).hasSize(1);
        box.pass(5);

        assertThat(deploys).containsExactly(Optional.empty());
        assertThat(shop.answers)
                .containsOnly("200 from version 1", "200 from version 2")
                .isSorted();
        assertThat(shop.versionsServed).containsExactly(1L, 2L);
    }

    @Test
    void theDeployedVersionRunsEvenBeforeTheBucketHasIt() {
        serveVersionOne();
        box.apps.deploy(shop, definition(2), deploys::add);
        box.pass(5);

        box.apps.restart(shop, () -> {});
        box.pass(5);

        assertThat(shop.versionsServed).containsExactly(1L, 2L, 2L);
    }

    @Test
    void afterABrokenDeployTheOldVersionServesThoseWhoWaitedAndNobodyIsBlamed() {
        serveVersionOne();

        box.apps.deploy(shop, definition(2, "image", "broken"), deploys::add);
        box.apps.deploy(shop, definition(3, "image", "broken"), deploys::add);
        box.pass(20);

        assertThat(deploys).containsExactly(EXITED, EXITED);
        assertThat(shop.answers).containsOnly("200 from version 1").hasSizeGreaterThan(240);
        assertThat(shop.complaints).isEmpty();
        assertThat(box.troubles()).isEmpty();
    }

    @Test
    void aDeployThatCannotBeFetchedOrMayNotRunHereRestartsNothing() {
        serveVersionOne();

        box.apps.deploy(shop, definition(2, "image", "missing"), deploys::add);
        box.apps.deploy(shop, definition(3, "require.gpu", "yes"), deploys::add);
        box.pass(10);

        assertThat(deploys)
                .containsExactly(
                        Optional.of(DeployFailure.ofBox("missing")),
                        Optional.of(DeployFailure.ofBox("it requires the label gpu=yes, which box box-1 lacks")));
        assertThat(box.runs).hasSize(1);
    }

    @Test
    void aSleepingAppIsWokenToTryItsDeploy() {
        box.apps.deploy(shop, definition(1, "image", "broken"), deploys::add);
        box.pass(10);
        assertThat(box.awake()).isEmpty();
        box.apps.deploy(shop, definition(2), deploys::add);
        box.pass(1);

        assertThat(deploys).containsExactly(EXITED, Optional.empty());
    }

    @Test
    void aTrialThatTheBoxCouldNotStartSaysNothingAgainstItsVersion() {
        shop.startSleep = 5;
        box.apps.deploy(shop, definition(1), deploys::add);
        box.pass(1);

        shop.run().exit(AppRun.Exit.UNAVAILABLE);
        box.pass(1);

        assertThat(deploys).containsExactly(Optional.of(DeployFailure.ofBox("it exited")));
    }

    @Test
    void aVersionThatCannotFitFailsNoVisitorOfTheOneThatDoes() {
        box.mebibytes = 4096;
        shop.definition = definition(1, "memory", "256MiB");

        box.apps.deploy(shop, definition(2, "memory", "512GiB"), deploys::add);
        box.pass(1);
        shop.visitEvery(0.5);
        box.pass(15);

        assertThat(deploys)
                .singleElement()
                .matches(failure -> failure.orElseThrow().cause().contains("it needs"));
        assertThat(shop.answers).containsOnly("200 from version 1").hasSizeGreaterThan(25);
    }

    @Test
    void whatAVersionTookBeforeItWasKilledIsNotAskedForTheOneBefore() {
        box.mebibytes = 1024;
        box.app("neighbour").size = 500;
        box.app("neighbour").definition = definition(1, "always-on", "on");
        box.app("neighbour").visitEvery(0.01);
        shop.definition = definition(1);
        shop.visit();
        box.pass(5);
        shop.status = 503;
        box.apps.deploy(shop, definition(2, "ready-path", "/never"), deploys::add);
        box.pass(1);
        shop.size = 520;
        box.pass(2);

        shop.run().exit(AppRun.Exit.INTERRUPTED);
        shop.size = 10;
        box.pass(15);
        shop.status = 200;
        shop.visit();
        box.pass(15);

        assertThat(deploys).singleElement().matches(Optional::isPresent);
        assertThat(shop.answers).containsExactly("200 from version 1", "200 from version 1");
    }

    @Test
    void aWakeThatComesDuringAFailedTrialIsStillOwed() {
        shop.definition = definition(1, "schedule", "0 * * * *");
        box.apps.deploy(shop, definition(2, "image", "broken"), deploys::add);
        box.pass(2.5);
        assertThat(box.awake()).containsExactly("shop");

        box.apps.wakeFor(shop, new StoreTime(0), 1);
        box.pass(5);

        assertThat(deploys).containsExactly(EXITED);
        assertThat(shop.versionsServed).containsExactly(1L);
    }

    @Test
    void aJobThatHasExitedWithSuccessIsNotStartedAgain() {
        shop.definition = definition(1, "schedule", "0 * * * *");
        shop.startSleep = 5;
        box.apps.wakeFor(shop, new StoreTime(0), 1);
        box.pass(1);

        shop.run().exit(AppRun.Exit.CLEAN);
        box.pass(60);

        assertThat(box.runs).hasSize(1);
    }

    @Test
    void aLongJobThatSucceedsIsNeitherMovedNorReported() {
        startLongJob();

        shop.run().exit(Exit.CLEAN);
        box.pass(5);

        assertThat(shop.complaints).isEmpty();
        assertThat(box.troubles()).isEmpty();
    }

    @Test
    void itsVisitorIsRefusedAndDoesNotMoveItEither() {
        startLongJob();
        shop.visit();

        shop.run().exit(Exit.CLEAN);
        box.pass(5);

        assertThat(shop.answers).containsExactly("app-failed");
        assertThat(shop.complaints).isEmpty();
        assertThat(box.runs).hasSize(1);
    }

    private void startLongJob() {
        shop.definition = definition(1, "schedule", "0 * * * *");
        shop.startSleep = 100;
        box.apps.wakeFor(shop, new StoreTime(0), 1);
        box.pass(12);
    }

    @Test
    void anAppIsNotFailingWhileItsOwnStopTimeoutRuns() {
        shop.definition = definition(1, "stop-timeout", "1m", "idle-timeout", "1s");
        shop.stopTime = Duration.ofHours(1);
        shop.visit();

        box.pass(55);
        assertThat(box.troubles()).isEmpty();
        box.pass(300);
        assertThat(box.troubles()).singleElement().asString().startsWith("its last run has not stopped");
    }

    @Test
    void anAppThatMayNoLongerRunHereIsStoppedAndRefusedByName() {
        serveVersionOne();
        var awakeWhenDone = new ArrayList<List<String>>();

        box.apps.redefine(
                shop, new NextRun(definition(2, "pools", "north,west"), null), () -> awakeWhenDone.add(box.awake()));
        box.pass(10);

        assertThat(awakeWhenDone).containsExactly(List.of());
        assertThat(box.runs).hasSize(1);
        assertThat(shop.answers).last().isEqualTo("wrong-box");
        assertThat(box.troubles()).containsExactly("it may run only in pool north or west, and box box-1 is in east");
    }

    @Test
    void soIsOneWhoseNewVersionHasAlreadyFailed() {
        serveVersionOne();
        var awakeWhenDone = new ArrayList<List<String>>();
        var fallenBack =
                new NextRun(definition(1, "pools", "north"), definition(2, "pools", "north", "env.KEY", "bad"));

        box.apps.redefine(shop, fallenBack, () -> awakeWhenDone.add(box.awake()));
        box.pass(10);

        assertThat(awakeWhenDone).containsExactly(List.of());
    }

    @Test
    void eachAppSleepsAfterItsOwnIdleTimeoutUnlessItIsAtWork() {
        for (String name : List.of("idle", "asking", "committing")) {
            box.app(name).definition = definition(1, "idle-timeout", "10s");
            box.apps.wake(box.app(name), Want.VISITOR, 0);
        }
        shop.visit();
        box.pass(8);
        box.app("asking").run().tenure.keepAwake(ofSeconds(30));
        box.app("committing").run().tenure.commit(new byte[1], _ -> {});

        box.pass(6);
        assertThat(box.awake()).containsExactlyInAnyOrder("shop", "asking", "committing");
        box.pass(10);
        assertThat(box.awake()).containsExactlyInAnyOrder("shop", "asking");
        box.pass(20);
        assertThat(box.awake()).containsExactly("shop");
    }

    @Test
    void anAppThatIsAlwaysOnIsStartedAgainUntilItsSlotLeaves() {
        shop.definition = definition(1, "always-on", "on");
        box.apps.wake(shop, Want.ALWAYS_ON, 0);
        box.pass(500);
        shop.run().exit(AppRun.Exit.CLEAN);
        box.pass(500);
        shop.run().exit(AppRun.Exit.OTHER);
        box.pass(2);
        assertThat(box.awake()).containsExactly("shop");
        assertThat(shop.complaints).isEmpty();

        box.apps.killAll(() -> {});
        box.pass(100);
        assertThat(box.runs).hasSize(3);
        assertThat(box.awake()).isEmpty();
    }

    @Test
    void nothingStartsOnceTheLeaseIsOverThoughNobodyHasSaidSo() {
        shop.definition = definition(1, "always-on", "on");
        box.apps.leaseExtended("i", LocalTick.LONG_AGO);

        box.apps.wake(shop, Want.ALWAYS_ON, 0);
        box.pass(5);

        assertThat(box.runs).isEmpty();
    }

    @Test
    void itsRoomIsNeverReportedAsFree() {
        shop.definition = definition(1, "always-on", "on");
        box.apps.wake(shop, Want.ALWAYS_ON, 0);

        box.pass(500);

        assertThat(box.apps.usage().slots()).singleElement().matches(slot -> !slot.isIdle());
    }

    @Test
    void andEverMoreSlowlyIfItKeepsExiting() {
        shop.definition = definition(1, "always-on", "on");
        box.apps.wake(shop, Want.ALWAYS_ON, 0);
        for (int tenth = 0; tenth < 1200; tenth++) {
            box.pass(0.1);
            shop.run().exit(AppRun.Exit.CLEAN);
        }

        assertThat(box.runs).hasSizeBetween(6, 10);
    }

    @Test
    void noVisitorGoesInUntilTheReadyPathAnswers() {
        shop.definition = definition(1, "ready-path", "/ready");
        shop.status = 503;
        shop.visit();
        box.pass(10);
        assertThat(shop.answers).isEmpty();

        shop.status = 200;
        box.pass(1);
        assertThat(shop.answers).containsExactly("200 from version 1");
    }

    @Test
    void aFailedStartDoesNotQuoteTheReadyPath() {
        shop.definition = definition(1, "ready-path", "/ready?token=hunter2");
        shop.status = 404;
        for (int visit = 0; visit < 3; visit++) {
            shop.visit();
            box.pass(120);
        }

        assertThat(shop.complaints.toString()).contains("answered 404").doesNotContain("hunter2");
    }

    @Test
    void aRunThatFailsItsReadyPathGetsNoVisitorsAndIsRestartedIfThatLasts() {
        shop.definition = definition(1, "ready-path", "/ready");
        shop.visit();
        box.pass(1);
        shop.status = 500;
        box.pass(7);
        shop.visit();
        box.pass(2);
        shop.status = 200;
        box.pass(1);
        assertThat(box.runs).hasSize(1);

        shop.status = 500;
        box.pass(7);
        shop.visit();
        box.pass(11);
        shop.status = 200;
        box.pass(1);
        assertThat(box.runs).hasSize(2);
        assertThat(shop.answers).hasSize(3).containsOnly("200 from version 1");
    }

    @Test
    void aRunThatAnswersOnly502IsTakenForHungAndOneThatAnswers503IsNot() {
        shop.visitEvery(1);
        box.app("closed").visitEvery(1);
        box.pass(2);
        shop.status = 502;
        box.app("closed").status = 503;

        box.pass(70);

        assertThat(box.started()).containsExactly("shop", "closed", "shop");
    }

    private void serveVersionOne() {
        shop.definition = definition(1);
        shop.startCpu = 0.5;
        shop.visitEvery(0.1);
        box.pass(5);
    }
}
