package lamplighter.apps;

import static java.time.Duration.ofMillis;
import static lamplighter.apps.TestBox.definition;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import lamplighter.apps.TestBox.TestApp;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replies and commits wait for what an app has stored into a mapping. */
class MappedStoresGateTest {
    private static final String SERVED = "200 from version 1";

    private final TestBox box = new TestBox();
    private final TestKeeper keeper = box.keepVolumes();
    private final TestApp shop = box.app("shop");
    private TestKeeper.Kept files;

    @BeforeEach
    void wake() {
        shop.definition = definition(1, "volume", "/data");
        shop.visit();
        box.pass(2);
        files = keeper.loaded.getLast();
    }

    @Test
    void theyLeaveOnlyOnceTheStoresAreSaved() {
        keeper.isAway = true;
        files.store(1);
        CompletableFuture<String> reply = shop.get("/", ofMillis(10));
        shop.run().tenure.commit(new byte[] {1}, _ -> {});
        box.pass(1);
        assertThat(reply).isNotDone();
        assertThat(shop.commits).isEmpty();

        keeper.isAway = false;
        box.pass(1);
        assertThat(reply).isCompletedWithValue(SERVED);
        assertThat(shop.commits).hasSize(1);
    }

    @Test
    void aMappingWithNoStoreCostsNoRequest() {
        files.store(0);
        CompletableFuture<String> reply = shop.get("/", ofMillis(10));
        box.pass(1);

        assertThat(reply).isCompletedWithValue(SERVED);
        assertThat(keeper.requests).doesNotContain("save");
    }

    @Test
    void aReplyFailsIfTheMountEndsBeforeTheWriteBack() {
        keeper.takesWriteBacks = false;
        files.store(1);
        CompletableFuture<String> reply = shop.get("/", ofMillis(10));
        box.pass(1);

        files.unmount();
        box.pass(1);

        assertThat(reply).isCompletedWithValue("unsaved");
    }
}
