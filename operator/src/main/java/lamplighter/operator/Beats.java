package lamplighter.operator;

import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.Beat;

/** What operators do to beats: read them, bar them, and seal them once their leases have run out. */
public record Beats(Session session) {
    /** @param age by the store's clock, when it was read */
    public record Stored(Beat beat, StoreTime modified, Duration age) {
        public boolean isRunning() {
            return beat.verdict() == null && age.compareTo(beat.lease()) <= 0;
        }
    }

    /** Empty if it is missing or corrupt. */
    public CompletableFuture<Optional<Stored>> read(String box) {
        return Futures.object(session.context(), Beat.key(box))
                .thenApply(stored -> stored.flatMap(found -> Beat.decode(box, found.body())
                        .map(beat -> new Stored(beat, found.modified(), ageOf(beat, found)))));
    }

    /**
     * A balancer's {@code Date} may run ahead of the stamps. The roster shows by how much, and the box says by that same clock
     * when it sent the beat. Each errs towards a greater age.
     */
    private Duration ageOf(Beat beat, GetResult.Found found) {
        StoreTime sentAfter = Objects.requireNonNullElse(beat.sentAfter(), found.modified());
        return Spans.max(
                Duration.ZERO,
                Spans.min(
                        found.now()
                                .since(found.modified())
                                .minus(session.rosters().dateLead()),
                        found.now().since(sentAfter)));
    }

    /**
     * Replaces the box's beat with what the function makes of it, until that lands or is no longer wanted. The function
     * is given nothing if the beat is corrupt, and is not called if there is none.
     */
    public CompletableFuture<Void> amend(String box, Function<Optional<Beat>, Optional<Beat>> change) {
        return amend(box, () -> {}, change);
    }

    /** @param missing is run if a read finds no beat. That may follow a change, which then may not have landed. */
    public CompletableFuture<Void> amend(
            String box, Runnable missing, Function<Optional<Beat>, Optional<Beat>> change) {
        return rewrite(box, missing, found -> change.apply(Beat.decode(box, found.body())));
    }

    /** The boxes that the listing shows or the roster last read names, since a listing can end early and claim to be whole. */
    public SortedSet<String> boxes(ListResult.Page listing) {
        SortedSet<String> boxes = session.rosters().roster().boxesThatMayRun();
        listing.entries().forEach(entry -> boxes.add(entry.key().substring(Beat.PREFIX.length())));
        return boxes;
    }

    /** The incarnations whose leases run. */
    public CompletableFuture<Set<String>> running() {
        var running = new HashSet<String>();
        return Futures.list(session.context(), Beat.PREFIX)
                .thenCompose(listing -> session.each(
                        boxes(listing),
                        box -> read(box)
                                .thenAccept(stored -> stored.filter(Stored::isRunning)
                                        .ifPresent(
                                                live -> running.add(live.beat().incarnation())))))
                .thenApply(_ -> running);
    }

    /** Bars the beats of that incarnation, unless it has ended, or that is no longer wanted once its beat has been read. */
    public CompletableFuture<Void> evict(String box, String incarnation, String cause, Predicate<Beat> wanted) {
        return rewrite(
                box,
                () -> {},
                found -> Beat.decode(box, found.body())
                        .filter(beat ->
                                beat.verdict() == null && beat.incarnation().equals(incarnation) && wanted.test(beat))
                        .map(beat -> beat.evicted(
                                session.context().uniqueId(),
                                cause,
                                new Beat.Version(found.tag().value(), found.modified()))));
    }

    private CompletableFuture<Void> rewrite(
            String box, Runnable missing, Function<GetResult.Found, Optional<Beat>> change) {
        return Futures.amend(session.context(), Beat.key(box), found -> {
            if (found == null) {
                missing.run();
                return Optional.empty();
            }
            return change.apply(found).map(beat -> beat.replacing(found.tag()));
        });
    }
}
