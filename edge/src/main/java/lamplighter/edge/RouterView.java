package lamplighter.edge;

import lamplighter.edge.admin.Fleet;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.routing.Router;
import org.jspecify.annotations.Nullable;

/** The router, as the API sees it. */
record RouterView(Router router) implements Fleet {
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
        return router.hears(member);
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
