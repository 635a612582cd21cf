package lamplighter.protocol.routing;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.link.Refusal;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A request whose box keeps it for 20 s, and then gives it back, each time. */
class RoutedRequestTest {
    private static final Duration HOLD = ofSeconds(25);
    private static final Duration REPLY = ofMinutes(1);
    private static final Duration AT_THE_BOX = ofSeconds(20);

    private final TestWorld world = new TestWorld(1);
    private final Scheduler clock = world.machine("edge");

    @Test
    void aWaitForTheBucketCountsAgainstItsHold() {
        var request = new GivenBack(Refusal.BUCKET_AWAY);
        request.route();

        world.runFor(HOLD.plus(AT_THE_BOX));

        assertThat(request.refusal).isEqualTo(Refusal.BUCKET_AWAY);
    }

    @Test
    void waitsForItsAppsStartDoNotButOnlyForOneReplyTimeoutInAll() {
        var request = new GivenBack(Refusal.LEASE_LAPSED);
        request.route();

        world.runFor(REPLY.plus(HOLD));
        assertThat(request.refusal).isNull();

        world.runFor(AT_THE_BOX);
        assertThat(request.refusal).isEqualTo(Refusal.LEASE_LAPSED);
    }

    private final class GivenBack extends RoutedRequest {
        private final Refusal reason;

        @Nullable
        Refusal refusal;

        GivenBack(Refusal reason) {
            super("shop.example", new OneOwner(), new HeldRequests(100, HOLD));
            this.reason = reason;
        }

        @Override
        protected Scheduler scheduler() {
            return clock;
        }

        @Override
        protected Duration replyTimeout() {
            return REPLY;
        }

        @Override
        protected void forward(Decision.Forward route) {
            clock.after(AT_THE_BOX, () -> refusedByBox(reason));
        }

        @Override
        protected boolean chargeConnection(String box, String app) {
            return true;
        }

        @Override
        protected void refuse(Refusal why) {
            refusal = why;
        }

        @Override
        protected void fail() {
            throw new AssertionError("no app has seen it");
        }
    }
}
