package lamplighter.protocol.state.link;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ReadModifyWrite;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.link.EdgeDirectory.Listing;
import org.jspecify.annotations.Nullable;

/**
 * Gets an edge a place in the {@link EdgeDirectory}, but never that of another edge that is running.
 *
 * <p>An edge that stops stays listed, so places must be reused. Once half are taken, each running edge keeps a date
 * beside its name fresh, and a full directory gives away only a place whose date is stale. A smaller one costs no writes.
 * No date can be renewed in an outage of the bucket, so none ages in one.
 */
public final class EdgeRegistration {
    private static final int MOST_EDGES = 256;
    private static final int DATED_FROM = MOST_EDGES / 2;
    private static final Duration REDATE_AFTER = Duration.ofMinutes(2);
    private static final Duration STALE_AFTER = Duration.ofMinutes(5);

    /** A renewal that takes this long has met an outage. */
    private static final Duration HELD_UP = Duration.ofSeconds(3);

    /** Why an edge got no place, and what to do about it. */
    public static final String FULL =
            "the fleet has %d edges, which is the limit; stop one, and this edge takes its place within %d minutes"
                    .formatted(MOST_EDGES, STALE_AFTER.toMinutes() + 1);

    private final Context context;
    private EdgeProfile edge;

    /** The keys that had this edge's name before it was first listed. Any other under that name may be its successor's. */
    private final Set<String> predecessors = new HashSet<>();

    private boolean wasListed;
    private boolean full;

    public EdgeRegistration(Context context, EdgeProfile edge) {
        this.context = context;
        this.edge = edge;
    }

    /** For the next renewal. It has the same name and key. */
    public void restate(EdgeProfile changed) {
        edge = changed;
    }

    /**
     * Publishes the edge's key in place of its predecessors'. An edge keeps its place by calling this every
     * minute or so.
     *
     * @param listed learns whether it has a place
     */
    public void renew(Consumer<Boolean> listed) {
        LocalTick began = context.now();
        ReadModifyWrite.start(context, EdgeDirectory.KEY, found -> over(found, context.elapsed(began, HELD_UP)), _ -> {
            wasListed |= !full;
            listed.accept(!full);
        });
    }

    private Optional<Write> over(GetResult.@Nullable Found found, boolean wasHeldUp) {
        full = false;
        Listing stored = Listing.in(found);
        if (found == null) {
            return Optional.of(new Write(EdgeDirectory.KEY, null, encode(List.of(edge), Map.of(), stored)));
        }
        StoreTime now = found.now();
        Map<String, StoreTime> seen = wasHeldUp ? withoutOutage(stored.seen(), now) : stored.seen();
        var edges = new ArrayList<>(stored.edges());
        if (!edges.contains(edge)) {
            if (!wasListed) {
                edges.stream()
                        .filter(other -> other.name().equals(edge.name()))
                        .forEach(other -> predecessors.add(other.key()));
            }
            edges.removeIf(other -> predecessors.contains(other.key())
                    || (other.key().equals(edge.key()) && other.name().equals(edge.name())));
            full = edges.size() >= MOST_EDGES && !dropOneStale(edges, seen, now) && !dropOneNamesake(edges);
            if (full) {
                return Optional.empty();
            }
            edges.add(edge);
        } else if (edges.size() < DATED_FROM || isDatedWithin(REDATE_AFTER, edge, stored.seen(), now)) {
            return Optional.empty();
        }
        Map<String, StoreTime> dates = dates(edges, seen, now);
        return Optional.of(new Write(EdgeDirectory.KEY, found.tag(), encode(edges, dates, stored)));
    }

    /** Moves every date on by the time since the newest. That is next to nothing if only this edge was cut off from a busy directory. */
    private static Map<String, StoreTime> withoutOutage(Map<String, StoreTime> seen, StoreTime now) {
        long outage = seen.values().stream()
                .mapToLong(date -> now.since(date).toMillis())
                .filter(age -> age >= 0)
                .min()
                .orElse(0);
        var moved = new TreeMap<>(seen);
        moved.replaceAll((_, date) -> new StoreTime(date.epochMillis() + outage));
        return moved;
    }

    private static boolean dropOneStale(List<EdgeProfile> edges, Map<String, StoreTime> seen, StoreTime now) {
        return edges.stream()
                .filter(other -> !isDatedWithin(STALE_AFTER, other, seen, now))
                .findFirst()
                .map(edges::remove)
                .orElse(false);
    }

    /** Of two keys under one name, the later was put back by an edge that had been replaced. */
    private static boolean dropOneNamesake(List<EdgeProfile> edges) {
        var names = new HashSet<String>();
        return edges.stream()
                .filter(other -> !names.add(other.name()))
                .findFirst()
                .map(edges::remove)
                .orElse(false);
    }

    /** Edges with no date are taken to be running, since they have had no cause to write one. */
    private Map<String, StoreTime> dates(List<EdgeProfile> edges, Map<String, StoreTime> seen, StoreTime now) {
        var dates = new TreeMap<String, StoreTime>();
        if (edges.size() >= DATED_FROM) {
            for (EdgeProfile other : edges) {
                dates.put(other.name(), other.equals(edge) ? now : seen.getOrDefault(other.name(), now));
            }
        }
        return dates;
    }

    /** A date from the future is as bad as an old one: the store's clock has stepped back. */
    private static boolean isDatedWithin(Duration age, EdgeProfile edge, Map<String, StoreTime> seen, StoreTime now) {
        StoreTime date = seen.get(edge.name());
        return date != null && now.since(date).abs().compareTo(age) < 0;
    }

    private byte[] encode(List<EdgeProfile> edges, Map<String, StoreTime> dates, Listing stored) {
        return Json.encode(
                new Listing(context.uniqueId(), edges, dates, stored.reports(), stored.damage(), stored.answers()));
    }
}
