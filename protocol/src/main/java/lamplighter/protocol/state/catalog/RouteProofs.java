package lamplighter.protocol.state.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.cluster.Hashes;

/**
 * Carries the checksums under which a version of the catalog was stored on to the box that gets a route (rule 12). A wrong bit in an
 * edge's memory then spoils the route's proof, so a box that finds it right need not read the catalog (rule 26).
 *
 * <p>A digest in each row would not do: a wrong bit can also hide a row, and so bring back the older one beneath it.
 */
public final class RouteProofs {
    /** Taken as the head was loaded, and sharing no memory with it. */
    private final long versionDigest;

    private final Map<Long, Long> loggedDigests = new HashMap<>();

    RouteProofs(CatalogHead head) {
        versionDigest = Hashes.mix(head.version());
        for (Row row : head.log()) {
            if (row instanceof AppRow app) {
                loggedDigests.merge(Hashes.of(app.name()), digestOf(app), Long::sum);
            }
        }
    }

    /** Whether the route's version of the catalog had its app in its slot. */
    public static boolean proves(Route route) {
        return route.proof() == proof(route.app().id(), route.slot(), Hashes.mix(route.catalog()));
    }

    /** Whether the apps' rows among these are still those that the head's log had for the name. */
    boolean isAsLogged(String name, List<Row> rows) {
        long sum = 0;
        for (Row row : rows) {
            sum += row instanceof AppRow app ? digestOf(app) : 0;
        }
        return sum == loggedDigests.getOrDefault(Hashes.of(name), 0L);
    }

    /**
     * An app that is leaving gets none, since its fence has this very version. A row that is {@code defined} does get one, since its app
     * may still have neither a definition nor a state.
     */
    int of(AppRow intact) {
        boolean stays = intact.status() == AppRow.Status.LIVE || intact.status() == AppRow.Status.MOVED;
        return stays ? proof(intact.id(), intact.slot(), versionDigest) : Route.NO_PROOF;
    }

    private static int proof(AppId app, int slot, long versionDigest) {
        return (int) Hashes.mix(digestOf(app, slot) + versionDigest) | 1;
    }

    private static long digestOf(AppRow app) {
        return Hashes.mix(
                digestOf(app.id(), app.slot()) + Hashes.of(app.status().name()));
    }

    private static long digestOf(AppId app, int slot) {
        return Hashes.mix(Hashes.of(app.text()) + slot);
    }
}
