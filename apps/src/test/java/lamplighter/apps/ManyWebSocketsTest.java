package lamplighter.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A hostname leaves with 1,500 WebSockets, each of which is in doubt as it ends. */
class ManyWebSocketsTest {
    private final TestBox box = new TestBox();
    private final TestBox.TestApp shop = box.app("shop");
    private final CompletableFuture<Void> left = new CompletableFuture<>();

    @BeforeEach
    void closeThemAll() {
        shop.replies = AppRequest.ReplyKind.WEBSOCKET;
        shop.download = Duration.ofHours(1);
        shop.visit();
        box.pass(1);
        for (int i = 1; i < 1500; i++) {
            shop.visit();
        }
        box.pass(2);
        shop.unread = 1;
        box.apps.endRequests(shop, _ -> true, () -> left.complete(null));
        box.pass(1.5);
        assertThat(shop.answers).hasSize(1500).containsOnly("gone away");
    }

    @Test
    void itLeavesAsSoonAsTheyAreKnownToBeRead() {
        shop.unread = 0;
        box.pass(1);

        assertThat(left).isDone();
    }

    @Test
    void andNoSooner() {
        box.pass(20);
        assertThat(left).isNotDone();

        shop.unread = 0;
        box.pass(1);

        assertThat(left).isDone();
    }
}
