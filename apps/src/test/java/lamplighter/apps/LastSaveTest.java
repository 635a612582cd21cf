package lamplighter.apps;

import static java.time.Duration.ofMillis;
import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import lamplighter.apps.AppRun.Exit;
import lamplighter.apps.TestBox.TestApp;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.JobResult;
import org.junit.jupiter.api.Test;

/** A living box gives up no write (rule 28). */
class LastSaveTest {
    private final TestBox box = new TestBox();
    private final TestKeeper keeper = box.keepVolumes();
    private final TestApp shop = withVolume("shop");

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
