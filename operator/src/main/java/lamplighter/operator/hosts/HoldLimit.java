package lamplighter.operator.hosts;

import java.util.List;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Roster;

/** Edges hold a hostname's requests while it passes between two apps. A change that would outlast that hold is refused whole. */
final class HoldLimit {
    /** Each of two commits writes them all, and each edge reads them all. */
    private static final int MOST_HOSTNAMES = 100_000;

    private static final int LEAST_SLOTS = 256;

    private HoldLimit() {}

    /** @param served the rows by which the hostnames to be held are being served, one for each hostname */
    static void check(Roster roster, List<HostRow> served) {
        // At about six requests each, so many slots are fenced within a few seconds.
        int mostSlots = Math.max(LEAST_SLOTS, roster.settings().budget() / 3);
        long slots = served.stream().mapToInt(HostRow::slot).distinct().count();
        boolean isServing = roster.members().stream().anyMatch(member -> member.state() != BoxState.DRAINING);
        if (isServing && (slots > mostSlots || served.size() > MOST_HOSTNAMES)) {
            throw OperatorException.conflict(
                    ("this would hold %d hostnames that %d slots are serving, and their requests would fail before it was"
                                    + " done; nothing was changed. Split it into parts of at most %d such hostnames")
                            .formatted(served.size(), slots, slots > mostSlots ? mostSlots : MOST_HOSTNAMES));
        }
    }
}
