package lamplighter.operator.apps;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/** A slot's binding, and a roster that was read after it, and therefore knows a live owner (rule 8). */
record Placed(Binding binding, Roster roster) {
    static CompletableFuture<Placed> read(Session session, int slot) {
        return session.slots()
                .read(slot)
                .thenCompose(stored -> session.roster().thenApply(roster -> new Placed(stored.binding(), roster)));
    }

    /** The app of that name, once any move of it that was under way is over. */
    static CompletableFuture<AppRow> app(Session session, HostChanges changes, String name) {
        return session.catalog(List.of(Range.ofName(name))).thenCompose(catalog -> {
            AppRow app = catalog.app(name);
            if (app == null || app.isDeleting()) {
                throw OperatorException.notFound(
                        "there is no app " + name + "; 'lamplighter hosts show' names a hostname's app");
            }
            // Even a move that is over may have been interrupted between the catalog's head and its spare copy.
            return app.move() == null
                    ? completedFuture(app)
                    : changes.settle(List.of(app))
                            .thenCompose(_ -> app.isUnsettled() ? app(session, changes, name) : completedFuture(app));
        });
    }

    /** Whether a box that the slot's class allows owns it, or there is no such box. */
    boolean suitsItsClass() {
        Constraint constraint = roster.classOf(binding.slot()).constraint();
        Member owner = owner();
        return (owner != null && owner.profile().meets(constraint) && !hasRider()) || !roster.hasBoxFor(constraint);
    }

    boolean hasRider() {
        return binding.rider(roster).isPresent();
    }

    /** Null if the slot is released, or its owner has left the roster. */
    @Nullable
    Member owner() {
        Owner owner = binding.holder(roster);
        return owner == null ? null : roster.member(owner.number());
    }

    @Nullable
    String box() {
        Member owner = owner();
        return owner == null ? null : owner.box();
    }
}
