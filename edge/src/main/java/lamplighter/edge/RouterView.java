package lamplighter.edge;

import lamplighter.edge.admin.Fleet;
import lamplighter.edge.proxy.Routes;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.routing.Router;
import org.jspecify.annotations.Nullable;

/** The router, as the proxy and the API each see it. */
record RouterView(Router router) implements Routes, Fleet {
    @Override
    public Decision route(String hostname) {
        return router.route(hostname);
    }

    @Override
    public void await(String hostname, Decision decision, Runnable retry) {
        router.await(hostname, decision, retry);
    }

    @Override
    public Roster roster() {
        return router.roster();
    }

    @Override
    public @Nullable String trouble() {
        return router.trouble();
    }

    @Override
    public boolean hears(Member member) {
        return router.leaseLeft(member).isPositive();
    }

    @Override
    public Router.@Nullable Holder holder(int slot) {
        return router.holder(slot);
    }

    @Override
    public Decision peek(String hostname) {
        return router.peek(hostname);
    }

    @Override
    public @Nullable Row row(String hostname) {
        return router.catalog().lookup(hostname);
    }

    @Override
    public Iterable<Row> rows() {
        return router.catalog().rows();
    }
}
