package lamplighter.protocol.routing;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogFollower;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.roster.DamageReport;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.witness.WitnessDisk;
import org.jspecify.annotations.Nullable;

/** What an edge keeps, so that it can restart without the bucket. */
public interface EdgeDisk extends WitnessDisk {
    /** @param recoveredUpTo as {@link CatalogFollower#recoveredUpTo} said of that catalog */
    record Kept(RosterHead head, Roster roster, Catalog catalog, long recoveredUpTo) {}

    /**
     * The {@link SeenVersions} of that cluster, under that floor of its roster.
     *
     * @param saves null from 0.7.0
     */
    record Replies(
            String cluster,
            long floor,
            SortedMap<Integer, BindingVersion> versions,
            @Nullable List<Saves> saves) {}

    /** It must not block, and may be late. */
    void keepReplies(Replies replies);

    /** What an earlier run kept. */
    Optional<Replies> replies();

    /** It must not block, and may be late. */
    void keep(Kept routes);

    /** Drops the routes, as above. Any proof of damage stays in their place, until routes are kept again. */
    void discard(@Nullable DamageReport proof);

    /** The proof that an earlier run left, if it is of this edge's bucket. */
    Optional<DamageReport> lastFound();

    /** Calls back only if it has any that came from this edge's bucket. */
    void recall(Consumer<Kept> routes);

    /** Where that roster stood. It is read once, as the edge starts. */
    Optional<RosterHead.Position> lastSeen();

    /** Of an edge that keeps nothing, and so must take a new name at each start. */
    record None(String name) implements EdgeDisk {
        @Override
        public void open(Consumer<Optional<byte[]>> opened) {
            opened.accept(Optional.empty());
        }

        @Override
        public void save(byte[] ledger, Runnable saved) {
            saved.run();
        }

        @Override
        public void keep(Kept routes) {}

        @Override
        public void discard(@Nullable DamageReport proof) {}

        @Override
        public Optional<DamageReport> lastFound() {
            return Optional.empty();
        }

        @Override
        public void keepReplies(Replies replies) {}

        @Override
        public Optional<Replies> replies() {
            return Optional.empty();
        }

        @Override
        public void recall(Consumer<Kept> routes) {}

        @Override
        public Optional<RosterHead.Position> lastSeen() {
            return Optional.empty();
        }
    }
}
