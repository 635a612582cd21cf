package lamplighter.operator;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.beat.VolumeUse.Loss;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import org.jspecify.annotations.Nullable;

/**
 * Fails a command that has stopped apps, if their box had to give up some of their writes meanwhile (rule 28). A box answers for such a
 * stop only once a beat that tells of the loss is in the bucket.
 */
public final class LossWatch {
    private LossWatch() {}

    /** For a command that has no session. It watches the slot's present owner. */
    public static <T> CompletableFuture<T> overSlot(
            Context context, int slot, String app, Supplier<CompletableFuture<T>> command) {
        return Session.once(context, session -> session.slots().find(slot)).thenCompose(stored -> {
            List<String> boxes = stored.map(found -> found.binding().owner()).map(Owner::box).stream()
                    .toList();
            return over(() -> Session.once(context, session -> read(session, boxes)), app::equals, command);
        });
    }

    /** @param box null if the app has no owner */
    public static <T> CompletableFuture<T> over(
            Session session, @Nullable String box, String app, Supplier<CompletableFuture<T>> command) {
        return over(session, Stream.ofNullable(box).toList(), app::equals, command);
    }

    public static <T> CompletableFuture<T> over(
            Session session, Collection<String> boxes, Predicate<String> apps, Supplier<CompletableFuture<T>> command) {
        return over(() -> read(session, boxes), apps, command);
    }

    /**
     * An evicted box tells of its losses in its own seal. If another has sealed it, what it had not saved cannot be known.
     *
     * @param member null if the box has left the fleet
     */
    public static <T> CompletableFuture<T> overEviction(
            Session session, @Nullable Member member, Supplier<CompletableFuture<T>> command) {
        if (member == null) {
            return command.get();
        }
        return over(session, List.of(member.box()), _ -> true, command)
                .thenCompose(result -> new Beats(session).read(member.box()).thenApply(stored -> {
                    boolean wasSilent = stored.map(Beats.Stored::beat)
                            .filter(beat ->
                                    beat.isSealed() && beat.incarnation().equals(member.incarnation()))
                            .map(beat -> beat.load().usage().volumes())
                            .filter(volumes -> volumes.open() > 0)
                            .isPresent();
                    if (wasSilent) {
                        throw OperatorException.conflict(
                                "that is done, but %s was silent with volumes open: whatever their apps wrote after the last save is lost. No reply had confirmed it"
                                        .formatted(member.box()));
                    }
                    return result;
                }));
    }

    private static <T> CompletableFuture<T> over(
            Supplier<CompletableFuture<List<Loss>>> losses,
            Predicate<String> apps,
            Supplier<CompletableFuture<T>> command) {
        return losses.get()
                .thenCompose(before -> command.get()
                        .thenCompose(result -> losses.get().thenApply(after -> {
                            after.removeIf(loss -> loss.isAmong(before) || !apps.test(loss.app()));
                            if (!after.isEmpty()) {
                                throw OperatorException.conflict("that is done, but "
                                        + after.stream().map(Loss::text).collect(joining("; ")));
                            }
                            return result;
                        })));
    }

    /** Those that these boxes' beats tell of. */
    public static CompletableFuture<List<Loss>> read(Session session, Collection<String> boxes) {
        var losses = new ArrayList<Loss>();
        return session.each(
                        boxes,
                        box -> new Beats(session)
                                .read(box)
                                .thenAccept(stored -> stored.map(
                                                found -> found.beat().load().lostWrites())
                                        .ifPresent(losses::addAll)))
                .thenApply(_ -> losses);
    }
}
