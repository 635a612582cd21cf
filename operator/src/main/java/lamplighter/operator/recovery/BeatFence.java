package lamplighter.operator.recovery;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import lamplighter.operator.Beats;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.roster.RosterHead;

/**
 * Ends every incarnation for a {@link Recovery}: bars the beats, waits out the longest lease, and seals them. The bucket
 * may have forgotten boxes that still run, and the leases that they stated, so the wait does not depend on what it holds.
 */
final class BeatFence {
    /** A step forward in the store's clock shortens no wait, since this one is elapsed time. */
    private static final Duration WAIT = Timings.LONGEST_LEASE.plusSeconds(2);

    private final Session session;
    private final Context context;
    private final Progress progress;
    private final Halt halt;

    /** By box: the incarnation whose beat was barred. */
    private final SortedMap<String, String> barred = new TreeMap<>();

    /** By box: the versions that the last pass listed, and was told were not there. */
    private Map<String, ETag> denied = Map.of();

    BeatFence(Session session, Progress progress, Halt halt) {
        this.session = session;
        this.context = session.context();
        this.progress = progress;
        this.halt = halt;
    }

    /**
     * In a bucket that is damaged or still being restored, a member's beat can turn up after the first pass, so
     * there is a second. A third would find only stray writes: a box that had no beat at either pass has lapsed in
     * between, and must read the roster before it serves again. One that starts after the halt is never admitted.
     */
    CompletableFuture<Void> barAndWait() {
        return bar(_ -> true, false)
                .thenCompose(_ -> waitOutLeases())
                .thenCompose(_ ->
                        bar(beat -> beat.admitted() > 0 && !(wasBarred(beat) && beat.verdict() != null), true))
                .thenCompose(any -> any ? waitOutLeases() : Futures.done());
    }

    /** A seal says that the box has stopped, and forgets whether it could ride out an outage. */
    CompletableFuture<Void> seal() {
        return session.each(barred.keySet(), "Sealing beats", progress, this::seal);
    }

    /** How many boxes had a beat to bar. */
    int boxes() {
        return barred.size();
    }

    /** Completes with whether there was any such beat. */
    private CompletableFuture<Boolean> bar(Predicate<Beat> which, boolean again) {
        var found = new TreeMap<String, String>();
        var unread = new TreeMap<String, ETag>();
        return session.refreshRoster()
                .thenCompose(_ -> neighboursKeys())
                .thenCompose(foreign -> Futures.list(context, Beat.PREFIX)
                        .thenCompose(listing ->
                                session.each(new Beats(session).boxes(listing), "Barring beats", progress, box -> {
                                    Runnable missing = () -> {
                                        found.remove(box); // Its bar may have lost to a renewal.
                                        listing.entries().stream()
                                                .filter(entry -> entry.key().equals(Beat.key(box)))
                                                .forEach(entry -> unread.put(box, entry.tag()));
                                    };
                                    return barUnderHalt(
                                            box,
                                            "",
                                            missing,
                                            stored -> stored.or(() ->
                                                            foreign.contains(box) ? Optional.empty() : standIn(box))
                                                    .filter(beat -> !beat.isSealed() && which.test(beat)),
                                            beat -> found.put(box, beat.incarnation()));
                                })))
                .thenApply(_ -> {
                    if (again) {
                        unread.forEach(this::refuseIfRenewed);
                    }
                    denied = unread;
                    barred.putAll(found);
                    return !found.isEmpty();
                });
    }

    /**
     * Bars only an incarnation that was read before the halt was seen to stand. A later one may belong to the fleet that a rival has
     * restarted. Its renewals need no new look at the halt, which would let them win the race each time.
     *
     * @param confirmed the incarnation, and its admission, of which that is known
     * @param choice gives the beat to bar, if any
     */
    private CompletableFuture<Void> barUnderHalt(
            String box,
            String confirmed,
            Runnable missing,
            UnaryOperator<Optional<Beat>> choice,
            Consumer<Beat> barring) {
        String[] seen = {confirmed};
        return new Beats(session)
                .amend(
                        box,
                        missing,
                        stored -> choice.apply(stored).flatMap(beat -> {
                            seen[0] = stored.isEmpty() ? "corrupt" : beat.incarnation() + " " + beat.admitted();
                            if (!seen[0].equals(confirmed)) {
                                return Optional.empty();
                            }
                            barring.accept(beat);
                            return Optional.of(beat.evicted(context.uniqueId(), Halt.CAUSE));
                        }))
                .thenCompose(_ -> seen[0].equals(confirmed)
                        ? Futures.done()
                        : halt.confirm().thenCompose(_ -> barUnderHalt(box, seen[0], missing, choice, barring)));
    }

    /** A false 404 is believed of a beat that seems old. Only one that has stood through the wait is surely no live box's. */
    private void refuseIfRenewed(String box, ETag version) {
        if (!barred.containsKey(box) && !version.equals(denied.get(box))) {
            throw OperatorException.unavailable(
                    "the store lists the beat of %s and gives a 404 for it, and that box may be running; the fleet stays halted, so run 'lamplighter recover' again"
                            .formatted(box));
        }
    }

    /**
     * Earlier releases let a cluster have the prefix of our beats. Three of its objects then have the keys of boxes' beats,
     * and are no corrupt beats. A box whose beat they replaced is as one with no beat.
     */
    private CompletableFuture<Set<String>> neighboursKeys() {
        return Futures.decoded(context, Beat.key(Cluster.KEY), Cluster.class)
                .thenApply(
                        found -> found.isPresent() ? Set.of(Cluster.KEY, RosterHead.KEY, EdgeDirectory.KEY) : Set.of());
    }

    private boolean wasBarred(Beat beat) {
        return beat.incarnation().equals(barred.get(beat.profile().box()));
    }

    /** After {@link #barAndWait}, whose wait counts towards it. */
    CompletableFuture<Void> waitOutRides(Duration longest) {
        Duration rest = Timings.waitFor(longest).minus(WAIT);
        return rest.isPositive() ? waitOut("Waiting out the rides", rest) : Futures.done();
    }

    private CompletableFuture<Void> waitOutLeases() {
        return waitOut("Waiting out the leases", WAIT);
    }

    private CompletableFuture<Void> waitOut(String step, Duration span) {
        LocalTick began = context.now();
        return Futures.until(context, Duration.ofMillis(500), () -> {
            progress.update(step, context.now().since(began).toSeconds(), span.toSeconds());
            return halt.confirm().thenApply(_ -> context.elapsed(began, span));
        });
    }

    private CompletableFuture<Void> seal(String box) {
        return new Beats(session)
                .amend(
                        box,
                        stored -> stored.filter(beat -> wasBarred(beat) && !beat.isSealed())
                                .map(beat -> {
                                    if (beat.verdict() == null) {
                                        throw Halt.undone("the beat of " + box + " is no longer barred");
                                    }
                                    return beat.sealed(context.uniqueId(), Halt.CAUSE, false);
                                }));
    }

    /** A corrupt beat is overwritten, since a delete might land late, on its successor. */
    private Optional<Beat> standIn(String box) {
        try {
            var profile = new Profile(box, "unknown", "", "", 1, "");
            return Optional.of(Beat.standIn(context.uniqueId(), profile, BoxState.SERVING, 1, null));
        } catch (IllegalArgumentException _) {
            return Optional.empty(); // No box can have that name.
        }
    }
}
