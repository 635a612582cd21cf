package lamplighter.runner.output;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.link.OutputPage;
import lamplighter.protocol.state.link.OutputQuery;

/**
 * Answers queries in rounds, which share a bounded number of bytes. So no number of readers can fill the pipe that carries the lease, and the
 * reader of a chatty app holds up no other. The agent bounds how many wait.
 */
public final class OutputReaders {
    private static final Duration ROUND = Duration.ofMillis(20);
    static final int ROUND_BYTES = 64 << 10;

    private final RecentLines recent;
    private final Scheduler thread;
    private final List<Reader> waiting = new ArrayList<>();

    private record Reader(OutputQuery query, LocalTick due, Consumer<OutputPage> answer) {}

    public OutputReaders(KeptOutput kept, Scheduler thread) {
        recent = kept.recent;
        this.thread = thread;
    }

    /** From any thread. */
    public void read(OutputQuery query, Consumer<OutputPage> answer) {
        thread.execute(() -> {
            if (waiting.isEmpty()) {
                thread.after(ROUND, this::round);
            }
            waiting.add(new Reader(query, thread.now().plus(Duration.ofMillis(query.waitMillis())), answer));
        });
    }

    private void round() {
        var ready = new ArrayList<Reader>();
        LocalTick now = thread.now();
        waiting.removeIf(
                reader -> (recent.hasLinesFor(reader.query()) || !now.isBefore(reader.due())) && ready.add(reader));
        ready.forEach(reader -> reader.answer().accept(recent.read(reader.query(), ROUND_BYTES / ready.size())));
        if (!waiting.isEmpty()) {
            thread.after(ROUND, this::round);
        }
    }
}
