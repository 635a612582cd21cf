package lamplighter.protocol.operator.hosts;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.Context;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.Orders;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.Session;

/** The tombstones that one change has fenced, each with the last generation that may have served its hostname. */
final class Fences {
    private final Context context;
    private final Progress progress;
    private final Map<Row, Long> fenced = new HashMap<>();

    Fences(Context context, Progress progress) {
        this.context = context;
        this.progress = progress;
    }

    List<Row> lacking(List<Row> tombstones) {
        return tombstones.stream()
                .filter(row -> row.floor() != Row.NEVER_LIVE && !fenced.containsKey(row))
                .toList();
    }

    /**
     * No request that these fenced tombstones stand for was served above this generation. It is above each of their floors
     * even if none was served at all, so that {@link FirstRead} can tell a later grant from them. An arriving row is that grant.
     */
    long floor(List<Row> tombstones) {
        return tombstones.stream()
                .filter(row -> row.floor() != Row.NEVER_LIVE)
                .mapToLong(row -> Math.max(row.floor() + (row.isArriving() ? 0 : 1), requireNonNull(fenced.get(row))))
                .max()
                .orElse(0);
    }

    CompletableFuture<Void> fence(Collection<Row> tombstones) {
        var versions = new TreeMap<Integer, Long>();
        tombstones.forEach(row -> versions.merge(row.slot(), row.version(), Math::max));
        return versions.isEmpty()
                ? Futures.done()
                : Session.once(
                                context,
                                session -> session.roster()
                                        .thenCompose(_ -> new Orders(session, progress).fence(versions)))
                        .thenAccept(last ->
                                tombstones.forEach(row -> fenced.put(row, requireNonNull(last.get(row.slot())))));
    }
}
