package lamplighter.runner.output;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.link.OutputLine.Kind;
import lamplighter.runner.process.Lines;
import org.jspecify.annotations.Nullable;

/**
 * Passes on up to 1,000 lines of a run in each second, or 100 once the {@link BoxRate} is spent. The rest of that second's output is only
 * counted, which makes no garbage, so an app never waits. But its last lines are held, and pass when the second or the stream ends: they may
 * say why the app crashed.
 */
final class RateLimit {
    static final int LINES = 1000;
    static final int ASSURED_LINES = 100;

    /** A longer line counts as several. */
    private static final int LINE_LENGTH = 256;

    private static final int HELD_LINES = 100;
    private static final int HELD_BYTES = 16 << 10;

    private final OutputSink sink;
    private final BoxRate box;
    private final Map<Kind, Stream> streams = new EnumMap<>(Kind.class);
    private LocalTick now = LocalTick.LONG_AGO;
    private LocalTick secondEnds = LocalTick.LONG_AGO;
    private long spent;
    private boolean isOver;

    RateLimit(OutputSink sink, BoxRate box) {
        this.sink = sink;
        this.box = box;
    }

    void take(Kind kind, byte[] bytes, int length, LocalTick at) {
        tick(at);
        if (!at.isBefore(secondEnds)) {
            secondEnds = at.plus(Duration.ofSeconds(1));
            spent = 0;
        }
        Stream stream = streams.computeIfAbsent(kind, Stream::new);
        int next = 0;
        while (next < length && !isOver) {
            next = stream.lines.takeOne(bytes, next, length);
        }
        stream.hold(bytes, next, length);
    }

    /** When {@link #tick} must be called, if the run is over its rate. */
    @Nullable
    LocalTick due() {
        return isOver ? secondEnds : null;
    }

    void tick(LocalTick at) {
        now = at;
        if (isOver && !at.isBefore(secondEnds)) {
            streams.values().forEach(Stream::release);
            isOver = false;
        }
    }

    void finish(Kind kind) {
        Stream stream = streams.remove(kind);
        if (stream != null) {
            stream.release();
            stream.lines.finish();
        }
    }

    private void pass(Kind kind, String text) {
        sink.line(kind, text);
        int cost = Math.max(1, Math.ceilDiv(text.length(), LINE_LENGTH));
        spent += cost;
        boolean boxHasRoom = box.spend(cost, now);
        isOver |= spent >= (boxHasRoom ? LINES : ASSURED_LINES);
    }

    private final class Stream {
        final Lines lines;
        private byte[] held = new byte[0];
        private int length;
        private long ends;
        private boolean hasOverflowed;

        Stream(Kind kind) {
            lines = new Lines(text -> pass(kind, text));
        }

        void hold(byte[] bytes, int from, int to) {
            if (from == to) {
                return;
            } else if (held.length == 0) {
                held = new byte[HELD_BYTES];
            }
            ends += countEnds(bytes, from, to);
            int added = Math.min(to - from, HELD_BYTES);
            int kept = Math.min(length, HELD_BYTES - added);
            hasOverflowed |= kept < length || added < to - from;
            System.arraycopy(held, length - kept, held, 0, kept);
            System.arraycopy(bytes, to - added, held, kept, added);
            length = kept + added;
        }

        void release() {
            int from = 0;
            for (int i = length - 2, found = 0; i >= 0 && found < HELD_LINES; i--) {
                if (held[i] == '\n' && (++found == HELD_LINES || hasOverflowed)) {
                    from = i + 1;
                }
            }
            if (from > 0 || hasOverflowed) {
                lines.reset();
                sink.dropped(Math.max(1, ends - countEnds(held, from, length)));
            }
            lines.takeAll(held, from, length);
            held = new byte[0];
            length = 0;
            ends = 0;
            hasOverflowed = false;
        }
    }

    private static int countEnds(byte[] bytes, int from, int to) {
        int count = 0;
        for (int i = from; i < to; i++) {
            count += bytes[i] == '\n' ? 1 : 0;
        }
        return count;
    }
}
