package lamplighter.edge.admin;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.routing.Router.Holder;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.catalog.SlotCounts;
import lamplighter.protocol.state.link.FailingApps;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/** The router's view, for any thread. Looking sends no hint. */
public interface Fleet {
    Roster roster();

    /** Why nothing can be routed, or null. */
    @Nullable
    String trouble();

    /** Whether the member's word is current at this edge. */
    boolean hears(Member member);

    default String releaseOf(Member member) {
        return member.profile().version();
    }

    FailingApps failingOn(Member member);

    /** Where requests for the slot go now, or null if it is dark. */
    @Nullable
    Holder holder(int slot);

    /** What would become of a request for the normalised hostname, by the catalog as it was last read. */
    Decision peek(String hostname);

    /** The same, but it says to await a read of the catalog while one that begins after this call is needed. */
    Supplier<Decision> lookUp(String hostname);

    /** Turns true once {@link #mapping} knows of every change that was confirmed before this call. */
    BooleanSupplier readsCatalog();

    /** What the normalised hostname goes by: its own row, or a wildcard's. */
    @Nullable
    Mapping mapping(String hostname);

    SlotCounts counts();

    /** That of the catalog from which {@link #rows} are. */
    long catalogVersion();

    /** Every granted hostname. A million take some tenths of a second. */
    Iterable<HostRow> rows();

    /** The apps that have lately moved to another slot. */
    List<AppRow> arrived();
}
