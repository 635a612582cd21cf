package lamplighter.protocol.operator.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.Context;
import lamplighter.protocol.Json;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.bucket.GetResult;
import lamplighter.protocol.bucket.Write;
import lamplighter.protocol.calls.ConditionalWrite;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.cluster.Cluster;
import lamplighter.protocol.operator.OperatorException;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.RosterChoices;
import lamplighter.protocol.operator.Session;
import lamplighter.protocol.operator.fleet.FormatUpgrade;
import lamplighter.protocol.roster.Change;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/**
 * Makes a restored or damaged bucket safe again (rule 3).
 *
 * <ol>
 *   <li>Halt the roster, so that nobody more is admitted ({@link Halt}).
 *   <li>Bar every beat, wait out the longest lease, and seal them ({@link BeatFence}).
 *   <li>Rebuild the catalog from what is readable, and replace the slots that are not ({@link Salvage}).
 *   <li>Write a roster with no members, whose floor is the store's clock in milliseconds. No slot changes hands a
 *       thousand times a second, so that is above every generation issued, even those that the bucket has forgotten.
 * </ol>
 *
 * <p>The fleet stays halted until the last write, so an interrupted recovery is safe, and is finished by another. One
 * that finds its halt or its bars undone stops at once, since what it has waited for then proves nothing.
 */
public final class Recovery {
    /**
     * @param floor every generation from now on exceeds it
     * @param losses what could not be saved, and what to do about it
     */
    public record Result(long floor, int boxesFenced, long hostnames, List<String> losses) {}

    private final Session session;
    private final Context context;
    private final Progress progress;
    private final Halt halt;
    private final BeatFence fence;
    private final List<String> losses = new ArrayList<>();
    private String cluster = "";
    private boolean hasOldFormat;
    private RosterChoices choices = RosterChoices.of(Roster.EMPTY);

    private Recovery(Session session, Progress progress) {
        this.session = session;
        this.context = session.context();
        this.progress = progress;
        halt = new Halt(context);
        fence = new BeatFence(session, progress, halt);
    }

    public static CompletableFuture<Result> run(Context context, Progress progress) {
        return run(context, false, progress);
    }

    /** @param noneCutOff the operator's word that no box is riding out an outage, cut off with all its witnesses */
    public static CompletableFuture<Result> run(Context context, boolean noneCutOff, Progress progress) {
        return Session.once(context, session -> {
            var recovery = new Recovery(session, progress);
            return (noneCutOff ? Futures.done() : recovery.refuseIfBoxesMayRide()).thenCompose(_ -> recovery.run());
        });
    }

    /** Waiting out the lease fences no box that rides. It is asked before the halt, so that a refusal changes nothing. */
    private CompletableFuture<Void> refuseIfBoxesMayRide() {
        return session.refreshRoster()
                .thenCompose(_ -> session.choicesCopy().read())
                .thenAccept(copy -> {
                    Roster roster = session.rosters().roster();
                    if (roster.settings().rideOut()
                            || !roster.unconfirmed().isEmpty()
                            || copy.filter(choices -> choices.settings().rideOut())
                                    .isPresent()) {
                        throw new OperatorException(
                                OperatorException.Kind.CONFLICT,
                                "with ride-out=on, a box that is cut off with all its witnesses serves on through a recovery;"
                                        + " make sure that every site is off or reaches the bucket, and add --none-cut-off");
                    }
                });
    }

    private CompletableFuture<Result> run() {
        var salvage = new Salvage(session, progress);
        return Futures.object(context, Cluster.KEY)
                .thenCompose(found -> {
                    Optional<Cluster> stored = found.flatMap(object -> Json.decode(object.body(), Cluster.class));
                    stored.map(Cluster::objection).ifPresent(objection -> {
                        throw new OperatorException(OperatorException.Kind.UNUSABLE, objection);
                    });
                    return halt.impose()
                            .thenCompose(_ -> restoreCluster(
                                    stored, found.map(GetResult.Found::tag).orElse(null)));
                })
                .thenCompose(_ -> session.refreshRoster())
                .thenCompose(_ -> findChoices())
                .thenCompose(_ -> fence.run())
                .thenCompose(_ -> salvage.repair(session.rosters().roster().slots(), highestInRoster()))
                .thenCompose(this::restart);
    }

    private CompletableFuture<?> restoreCluster(Optional<Cluster> stored, @Nullable ETag tag) {
        RosterHead halted = halt.written();
        cluster = stored.map(Cluster::id).orElse(halted != null ? halted.cluster() : context.uniqueId());
        hasOldFormat = stored.filter(known -> known.format() < Cluster.FORMAT).isPresent();
        return stored.isPresent()
                ? Futures.done()
                : FormatUpgrade.fitting(session)
                        .thenCompose(format -> Futures.write(
                                context, new Write(Cluster.KEY, tag, Json.encode(new Cluster(format, cluster)))));
    }

    private CompletableFuture<Void> findChoices() {
        return session.choicesCopy().read().thenAccept(copy -> {
            choices = RosterChoices.of(session.rosters().roster());
            if (copy.isPresent() && copy.get().epoch() > choices.epoch()) {
                choices = copy.get();
            } else if (session.rosters().head() == null) {
                losses.add("the roster was lost, and no copy of its settings was found: they are at their defaults,"
                        + " and no box is drained");
            }
        });
    }

    private long highestInRoster() {
        RosterHead halted = halt.written();
        return Math.max(choices.epoch(), halted == null ? 0 : halted.revision());
    }

    private CompletableFuture<Result> restart(Salvage.Repair repair) {
        return halt.confirm().thenCompose(found -> {
            RosterHead head = Halt.headIn(found);
            long floor = Math.max(repair.floor(), head == null ? 0 : head.revision());
            var fresh = RosterHead.fresh(
                    cluster,
                    context.uniqueId(),
                    repair.now(),
                    Change.restarting(floor, choices.settings(), repair.slots(), choices.drained()));
            var write =
                    new Write(RosterHead.KEY, found.map(GetResult.Found::tag).orElse(null), Json.encode(fresh));
            return Futures.write(context, write)
                    .thenCompose(outcome ->
                            hasLanded(outcome, floor) ? completedFuture(result(repair, floor)) : restart(repair));
        });
    }

    private static boolean hasLanded(ConditionalWrite.Outcome outcome, long floor) {
        return !(outcome instanceof ConditionalWrite.Lost lost)
                || Optional.ofNullable(lost.current())
                        .flatMap(current -> Json.decode(current.body(), RosterHead.class))
                        .filter(head -> head.floor() == floor)
                        .isPresent();
    }

    private Result result(Salvage.Repair repair, long floor) {
        losses.addAll(repair.losses());
        if (hasOldFormat && repair.fromCopy()) {
            losses.add("the catalog came from its spare copy, which older releases do not keep up:"
                    + " repeat the latest changes to hostnames that were made with one");
        }
        return new Result(floor, fence.boxes(), repair.hostnames(), losses);
    }
}
