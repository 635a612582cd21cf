package lamplighter.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An app has an endless download open, and waits for the bucket every other second. The drain timeout is 10 s. */
class HeldUpDrainTest {
    private final TestBox box = new TestBox();
    private final TestBox.TestApp shop = box.app("shop");
    private final CompletableFuture<Void> done = new CompletableFuture<>();

    @BeforeEach
    void download() {
        shop.download = Duration.ofHours(1);
        shop.visit();
        box.pass(3);
    }

    @Test
    void aHostnameLeavesOnceTheAppHasHadItsTimeInAll() {
        box.apps.endRequests(shop, _ -> true, () -> done.complete(null));

        assertItTakesTenSecondsOfItsOwn();
    }

    @Test
    void soDoesTheApp() {
        box.apps.evict(shop, () -> done.complete(null));

        assertItTakesTenSecondsOfItsOwn();
    }

    private void assertItTakesTenSecondsOfItsOwn() {
        workFor(9);
        assertThat(shop.answers).isEmpty();
        assertThat(done).isNotDone();
        workFor(2);
        assertThat(done).isDone();
    }

    private void workFor(int seconds) {
        for (int i = 0; i < seconds; i++) {
            shop.stuck = true;
            box.pass(1);
            shop.stuck = false;
            box.pass(1);
        }
    }
}
