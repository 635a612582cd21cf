package lamplighter.operator;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Backoff;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.binding.Binding;

/**
 * After an operator has written a binding, it is the boxes' turn. Of two writers of one key the nearer always wins, so a stream of
 * orders would fail a distant owner's commits, and an heir's claims. The turn ends with a box's write, or after a time that grows with
 * each operator's write, since the owner may have nothing to write, or be dead.
 */
final class BoxesTurn {
    private static final Duration SHORTEST = Duration.ofMillis(100);

    /** A claim takes a read and a write, each of which may be tried twice in a brown-out. */
    private static final Duration LONGEST = Duration.ofSeconds(4);

    private static final Duration FORGOTTEN_AFTER = LONGEST.multipliedBy(3);

    /** @param first the first sequence that was seen since that write of a box's */
    private record Seen(String ownersWrite, long first, String write, LocalTick at) {}

    private final Context context;

    /** Oldest first. */
    private final SequencedMap<Integer, Seen> bySlot = new LinkedHashMap<>();

    BoxesTurn(Context context) {
        this.context = context;
    }

    /** Notes a version that was just read or written, and says how long an operator must still leave it alone. */
    Duration left(Binding binding) {
        while (!bySlot.isEmpty()
                && context.elapsed(bySlot.firstEntry().getValue().at(), FORGOTTEN_AFTER)) {
            bySlot.pollFirstEntry();
        }
        if (binding.write().equals(binding.ownersWrite())) {
            return Duration.ZERO;
        }
        Seen seen = bySlot.get(binding.slot());
        if (seen == null || !seen.write().equals(binding.write())) {
            long first = seen != null && seen.ownersWrite().equals(binding.ownersWrite())
                    ? seen.first()
                    : binding.sequence();
            seen = new Seen(binding.ownersWrite(), first, binding.write(), context.now());
            bySlot.putLast(binding.slot(), seen);
        }
        // A command that has only just started has seen no writes, and goes by the orders that they left.
        int writes =
                Math.clamp(binding.sequence() - seen.first(), binding.orders().size(), Integer.MAX_VALUE);
        return writes == 0
                ? Duration.ZERO
                : seen.at()
                        .plus(Spans.min(LONGEST, Backoff.doubling(SHORTEST, writes)))
                        .leftAt(context.now());
    }
}
