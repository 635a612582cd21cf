package lamplighter.operator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.RosterHead;

/**
 * An operator's writes to bindings. An owner whose apps commit steadily writes its binding more often than an operator can
 * read and write it. So one that keeps losing touches the slot, and an owner that then finds no change holds its commits.
 */
public final class BindingWrites {
    private static final Duration BETWEEN_TOUCHES = Duration.ofSeconds(1);

    /** A loss this long after the last one is another command's. */
    private static final Duration STREAK_GAP = Duration.ofSeconds(15);

    /** So that a stream of touches cannot crowd the wardens out of the roster. */
    private static final Duration BETWEEN_ROSTER_WRITES = Duration.ofMillis(500);

    private record Streak(LocalTick first, LocalTick last, LocalTick touched) {}

    private final Session session;
    private final Map<Integer, Streak> losing = new HashMap<>();
    private final SortedSet<Integer> toTouch = new TreeSet<>();
    private CompletableFuture<Void> touching = Futures.done();
    private LocalTick touchedAt = LocalTick.LONG_AGO;

    BindingWrites(Session session) {
        this.session = session;
    }

    /** Whether it landed on exactly the version that was read. Fails once writes to the slot have lost for long. */
    public CompletableFuture<Boolean> tryWrite(Slots.Stored stored, Binding next) {
        var settled = new CompletableFuture<ConditionalWrite.Outcome>();
        next.store(session.context(), stored.tag(), settled::complete);
        return settled.thenCompose(outcome -> {
            if (outcome instanceof ConditionalWrite.Landed) {
                losing.remove(next.slot());
                return completedFuture(true);
            }
            return lost(next.slot()).thenApply(_ -> false);
        });
    }

    /** Tells the slot's owner, through the roster, to read its binding. Slots that wait together share one write. */
    public CompletableFuture<Void> touch(int slot) {
        boolean isFirst = toTouch.isEmpty();
        toTouch.add(slot);
        if (isFirst) {
            Context context = session.context();
            touching = touching.thenCompose(_ -> Futures.sleep(
                            context, touchedAt.plus(BETWEEN_ROSTER_WRITES).leftAt(context.now())))
                    .thenCompose(_ -> session.roster())
                    .thenCompose(roster -> {
                        boolean isKnown = session.rosters().head() != null;
                        int[] open = (isKnown ? toTouch.headSet(roster.slots()) : toTouch)
                                .stream().mapToInt(Integer::intValue).toArray();
                        toTouch.clear();
                        Change touch = Change.touching(open);
                        return isKnown ? session.amendRoster(_ -> Optional.of(touch)) : appendToHead(touch);
                    })
                    .thenRun(() -> touchedAt = context.now());
        }
        return touching;
    }

    /** For a session {@linkplain Session#amidDamage amid damage}, which may be able to read no more of the roster than its head. */
    private CompletableFuture<Void> appendToHead(Change change) {
        Context context = session.context();
        return Futures.amend(
                context,
                RosterHead.KEY,
                stored -> Optional.ofNullable(stored)
                        .flatMap(found -> Json.decode(found.body(), RosterHead.class)
                                .map(head -> new Write(
                                        RosterHead.KEY,
                                        found.tag(),
                                        Json.encode(head.with(change, context.uniqueId(), found.now()))))));
    }

    private CompletableFuture<Void> lost(int slot) {
        Context context = session.context();
        LocalTick now = context.now();
        Streak streak = losing.get(slot);
        if (streak == null || context.elapsed(streak.last(), STREAK_GAP)) {
            streak = new Streak(now, now, now);
        } else if (context.elapsed(streak.first(), Order.USUAL_LIMIT)) {
            throw OperatorException.unavailable(
                    "the owner of slot %d has written it without a pause for %s; try again from nearer the bucket"
                            .formatted(slot, Spans.text(Order.USUAL_LIMIT)));
        }
        boolean due = context.elapsed(streak.touched(), BETWEEN_TOUCHES)
                && session.rosters().damage() == null;
        losing.put(slot, new Streak(streak.first(), now, due ? now : streak.touched()));
        return due ? touch(slot) : Futures.done();
    }
}
