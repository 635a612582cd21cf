package lamplighter.protocol.operator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.protocol.Context;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.roster.Change;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Owner;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.time.Spans;
import org.jspecify.annotations.Nullable;

/**
 * Empties a box. Draining marks its name in the roster, and its agent hands its slots over. Evicting also bars its
 * beats, so that the wardens seal it once its lease has run out (rule 6). The mark holds until it is taken off.
 */
public final class Draining {
    private final Session session;
    private final String box;
    private final Progress progress;

    private Draining(Session session, String box, Progress progress) {
        this.session = session;
        this.box = box;
        this.progress = progress;
    }

    /** Completes, with the number of slots that moved, once other boxes own them. */
    public static CompletableFuture<Integer> drain(Context context, String box, Duration limit, Progress progress) {
        return Session.once(context, session -> {
            var draining = new Draining(session, box, progress);
            return draining.mark().thenCompose(slots -> draining.awaitEmpty(slots, limit));
        });
    }

    /** As {@link #drain}, without the box's help. */
    public static CompletableFuture<Integer> evict(Context context, String box, Duration limit, Progress progress) {
        return Session.once(context, session -> {
            var draining = new Draining(session, box, progress);
            return draining.mark()
                    .thenCompose(slots -> draining.bar(limit).thenCompose(_ -> draining.awaitEmpty(slots, limit)));
        });
    }

    /** Completes with whether the box was drained. */
    public static CompletableFuture<Boolean> undrain(Context context, String box) {
        return Session.once(context, session -> {
            var draining = new Draining(session, box, Progress.NONE);
            return draining.checkKnown()
                    .thenCompose(roster -> draining.setDrained(false)
                            .thenApply(_ -> roster.drained().contains(box)));
        });
    }

    private CompletableFuture<Roster> checkKnown() {
        return session.roster()
                .thenCompose(roster -> new Beats(session).read(box).thenApply(beat -> {
                    if (beat.isEmpty()
                            && roster.named(box) == null
                            && !roster.drained().contains(box)) {
                        throw new OperatorException(
                                OperatorException.Kind.NOT_FOUND,
                                "there is no box " + box + "; see 'lamplighter boxes'");
                    }
                    return roster;
                }));
    }

    /** Completes with the slots that were the box's. */
    private CompletableFuture<List<Integer>> mark() {
        return checkKnown().thenCompose(roster -> {
            Member member = roster.named(box);
            List<Integer> slots = IntStream.range(0, roster.slots())
                    .filter(slot -> member != null && roster.heirs()[slot] == member.number())
                    .boxed()
                    .toList();
            return setDrained(true).thenApply(_ -> slots);
        });
    }

    private CompletableFuture<Void> setDrained(boolean drained) {
        return session.amendRoster(roster -> roster.drained().contains(box) == drained
                ? Optional.empty()
                : Optional.of(Change.draining(box, drained)));
    }

    private CompletableFuture<Void> bar(Duration limit) {
        Member member = session.rosters().roster().named(box);
        if (member == null) {
            return Futures.done();
        }
        return new Beats(session)
                .amend(
                        box,
                        stored -> stored.filter(beat -> beat.verdict() == null
                                        && beat.incarnation().equals(member.incarnation()))
                                .map(beat -> beat.evicted(session.context().uniqueId(), "evicted by an operator")))
                .thenCompose(_ -> session.await(
                        limit,
                        () -> box + " can no longer beat, but no other box has sealed it; is any running?",
                        () -> session.roster().thenApply(roster -> roster.hasLeft(member.asOwner()))));
    }

    private CompletableFuture<Integer> awaitEmpty(List<Integer> slots, Duration limit) {
        var left = new TreeSet<>(slots);
        return session.await(
                        limit,
                        () ->
                                "%s is marked as drained, but is not empty after %s; 'lamplighter evict %s' does not need its help"
                                        .formatted(box, Spans.text(limit), box),
                        () -> session.roster()
                                .thenCompose(roster -> dropMoved(left, roster).thenCompose(_ -> {
                                    progress.update("Moving slots", slots.size() - left.size(), slots.size());
                                    return left.isEmpty() ? holdsNothing(roster) : checkCanMove(roster);
                                })))
                .thenApply(_ -> slots.size());
    }

    private CompletableFuture<Void> dropMoved(SortedSet<Integer> left, Roster roster) {
        var slots = new Slots(session, Progress.NONE);
        // A slot whose heir is still this box cannot have moved.
        List<Integer> reassigned =
                left.stream().filter(slot -> !isOurs(roster.heir(slot))).toList();
        return session.paced(
                reassigned,
                "",
                Progress.NONE,
                slot -> slots.read(slot).thenAccept(stored -> {
                    Owner owner = stored.binding().owner();
                    if (owner != null && !owner.box().equals(box) && !roster.hasLeft(owner)) {
                        left.remove(slot);
                    }
                }));
    }

    /** The box may also hold slots that were on their way elsewhere before we looked. Its beat counts those too. */
    private CompletableFuture<Boolean> holdsNothing(Roster roster) {
        return roster.named(box) == null
                ? completedFuture(true)
                : new Beats(session)
                        .read(box)
                        .thenApply(stored -> stored.map(Beats.Stored::beat)
                                .map(beat -> beat.isSealed() || beat.load().slots() == 0)
                                .orElse(false));
    }

    private CompletableFuture<Boolean> checkCanMove(Roster roster) {
        if (!roster.drained().contains(box)) {
            throw new OperatorException(OperatorException.Kind.CONFLICT, box + " has been undrained meanwhile");
        }
        if (roster.members().stream().allMatch(member -> roster.drained().contains(member.box()))) {
            throw new OperatorException(
                    OperatorException.Kind.UNAVAILABLE,
                    "%s is marked as drained, but no other box can take its hostnames; start one, or run 'lamplighter undrain %s'"
                            .formatted(box, box));
        }
        return completedFuture(false);
    }

    private boolean isOurs(@Nullable Member member) {
        return member != null && member.box().equals(box);
    }
}
