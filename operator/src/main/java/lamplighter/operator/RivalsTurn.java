package lamplighter.operator;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.binding.Binding;
import org.jspecify.annotations.Nullable;

/**
 * An operator with a stream of orders for one slot leaves a gap for a more distant one, which would lose every race for the binding.
 * That one {@linkplain BindingWrites touches the slot} as it keeps losing, or waiting. A gap ends with its write.
 * The first is short, since slots are touched for other reasons too.
 */
final class RivalsTurn {
    private static final Duration FIRST_GAP = Duration.ofSeconds(2);
    private static final Duration LATER_GAPS = Duration.ofSeconds(10);
    private static final Duration FORGOTTEN_AFTER = LATER_GAPS.multipliedBy(2);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    /** More than any one command makes. */
    private static final int WRITES_OF_A_STREAM = 5;

    private static final class Stream {
        long writes;
        int ownTouches;
        String lastWrite = "";
        LocalTick wroteAt = LocalTick.LONG_AGO;
        LocalTick gapEnds = LocalTick.LONG_AGO;

        /** That of the last version read, if it had no order. */
        @Nullable
        Long idleSequence;

        /** Null until the first look, whose find may be old. */
        @Nullable
        Long touchedIn;

        /** Its write and the owner's answer may both fall between two reads. */
        boolean showsRival(Binding binding) {
            return binding.write().equals(binding.ownersWrite())
                    ? idleSequence != null && binding.sequence() >= idleSequence + 2
                    : !binding.write().equals(lastWrite);
        }
    }

    private final Context context;

    /** Oldest first. */
    private final SequencedMap<Integer, Stream> bySlot = new LinkedHashMap<>();

    private LocalTick lookedAt = LocalTick.LONG_AGO;

    RivalsTurn(Context context) {
        this.context = context;
    }

    void wrote(Binding binding) {
        while (!bySlot.isEmpty() && context.elapsed(bySlot.firstEntry().getValue().wroteAt, FORGOTTEN_AFTER)) {
            bySlot.pollFirstEntry();
        }
        Stream stream = bySlot.getOrDefault(binding.slot(), new Stream());
        bySlot.putLast(binding.slot(), stream);
        stream.writes++;
        stream.idleSequence = null;
        stream.lastWrite = binding.write();
        stream.wroteAt = context.now();
    }

    /** Touches the slot for this operator's own sake, which asks it for no gap. */
    CompletableFuture<Void> touch(Session session, int slot) {
        Stream stream = streamTo(slot);
        return stream == null
                ? session.bindingWrites().touch(slot)
                : look(session)
                        .thenRun(() -> stream.ownTouches++)
                        .thenCompose(
                                _ -> session.run(_ -> session.bindingWrites().touch(slot)))
                        .whenComplete((_, _) -> {
                            stream.ownTouches--;
                            stream.touchedIn = session.rosters().roster().touchedIn(slot);
                        });
    }

    /** Notes a version that was just read, and says how long this operator must still leave it alone. */
    Duration left(Session session, Binding binding) {
        Stream stream = streamTo(binding.slot());
        if (stream == null) {
            return Duration.ZERO;
        } else if (stream.showsRival(binding)) {
            stream.gapEnds = stream.gapEnds.orEarlier(context.now());
        }
        stream.idleSequence = binding.orders().isEmpty() ? binding.sequence() : null;
        if (context.elapsed(lookedAt, BETWEEN_LOOKS)) {
            var _ = look(session);
        }
        return context.now().isBefore(stream.gapEnds) ? stream.gapEnds.leftAt(context.now()) : Duration.ZERO;
    }

    private @Nullable Stream streamTo(int slot) {
        Stream stream = bySlot.get(slot);
        return stream == null || stream.writes < WRITES_OF_A_STREAM || context.elapsed(stream.wroteAt, FORGOTTEN_AFTER)
                ? null
                : stream;
    }

    private CompletableFuture<Void> look(Session session) {
        lookedAt = context.now();
        return session.refreshRoster()
                .thenRun(() -> bySlot.forEach((slot, stream) -> {
                    long touchedIn = session.rosters().roster().touchedIn(slot);
                    boolean isAsked =
                            stream.touchedIn != null && touchedIn > stream.touchedIn && stream.ownTouches == 0;
                    if (isAsked && stream.gapEnds.isBefore(context.now())) {
                        stream.gapEnds = context.now()
                                .plus(context.elapsed(stream.gapEnds, FORGOTTEN_AFTER) ? FIRST_GAP : LATER_GAPS);
                    }
                    stream.touchedIn = touchedIn;
                }));
    }
}
