package lamplighter.protocol.routing;

import lamplighter.protocol.state.roster.Member;

/** For an edge that carries no requests. */
public class NoProxy implements ControlPlane.Upstreams {
    @Override
    public void recall(Member box) {}

    @Override
    public void closeIdle(Member box) {}

    @Override
    public void abandon(Member box) {}
}
