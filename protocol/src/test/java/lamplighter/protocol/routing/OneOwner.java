package lamplighter.protocol.routing;

import java.time.Duration;
import lamplighter.protocol.Fleets;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.roster.Member;
import org.jspecify.annotations.Nullable;

/** Routes every hostname alike. */
final class OneOwner implements Routing {
    HeldRequests.Account account = new HeldRequests.Account(null, null);
    Decision decision = new Decision.Forward(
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
        return account;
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
