package lamplighter.operator.recovery;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.ColdStart;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterChoices;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.RosterHistory;
import lamplighter.protocol.state.roster.Testimony;

/**
 * Makes a restored or damaged bucket safe again (rule 3).
 *
 * <ol>
 *   <li>Unless a backup is to replace them, have owners write back what only they have ({@link OwnersCopies}).
 *   <li>Halt the roster, so that nobody more is admitted ({@link Halt}).
 *   <li>Bar every beat, wait out the longest lease, and seal them ({@link BeatFence}).
 *   <li>Write every binding and the catalog afresh ({@link Rebuild}), from what is left ({@link Salvage}) or from a backup.
 *   <li>Write a roster with no members, whose floor is the store's clock in milliseconds. No slot changes hands a
 *       thousand times a second, so that is above every generation issued, even those that the bucket has forgotten.
 *       In case that clock has stepped back, it is also above every number that the bucket or a running box still knows.
 * </ol>
 *
 * <p>The fleet stays halted until that write, so an interrupted recovery is safe, and is finished by another. One
 * that finds its halt or its bars undone stops at once, since what it has waited for then proves nothing.
 */
public final class Recovery {
    /**
     * @param floor every generation from now on exceeds it
     * @param losses what could not be saved, and what to do about it
     * @param lostApps the names of the {@link LostApps}
     */
    public record Result(long floor, int boxesFenced, long hostnames, List<String> losses, List<String> lostApps) {}

    private static final int MOST_ATTEMPTS = 5;

    private final Session session;
    private final Context context;
    private final Progress progress;
    private final long above;
    private final Halt halt;
    private final BeatFence fence;
    private final LossReport losses;
    private final Optional<Replacement> replacement;
    private String cluster = "";
    private int format = Format.OLDEST;
    private boolean isRehearsal;
    private StoreTime home = new StoreTime(0);
    private RosterChoices choices = RosterChoices.of(Roster.EMPTY);

    private Recovery(Session session, Optional<Replacement> replacement, long above, Progress progress) {
        this.above = above;
        this.replacement = replacement;
        this.session = session;
        this.context = session.context();
        this.progress = progress;
        halt = new Halt(context.sentBy(session.sender()), replacement.isPresent());
        fence = new BeatFence(session, progress, halt);
        losses = new LossReport(context);
    }

    public static CompletableFuture<Result> run(Context context, RiderPolicy policy, Progress progress) {
        return run(context, policy, 0, progress);
    }

    /** @param above a generation that the operator knows of, and that the bucket and its clock may have forgotten */
    public static CompletableFuture<Result> run(Context context, RiderPolicy policy, long above, Progress progress) {
        return Session.once(context, session -> new Recovery(session, Optional.empty(), above, progress).run(policy));
    }

    public static CompletableFuture<Result> replacing(
            Context context, Replacement replacement, RiderPolicy policy, Progress progress) {
        return Session.once(
                context, session -> new Recovery(session, Optional.of(replacement), 0, progress).run(policy));
    }

    /** Whether one has halted this roster, and has yet to restart the fleet. */
    public static boolean isUnderWay(RosterHead head) {
        return Halt.isOn(head);
    }

    /** Call it once the operator has been told of the result. Until then, later recoveries repeat its losses. */
    public static CompletableFuture<Void> reported(Context context, Result result) {
        return result.losses().isEmpty()
                ? Futures.done()
                : Session.once(context, session -> LossReport.forget(session.context()));
    }

    /** Riders are first looked for before the halt, so that most refusals change nothing. None leaves a cluster in an empty bucket. */
    private CompletableFuture<Result> run(RiderPolicy policy) {
        var riders = new RiderCheck(session, replacement, policy);
        boolean noneCutOff = policy.longestRide().isZero();
        return readCluster()
                .thenCompose(_ -> replacement.isPresent() ? Futures.done() : OwnersCopies.writeBack(context, progress))
                .thenCompose(_ -> noneCutOff ? Futures.done() : riders.readSigns())
                .thenCompose(_ -> halt.impose())
                .thenCompose(_ -> fence.barAndWait())
                .thenCompose(_ -> noneCutOff ? Futures.done() : riders.weighEvidence(halt.written()))
                .thenCompose(
                        _ -> replacement.map(backup -> backup.confirm(context)).orElse(Futures.done()))
                .thenCompose(_ -> findOrWriteCluster())
                // Without the cluster object, the roster could not be read until now.
                .thenCompose(_ -> noneCutOff ? session.refreshRoster() : riders.readSigns())
                .thenCompose(_ -> fence.waitOutRides(riders.longestRide()))
                .thenCompose(_ -> fence.seal())
                .thenCompose(_ -> findChoices())
                .thenCompose(_ -> halt.claim(roster(0, 0), session.rosters().storeNow()))
                .thenCompose(_ -> rebuild(0, MOST_ATTEMPTS))
                .thenCompose(rebuilt -> losses.all().thenCompose(lost -> restart(rebuilt, lost)));
    }

    /** Fails if the bucket has a newer format. */
    private CompletableFuture<Optional<GetResult.Found>> readCluster() {
        return Futures.object(context, Cluster.KEY).thenApply(found -> {
            found.flatMap(Recovery::clusterIn).map(Cluster::objection).ifPresent(objection -> {
                throw new OperatorException(OperatorException.Kind.UNUSABLE, objection);
            });
            return found;
        });
    }

    private static Optional<Cluster> clusterIn(GetResult.Found found) {
        return Json.decode(found.body(), Cluster.class);
    }

    /** The format never falls: it is the newest that the cluster object, the roster or the backup has. With neither of the first two, it is this release's. */
    private CompletableFuture<Void> findOrWriteCluster() {
        return readCluster().thenCompose(found -> {
            Optional<Cluster> stored = found.flatMap(Recovery::clusterIn);
            RosterHead halted = halt.written();
            int needed = Math.max(
                    halted != null
                            ? halted.format()
                            : stored.map(Cluster::format).orElse(Format.NEWEST),
                    replacement.map(Replacement::format).orElse(Format.OLDEST));
            if (stored.isPresent() && stored.get().format() >= needed) {
                cluster = stored.get().id();
                format = stored.get().format();
                isRehearsal = stored.get().rehearsal();
                if (!isRehearsal && replacement.filter(Replacement::isRehearsal).isPresent()) {
                    throw Halt.undone("a cluster that is no rehearsal has been made here meanwhile");
                }
                home = found.orElseThrow().modified();
                return Futures.done();
            }
            Cluster fresh = stored.isPresent()
                    ? stored.get().raised(needed, found.orElseThrow().modified())
                    : new Cluster(needed, halted != null ? halted.cluster() : context.uniqueId())
                            .withRehearsal(
                                    replacement.filter(Replacement::isRehearsal).isPresent());
            return Futures.write(context, Write.over(found.orElse(null), Cluster.KEY, Json.encode(fresh)))
                    .thenCompose(_ -> findOrWriteCluster());
        });
    }

    private CompletableFuture<Void> findChoices() {
        return session.choicesCopy().read().thenCompose(copy -> {
            choices = RosterChoices.of(session.rosters().roster());
            RosterHead head = session.rosters().head();
            // Halts, ours too, and unwitting wardens have raised the epoch of a restored roster, and chosen nothing.
            if (copy.isPresent()
                    && copy.get().epoch() > (head == null ? choices.epoch() : RosterHistory.lastChoice(head))) {
                choices = copy.get();
            } else if (head == null && replacement.isEmpty()) {
                return losses.add(List.of(
                        "the roster was lost, and no copy of its settings was found: they are at their defaults,"
                                + " and no box is drained; see 'lamplighter cluster show'"));
            }
            return Futures.done();
        });
    }

    private RosterChoices chosen() {
        RosterChoices next = replacement
                .map(backup -> backup.choices().replacing(choices))
                .orElse(choices)
                .withRehearsal(isRehearsal || choices.settings().rehearsal());
        return replacement
                .flatMap(Replacement::source)
                .filter(source -> format >= Format.V5 && !source.equals(cluster))
                .map(next::withAncestor)
                .orElse(next);
    }

    private CompletableFuture<Rebuild> rebuild(long earlierAttempt, int attemptsLeft) {
        var rebuild = new Rebuild(
                session, halt, progress, losses, new Timings(chosen().settings(), fence.boxes()), earlierAttempt);
        return rebuild.survey()
                .thenCompose(_ -> Futures.object(context, Testimony.KEY))
                .thenCompose(testimony -> {
                    LongStream.of(
                                    above,
                                    choices.epoch(),
                                    requireNonNull(halt.written()).revision(),
                                    session.rosters().roster().generations(),
                                    Testimony.in(testimony.orElse(null)).generations())
                            .forEach(rebuild::stayAbove);
                    return halt.confirm();
                })
                .thenCompose(_ -> replacement.isPresent()
                        ? replacement.get().load(rebuild)
                        : new Salvage(session, progress, rebuild).run())
                .thenApply(_ -> rebuild)
                .exceptionallyCompose(failure -> {
                    if (!(Futures.cause(failure) instanceof Rebuild.Overtaken overtaken)) {
                        return CompletableFuture.failedFuture(failure);
                    } else if (attemptsLeft == 1) {
                        throw Halt.undone(overtaken.getMessage() + " keeps changing");
                    }
                    return rebuild(rebuild.floor(), attemptsLeft - 1);
                });
    }

    private RosterHead roster(long floor, int slots) {
        return RosterHead.fresh(
                cluster,
                context.uniqueId(),
                session.rosters().storeNow(),
                chosen().restarting(floor, slots).inFormat(format).starting(new ColdStart(floor, home)));
    }

    private CompletableFuture<Result> restart(Rebuild rebuilt, List<String> lost) {
        long floor = rebuilt.floor();
        return session.refreshRoster()
                .thenCompose(_ -> halt.confirm())
                .thenCompose(found -> Futures.write(
                        context,
                        new Write(
                                RosterHead.KEY,
                                found.orElseThrow().tag(),
                                Json.encode(roster(floor, rebuilt.openSlots())))))
                // The copy goes last. With the floor of a rival that lost, it would outrank every later change of
                // settings.
                .thenCompose(outcome -> hasLanded(outcome, floor)
                        ? session.choicesCopy()
                                .save(chosen().at(floor))
                                .thenApply(_ ->
                                        new Result(floor, fence.boxes(), rebuilt.hostnames(), lost, rebuilt.lostApps()))
                        : restart(rebuilt, lost));
    }

    private static boolean hasLanded(ConditionalWrite.Outcome outcome, long floor) {
        return !(outcome instanceof ConditionalWrite.Lost lost)
                || Json.decode(lost.current(), RosterHead.class)
                        .filter(head -> head.floor() == floor)
                        .isPresent();
    }
}
