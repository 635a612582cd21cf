package lamplighter.apps;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.apps.AppRun.Exit;
import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.beat.VolumeUse;
import org.junit.jupiter.api.Test;

/** A living box gives up no write (rule 28). */
class LastSaveTest {
    private static final String SERVED = "200 from version 1";

    private final TestBox box = new TestBox();
    private final TestKeeper keeper = box.keepVolumes();
    private final TestApp shop = withVolume("shop");

    @Test
    void aHandoverIsCalledOffAndTheOtherAppsServeUntilTheLastSaveHasLanded() {
        TestApp other = box.app("other");
        other.definition = definition(1);
        wake(other);
        wake(shop);
        TestKeeper.Kept files = cannotSave();
        CompletableFuture<String> first = retire();
        box.pass(15);
        assertThat(first).isCompletedWithValue("called off");

        var quiet = new CompletableFuture<Boolean>();
        box.apps.awaitQuiet(box, true, quiet::complete);
        box.pass(100);
        wake(other);
        assertThat(other.answers).containsExactly(SERVED, SERVED);
        assertThat(quiet).isNotDone();
        assertThat(box.troubles()).singleElement().asString().contains("its volume has not been saved");

        keeper.isAway = false;
        wake(shop);
        assertThat(quiet).isCompletedWithValue(true);
        assertThat(box.awake()).containsExactly("other");
        CompletableFuture<String> second = retire();
        box.pass(1);
        assertThat(second).isCompletedWithValue("vacated");
        assertThat(files.saved()).isOne();
        assertThat(keeper.stillOpen()).isZero();
    }

    @Test
    void anAppWhoseMoveIsOffForGoodServesAndIsDeployedOnceItIsSaved() {
        wake(shop);
        cannotSave();
        var _ = retire();
        box.pass(15);
        var failure = new CompletableFuture<Optional<DeployFailure>>();
        box.apps.deploy(shop, definition(2, "volume", "/data"), failure::complete);
        box.pass(1);

        keeper.isAway = false;
        box.pass(2);
        wake(shop);

        assertThat(failure).isCompletedWithValue(Optional.empty());
        assertThat(shop.answers).endsWith("200 from version 2");
    }

    @Test
    void aSlowStopThatIsTheAppsOwnCallsNothingOff() {
        shop.stopTime = ofSeconds(30);
        wake(shop);
        CompletableFuture<String> outcome = retire();
        box.pass(31);

        assertThat(outcome).isCompletedWithValue("vacated");
    }

    @Test
    void anAppLeavesForAnotherSlotOnlyOnceItIsSaved() {
        wake(shop);
        TestKeeper.Kept files = cannotSave();
        var left = new CompletableFuture<Long>();

        box.apps.evict(shop, () -> left.complete(files.saved()));
        box.pass(100);
        keeper.isAway = false;
        box.pass(1);

        assertThat(left).isCompletedWithValue(1L);
    }

    @Test
    void aBoxThatMustStopMeanwhileEndsThatWaitAndItsOtherApps() {
        wake(shop);
        TestApp other = box.app("other");
        other.definition = definition(1);
        wake(other);
        cannotSave();
        box.apps.evict(shop, () -> {});
        box.pass(15);
        var stopped = new CompletableFuture<Void>();

        box.apps.killAll(() -> stopped.complete(null));
        box.pass(1);

        assertThat(stopped).isDone();
        assertThat(box.awake()).isEmpty();
    }

    @Test
    void aRunningAppWhoseSaveIsLateIsStillOneThatItsTakerMustPrepare() {
        wake(shop);
        cannotSave();
        var _ = shop.get("/", ofMillis(10));
        box.pass(15);

        assertThat(box.troubles()).singleElement().asString().contains("its volume has not been saved");
        assertThat(box.apps.awake()).hasSize(1);
    }

    @Test
    void aDeletionDoesNotWaitForASaveThatCannotLand() {
        wake(shop);
        cannotSave();
        var left = new CompletableFuture<Void>();

        shop.hasEnded = true;
        box.apps.evict(shop, () -> left.complete(null));
        box.pass(15);

        assertThat(left).isDone();
        assertThat(keeper.stillOpen()).isZero();
    }

    @Test
    void aJobThatEndsInALongOutageRunsOnce() {
        shop.definition = definition(1, "volume", "/data", "schedule", "* * * * *", "image", "deaf");
        box.apps.wakeFor(shop, new StoreTime(60_000), 0);
        box.pass(5);
        cannotSave();
        shop.run().exit(Exit.CLEAN);
        box.pass(100);
        keeper.isAway = false;
        box.pass(100);

        assertThat(box.runs).hasSize(1);
        assertThat(shop.job.status()).isEqualTo(JobResult.Status.SUCCEEDED);
    }

    @Test
    void changesThatNoReplyWaitsForAreReportedToo() {
        wake(shop);
        cannotSave();
        box.pass(20);
        assertThat(box.troubles()).isEmpty();
        box.pass(15);

        assertThat(box.troubles()).singleElement().asString().contains("its volume has not been saved");
    }

    @Test
    void aStopThatLosesItsWritesIsOverOnlyOnceABeatHasSaidSo() {
        box.apps.leaseExtended("first", box.clock.now().plus(ofSeconds(100)));
        wake(shop);
        TestKeeper.Kept files = cannotSave();
        var restarted = new CompletableFuture<Void>();
        box.apps.restart(shop, () -> restarted.complete(null));
        box.pass(1);

        files.end(Keeper.Cause.FAILED);
        for (int beat = 0; beat < 2; beat++) {
            box.pass(2);
            assertThat(restarted).isNotDone();
            assertThat(box.apps.usage().volumes().lost()).singleElement().returns("shop", VolumeUse.Loss::app);
            box.apps.leaseExtended("first", box.clock.now().plus(ofSeconds(100)));
        }
        box.pass(1);

        assertThat(restarted).isDone();
    }

    @Test
    void aDeployThatLosesTheLastRunsWritesFails() {
        wake(shop);
        TestKeeper.Kept files = cannotSave();
        var failure = new CompletableFuture<Optional<DeployFailure>>();
        box.apps.deploy(shop, definition(2, "volume", "/data"), failure::complete);
        box.pass(1);

        files.end(Keeper.Cause.FAILED);
        keeper.isAway = false;
        box.pass(5);

        assertThat(failure.getNow(Optional.empty())).get().asString().contains("last save is lost");
    }

    @Test
    void aKeepersDeathIsCalledALossOnlyIfSomethingWasUnsaved() {
        wake(shop);
        keeper.loaded.getLast().end(Keeper.Cause.FAILED);
        box.pass(1);
        wake(shop);
        assertThat(box.apps.usage().volumes().lost()).isEmpty();

        TestKeeper.Kept files = cannotSave();
        box.pass(2);
        files.end(Keeper.Cause.FAILED);
        box.pass(2);
        assertThat(box.apps.usage().volumes().lost()).hasSize(1);
    }

    @Test
    void aChangeJustBeforeTheKeepersDeathIsCalledALossToo() {
        wake(shop);

        aLossIsToldOnceTheKeeperDies(cannotSave());
    }

    @Test
    void soIsALazyOne() {
        wake(shop);
        keeper.loaded.getLast().writeLazily();

        aLossIsToldOnceTheKeeperDies(keeper.loaded.getLast());
    }

    @Test
    void andAStoreIntoAMapping() {
        wake(shop);
        keeper.loaded.getLast().store(1);

        aLossIsToldOnceTheKeeperDies(keeper.loaded.getLast());
    }

    private void aLossIsToldOnceTheKeeperDies(TestKeeper.Kept files) {
        files.end(Keeper.Cause.FAILED);
        box.pass(2);

        assertThat(box.apps.usage().volumes())
                .isNotNull()
                .extracting(told -> told.lost().size())
                .isEqualTo(1);
    }

    @Test
    void aVolumeAtItsLimitOfFilesIsNearlyFull() {
        keeper.files = 95_000;
        wake(shop);

        assertThat(box.apps.usage().volumes().examples()).containsExactly("shop");
    }

    private CompletableFuture<String> retire() {
        var outcome = new CompletableFuture<String>();
        box.open = false;
        box.apps.retire(box, () -> outcome.complete("vacated"), () -> {
            box.open = true;
            outcome.complete("called off");
        });
        return outcome;
    }

    private TestKeeper.Kept cannotSave() {
        keeper.isAway = true;
        keeper.loaded.getLast().write();
        return keeper.loaded.getLast();
    }

    private TestApp withVolume(String name) {
        TestApp app = box.app(name);
        app.definition = definition(1, "volume", "/data");
        return app;
    }

    private void wake(TestApp app) {
        var _ = app.get("/", ofMillis(10));
        box.pass(2);
    }
}
