package lamplighter.s3;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.util.concurrent.Promise;
import org.junit.jupiter.api.Test;

class CopiesTest {
    private final EmbeddedChannel time = new EmbeddedChannel();
    private boolean isStoreSlow;
    private final Copies copies = new Copies(time.eventLoop(), () -> isStoreSlow);

    @Test
    void aCopyToADistantStoreHasTimeToConnectThoughAnotherFollows() {
        Promise<Reply> second = secondOfThree(250);

        pass(600);
        assertThat(second.isDone()).isFalse();
        pass(1000);
        assertThat(second.cause()).hasMessageContaining("sent again");
    }

    @Test
    void oneToANearStoreEndsAtOnce() {
        assertThat(secondOfThree(20).cause()).hasMessageContaining("sent again");
    }

    @Test
    void oneToAStoreThatIsSlowWithHandshakesKeepsItsConnection() {
        isStoreSlow = true;
        assertThat(secondOfThree(20).isDone()).isFalse();
    }

    private Promise<Reply> secondOfThree(int roundTripMillis) {
        time.freezeTime();
        Promise<Reply> answered = sendAndPass(roundTripMillis);
        var _ = answered.trySuccess(new Reply(200, EmptyHttpHeaders.INSTANCE, new byte[0]));
        var _ = sendAndPass(500);
        Promise<Reply> second = sendAndPass(500);
        var _ = sendAndPass(0);
        return second;
    }

    private Promise<Reply> sendAndPass(int millis) {
        Promise<Reply> reply = time.eventLoop().newPromise();
        copies.add("PUT beats/a", reply);
        pass(millis);
        return reply;
    }

    private void pass(int millis) {
        time.advanceTimeBy(millis, MILLISECONDS);
        time.runPendingTasks();
    }
}
