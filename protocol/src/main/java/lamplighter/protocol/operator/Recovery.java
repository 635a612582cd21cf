package lamplighter.protocol.operator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.Context;
import lamplighter.protocol.Json;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.bucket.GetResult;
import lamplighter.protocol.bucket.Write;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.calls.Pursuit;
import lamplighter.protocol.cluster.BoxState;
import lamplighter.protocol.cluster.Cluster;
import lamplighter.protocol.cluster.Profile;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.roster.Change;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.roster.RosterHead;
import lamplighter.protocol.time.LocalTick;
import org.jspecify.annotations.Nullable;

/**
 * Makes a restored or damaged bucket safe again (rule 3).
 *
 * <ol>
 *   <li>Halt the roster, so that nobody more is admitted.
 *   <li>Bar every beat, wait out the longest lease, and seal them. The bucket may have forgotten boxes that still run,
 *       and the leases that they stated, so the wait does not depend on what it holds.
 *   <li>Rebuild the catalog from what is readable, and replace the slots that are not.
 *   <li>Write a roster with no members, whose floor is the store's clock in milliseconds. No slot changes hands a
 *       thousand times a second, so that is above every generation issued, even those that the bucket has forgotten.
 * </ol>
 *
 * <p>The fleet stays halted until the last write, so an interrupted recovery is safe, and is finished by another.
 */
public final class Recovery {
    /** A step forward in the store's clock shortens no wait, since this one is elapsed time. */
    private static final Duration WAIT = Timings.LONGEST_LEASE.plusSeconds(2);

    private static final String CAUSE = "an operator ran 'lamplighter recover'";

    /**
     * @param floor every generation from now on exceeds it
     * @param losses what could not be saved, and what to do about it
     */
    public record Result(long floor, int boxesFenced, long hostnames, List<String> losses) {}

    private final Session session;
    private final Context context;
    private final Progress progress;
    private final SortedSet<String> fenced = new TreeSet<>();
    private final List<String> losses = new ArrayList<>();
    private @Nullable RosterHead halted;
    private String cluster = "";

    private Recovery(Session session, Progress progress) {
        this.session = session;
        this.context = session.context();
        this.progress = progress;
    }

    public static CompletableFuture<Result> run(Context context, Progress progress) {
        return Session.once(context, session -> new Recovery(session, progress).run());
    }

    private CompletableFuture<Result> run() {
        var salvage = new Salvage(session, progress);
        return Futures.object(context, Cluster.KEY)
                .thenCompose(found -> {
                    Optional<Cluster> stored = found.flatMap(object -> Json.decode(object.body(), Cluster.class));
                    stored.map(Cluster::objection).ifPresent(objection -> {
                        throw new OperatorException(OperatorException.Kind.UNUSABLE, objection);
                    });
                    return halt().thenCompose(_ -> restoreCluster(
                            stored, found.map(GetResult.Found::tag).orElse(null)));
                })
                .thenCompose(_ -> session.refreshRoster())
                .thenCompose(_ -> fence(true))
                .thenCompose(_ -> salvage.repair(session.rosters().roster().slots(), highestInRoster()))
                .thenCompose(this::restart);
    }

    /** A roster that is missing or corrupt admits nobody as it is. */
    private CompletableFuture<Void> halt() {
        return Futures.object(context, RosterHead.KEY).thenCompose(found -> {
            RosterHead head = found.flatMap(object -> Json.decode(object.body(), RosterHead.class))
                    .orElse(null);
            if (head == null) {
                halted = null;
                return Futures.done();
            }
            halted = head.with(
                    Change.halting(CAUSE + ", which has not finished"),
                    context.uniqueId(),
                    found.get().now());
            return Futures.write(context, new Write(RosterHead.KEY, found.get().tag(), Json.encode(halted)))
                    .thenCompose(outcome -> outcome instanceof Pursuit.Landed ? Futures.done() : halt());
        });
    }

    private CompletableFuture<?> restoreCluster(Optional<Cluster> stored, @Nullable ETag tag) {
        cluster = stored.map(Cluster::id).orElse(halted != null ? halted.cluster() : context.uniqueId());
        return stored.isPresent()
                ? Futures.done()
                : Futures.write(
                        context, new Write(Cluster.KEY, tag, Json.encode(new Cluster(Cluster.FORMAT, cluster))));
    }

    /**
     * An incarnation that starts after the halt is never admitted, so later passes look only for admitted ones. They
     * turn up on a store that lets {@code If-Match} create a missing key.
     */
    private CompletableFuture<Void> fence(boolean first) {
        var barred = new TreeSet<String>();
        var beats = new Beats(session);
        return Futures.list(context, Beat.PREFIX)
                .thenCompose(listing -> session.paced(listing.entries(), "Barring beats", progress, entry -> {
                    String box = entry.key().substring(Beat.PREFIX.length());
                    return beats.amend(
                            box,
                            stored -> stored.or(() -> standIn(box))
                                    .filter(beat -> !beat.isSealed() && (first || beat.admitted() > 0))
                                    .map(beat -> {
                                        barred.add(box);
                                        return beat.evicted(context.uniqueId(), CAUSE);
                                    }));
                }))
                .thenCompose(_ -> !first && barred.isEmpty()
                        ? Futures.done()
                        : waitOutLeases().thenCompose(_ -> seal(barred)).thenCompose(_ -> fence(false)));
    }

    private CompletableFuture<Void> waitOutLeases() {
        LocalTick began = context.now();
        return Futures.until(context, Duration.ofMillis(500), () -> {
            progress.update("Waiting out the leases", context.now().since(began).toSeconds(), WAIT.toSeconds());
            return completedFuture(context.elapsed(began, WAIT));
        });
    }

    private CompletableFuture<Void> seal(SortedSet<String> barred) {
        fenced.addAll(barred);
        return session.paced(
                barred,
                "Sealing beats",
                progress,
                box -> new Beats(session)
                        .amend(
                                box,
                                stored -> stored.filter(beat -> beat.state() == BoxState.EVICTED
                                                && beat.cause().equals(CAUSE))
                                        .map(beat -> beat.sealed(context.uniqueId(), CAUSE, false))));
    }

    /** A corrupt beat is overwritten, since a delete might land late, on its successor. */
    private Optional<Beat> standIn(String box) {
        try {
            var profile = new Profile(box, "unknown", "", "", 1, "");
            long lease = Timings.LONGEST_LEASE.toMillis();
            return Optional.of(new Beat(
                    context.uniqueId(),
                    0,
                    profile,
                    BoxState.SERVING,
                    lease,
                    1,
                    List.of(),
                    0,
                    0,
                    Beat.Load.NONE,
                    null,
                    null));
        } catch (IllegalArgumentException _) {
            return Optional.empty(); // No box can have that name.
        }
    }

    private long highestInRoster() {
        return halted == null ? 0 : halted.revision();
    }

    private CompletableFuture<Result> restart(Salvage.Repair repair) {
        return Futures.object(context, RosterHead.KEY).thenCompose(found -> {
            RosterHead head = found.flatMap(object -> Json.decode(object.body(), RosterHead.class))
                    .orElse(null);
            if (head != null && (halted == null || head.floor() != halted.floor())) {
                // Boxes may have joined that roster, and they have not been fenced.
                throw new OperatorException(
                        OperatorException.Kind.CONFLICT,
                        "another roster was written meanwhile, most likely by another recovery; see 'lamplighter status'");
            }
            Roster old = session.rosters().roster();
            long floor = Math.max(repair.floor(), head == null ? 0 : head.revision());
            var fresh = RosterHead.fresh(
                    cluster,
                    context.uniqueId(),
                    repair.now(),
                    Change.restarting(floor, old.settings(), repair.slots(), old.drained()));
            var write =
                    new Write(RosterHead.KEY, found.map(GetResult.Found::tag).orElse(null), Json.encode(fresh));
            return Futures.write(context, write)
                    .thenCompose(outcome ->
                            hasLanded(outcome, floor) ? completedFuture(result(repair, floor)) : restart(repair));
        });
    }

    private static boolean hasLanded(Pursuit.Outcome outcome, long floor) {
        return !(outcome instanceof Pursuit.Lost lost)
                || Optional.ofNullable(lost.current())
                        .flatMap(current -> Json.decode(current.body(), RosterHead.class))
                        .filter(head -> head.floor() == floor)
                        .isPresent();
    }

    private Result result(Salvage.Repair repair, long floor) {
        if (session.rosters().head() == null) {
            losses.add("the roster was lost: settings are back at their defaults, and no box is drained");
        }
        losses.addAll(repair.losses());
        return new Result(floor, fenced.size(), repair.hostnames(), losses);
    }
}
