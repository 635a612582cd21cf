package lamplighter.protocol.state.roster;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.ReplaceableRead;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Cluster;
import org.jspecify.annotations.Nullable;

/** Fetches and decodes the objects that make up the roster, one call at a time. It judges nothing that it has read. */
final class RosterReader {
    /** The answer to a read of the head. */
    sealed interface Reading {}

    /** @param began when the read began */
    record Read(RosterHead head, GetResult.Found stored, LocalTick began) implements Reading {}

    record Unchanged(StoreTime now, LocalTick began) implements Reading {}

    record Damaged(String reason, StoreTime now) implements Reading {}

    /** The bucket holds no cluster that this release can join. The objection says what to do. */
    record NoCluster(String objection) implements Reading {}

    private final Context context;
    private final Supplier<Roster> known;
    private boolean formatChecked;
    private boolean skipsCluster;
    private StoreTime home = new StoreTime(0);
    private @Nullable Cluster cluster;
    private Scheduler.Timer call = Scheduler.Timer.NONE;

    RosterReader(Context context, Supplier<Roster> known) {
        this.context = context;
        this.known = known;
    }

    /** The store's stamp on the cluster object, as it was read before the head. */
    StoreTime home() {
        return home;
    }

    void skipCluster() {
        skipsCluster = true;
    }

    /** Raising the format stamps the cluster object anew, and the roster is told of both in one later write. */
    boolean isHome(StoreTime stamp, int rosterFormat) {
        return skipsCluster
                || stamp.equals(home)
                || (cluster != null && cluster.format() > rosterFormat && stamp.equals(cluster.raisedFrom()));
    }

    /** The next read begins with the cluster object again. */
    void forgetCluster() {
        formatChecked = false;
    }

    void cancel() {
        call.cancel();
    }

    /** Takes the place of any read under way. */
    void head(@Nullable ETag tag, Consumer<Reading> reply) {
        call.cancel();
        if (!formatChecked && !skipsCluster) {
            call = RetriedReads.object(context, Cluster.KEY, found -> {
                String objection = objectionTo(found);
                formatChecked = objection == null;
                if (objection == null) {
                    home = requireNonNull(found).modified();
                    cluster = Json.decode(found, Cluster.class).orElseThrow();
                    head(tag, reply);
                } else {
                    reply.accept(new NoCluster(objection));
                }
            });
            return;
        }
        LocalTick began = context.now();
        call = get(
                RosterHead.KEY,
                tag,
                result -> reply.accept(
                        switch (result) {
                            case GetResult.Found found ->
                                context.decoder()
                                        .decode(found.body(), RosterHead.class)
                                        .<Reading>map(head -> new Read(head, found, began))
                                        .orElseGet(() -> undecodable(found));
                            case GetResult.Unchanged(StoreTime now) -> new Unchanged(now, began);
                            case GetResult.Missing(StoreTime now) -> new Damaged("the roster is missing", now);
                            case Failure failure ->
                                throw new IllegalStateException("a read was not retried: " + failure);
                        }));
    }

    /**
     * A snapshot is deleted once the head has moved on, so its absence is damage only if the head still names it.
     *
     * @param movedOn runs if it is gone and the head no longer names it
     */
    void snapshot(RosterHead.Snapshot snapshot, Consumer<Roster> read, Consumer<String> damaged, Runnable movedOn) {
        Predicate<byte[]> namesIt = body -> context.decoder()
                .decode(body, RosterHead.class)
                .filter(head -> snapshot.equals(head.snapshot()))
                .isPresent();
        call = new ReplaceableRead(context, RosterHead.KEY, namesIt, result -> {
                    Optional<Roster> base = result instanceof GetResult.Found stored
                            ? context.decoder().decode(stored.body(), Roster.class)
                            : Optional.empty();
                    if (base.isPresent() && base.get().epoch() == snapshot.epoch()) {
                        context.report(Event.SNAPSHOT_READ, "read the roster's snapshot of epoch " + snapshot.epoch());
                        read.accept(base.get());
                        return;
                    }
                    head(null, again -> {
                        if (again instanceof Read now
                                && snapshot.equals(now.head().snapshot())) {
                            damaged.accept("the roster's snapshot " + snapshot.key() + " is missing or corrupt");
                        } else {
                            movedOn.run();
                        }
                    });
                })
                .start(reply -> get(snapshot.key(), null, reply));
    }

    private static Reading undecodable(GetResult.Found found) {
        return Json.formatOf(found.body())
                .filter(format -> format > Format.NEWEST)
                .<Reading>map(format -> new NoCluster(Cluster.tooNew("the roster", format)))
                .orElse(new Damaged("the roster is corrupt", found.now()));
    }

    private Scheduler.Timer get(String key, @Nullable ETag tag, Consumer<GetResult> reply) {
        Roster roster = known.get();
        // Before the first roster, nothing says how many others are asking.
        return roster.members().isEmpty()
                ? RetriedReads.get(context, key, tag, reply)
                : RetriedReads.insisting(context, key, tag, roster.timings().insistence(), reply);
    }

    private static @Nullable String objectionTo(GetResult.@Nullable Found found) {
        if (found == null) {
            return "the bucket holds no cluster: run 'lamplighter init', or 'lamplighter recover' if it once did";
        }
        Optional<Cluster> cluster = Json.decode(found.body(), Cluster.class);
        return cluster.isEmpty()
                ? "the object 'cluster' is corrupt; run 'lamplighter recover'"
                : cluster.get().objection();
    }
}
