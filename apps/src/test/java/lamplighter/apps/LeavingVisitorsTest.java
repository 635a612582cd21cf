package lamplighter.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A hostname leaves an app that 300 visitors a second hang up on. */
class LeavingVisitorsTest {
    private final TestBox box = new TestBox();
    private final TestBox.TestApp shop = box.app("shop");
    private final CompletableFuture<Void> left = new CompletableFuture<>();
    private int visitors;

    @BeforeEach
    void wake() {
        shop.visitEvery(0.1);
        box.pass(2);
    }

    @Test
    void aNameThatNoneOfThemAskedForLeavesAtOnce() {
        hangUpFor(15, _ -> "busy.test");
        remove("quiet.test");
        hangUpFor(1, _ -> "busy.test");

        assertThat(left).isDone();
    }

    @Test
    void likewiseIfEachAsksForAnotherName() {
        hangUpFor(15, n -> n + ".busy.test");
        remove("quiet.test");
        hangUpFor(1, n -> n + ".busy.test");

        assertThat(left).isDone();
    }

    @Test
    void aNameThatOneAskedForWaitsForThatOneAlone() {
        hangUpFor(15, _ -> "busy.test");
        shop.hangUp("quiet.test");
        hangUpFor(8, _ -> "busy.test");
        remove("quiet.test");
        hangUpFor(1, _ -> "busy.test");
        assertThat(left).isNotDone();

        hangUpFor(3, _ -> "busy.test");

        assertThat(left).isDone();
    }

    @Test
    void andNotForAnotherNamesUnreadMessage() {
        shop.leaveAMessageUnread();
        hangUpFor(8, n -> n < 2 ? "quiet.test" : "busy.test");
        remove("quiet.test");
        box.pass(5);

        assertThat(left).isDone();
    }

    private void remove(String hostname) {
        box.apps.endRequests(shop, route -> route.hostname().equals(hostname), () -> left.complete(null));
    }

    private void hangUpFor(int seconds, IntFunction<String> hostnames) {
        for (int i = 0; i < seconds * 300; i++) {
            shop.hangUp(hostnames.apply(visitors++));
            box.pass(1.0 / 300);
        }
    }
}
