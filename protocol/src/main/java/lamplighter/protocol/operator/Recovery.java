package lamplighter.protocol.operator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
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
 * <p>The fleet stays halted until the last write, so an interrupted recovery is safe, and is finished by another. One
 * that finds its halt or its bars undone stops at once, since what it has waited for then proves nothing.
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

    /** By box: the incarnation whose beat was barred. */
    private final SortedMap<String, String> barred = new TreeMap<>();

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
                .thenCompose(_ -> fence())
                .thenCompose(_ -> salvage.repair(session.rosters().roster().slots(), highestInRoster()))
                .thenCompose(this::restart);
    }

    /** A roster that is missing or corrupt admits nobody as it is. */
    private CompletableFuture<Void> halt() {
        return Futures.object(context, RosterHead.KEY).thenCompose(found -> {
            RosterHead head = headIn(found);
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
     * On a store that lets {@code If-Match} create a missing key, a member's beat can turn up after the first pass, so
     * there is a second. A third would find only stray writes: a box that had no beat at either pass has lapsed in
     * between, and must read the roster before it serves again. One that starts after the halt is never admitted.
     */
    private CompletableFuture<Void> fence() {
        return bar(_ -> true)
                .thenCompose(_ -> waitOutLeases())
                .thenCompose(_ -> bar(beat -> beat.admitted() > 0 && !(wasBarred(beat) && beat.verdict() != null)))
                .thenCompose(any -> any ? waitOutLeases() : Futures.done())
                .thenCompose(_ -> session.pace().each(barred.keySet(), "Sealing beats", progress, this::seal));
    }

    /** Completes with whether there was any such beat. */
    private CompletableFuture<Boolean> bar(Predicate<Beat> which) {
        var found = new TreeMap<String, String>();
        return Futures.list(context, Beat.PREFIX)
                .thenCompose(listing -> session.pace().each(listing.entries(), "Barring beats", progress, entry -> {
                    String box = entry.key().substring(Beat.PREFIX.length());
                    return new Beats(session)
                            .amend(
                                    box,
                                    stored -> stored.or(() -> standIn(box))
                                            .filter(beat -> !beat.isSealed() && which.test(beat))
                                            .map(beat -> {
                                                found.put(box, beat.incarnation());
                                                return beat.evicted(context.uniqueId(), CAUSE);
                                            }));
                }))
                .thenApply(_ -> {
                    barred.putAll(found);
                    return !found.isEmpty();
                });
    }

    private boolean wasBarred(Beat beat) {
        return beat.incarnation().equals(barred.get(beat.profile().box()));
    }

    private CompletableFuture<Void> waitOutLeases() {
        LocalTick began = context.now();
        return Futures.until(context, Duration.ofMillis(500), () -> {
            progress.update("Waiting out the leases", context.now().since(began).toSeconds(), WAIT.toSeconds());
            return haltedRoster().thenApply(_ -> context.elapsed(began, WAIT));
        });
    }

    private CompletableFuture<Void> seal(String box) {
        return new Beats(session)
                .amend(
                        box,
                        stored -> stored.filter(beat -> wasBarred(beat) && !beat.isSealed())
                                .map(beat -> {
                                    if (beat.verdict() == null) {
                                        throw undone("the beat of " + box + " is no longer barred");
                                    }
                                    return beat.sealed(context.uniqueId(), CAUSE, false);
                                }));
    }

    /** Reads the roster, and fails unless it is as {@link #halt} left it. Boxes may have joined any other, unfenced. */
    private CompletableFuture<Optional<GetResult.Found>> haltedRoster() {
        return Futures.object(context, RosterHead.KEY).thenApply(found -> {
            RosterHead head = headIn(found);
            if (head != null
                    && (halted == null
                            || !head.writes().contains(halted.writes().getLast()))) {
                throw undone("another roster was written meanwhile");
            } else if (head == null && halted != null) {
                throw undone("the roster was lost meanwhile");
            }
            return found;
        });
    }

    private static @Nullable RosterHead headIn(Optional<GetResult.Found> found) {
        return found.flatMap(object -> Json.decode(object.body(), RosterHead.class))
                .orElse(null);
    }

    private static OperatorException undone(String evidence) {
        return new OperatorException(
                OperatorException.Kind.CONFLICT,
                evidence + ": another recovery has finished, or the bucket has lost more data. If 'lamplighter status'"
                        + " does not show every hostname served, run 'lamplighter recover' again");
    }

    /** A corrupt beat is overwritten, since a delete might land late, on its successor. */
    private Optional<Beat> standIn(String box) {
        try {
            var profile = new Profile(box, "unknown", "", "", 1, "");
            return Optional.of(Beat.standIn(context.uniqueId(), profile, BoxState.SERVING, 1));
        } catch (IllegalArgumentException _) {
            return Optional.empty(); // No box can have that name.
        }
    }

    private long highestInRoster() {
        return halted == null ? 0 : halted.revision();
    }

    private CompletableFuture<Result> restart(Salvage.Repair repair) {
        return haltedRoster().thenCompose(found -> {
            RosterHead head = headIn(found);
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
        return new Result(floor, barred.size(), repair.hostnames(), losses);
    }
}
