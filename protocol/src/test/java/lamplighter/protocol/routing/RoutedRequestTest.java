package lamplighter.protocol.routing;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lamplighter.protocol.Fleets;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.roster.Member;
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

    private static final class OneOwner implements Routing {
        private final Decision decision = new Decision.Forward(
                new Route("shop.example", new AppRef(new AppId("a".repeat(32)), "shop"), 0, 1, 1, 1),
                Fleets.member(1, 1, 1));

        @Override
        public long nextRead() {
            return 1;
        }

        @Override
        public Decision route(String hostname, long read) {
            return decision;
        }

        @Override
        public void catalogIsStale() {}

        @Override
        public void await(String hostname, Decision current, Runnable retry) {}

        @Override
        public Settings settings() {
            return Settings.DEFAULT;
        }

        @Override
        public HeldRequests.Account account(String hostname, Refusal reason) {
            return new HeldRequests.Account(null, null);
        }

        @Override
        public void replied(Member box) {}

        @Override
        public void answered(Decision.Forward route, @Nullable BindingVersion version, LocalTick sent, LocalTick now) {}

        @Override
        public Duration silenceOf(Member box) {
            return Duration.ZERO;
        }

        @Override
        public void dialFailed(String incarnation) {}
    }
}
