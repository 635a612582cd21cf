package lamplighter.runner.guard;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.link.OutputLine;
import lamplighter.protocol.state.link.OutputPage;
import lamplighter.protocol.state.link.OutputQuery;
import org.jspecify.annotations.Nullable;

/**
 * Reads all the lines of a guard that gives way, for the next guard. It asks as any reader does, which a guard of 0.7.0 understands too. It
 * lives on the scheduler's thread.
 */
final class OutputCopy {
    /** No run starts meanwhile. A guard that is full of lines takes about half as long. */
    private static final Duration LONGEST = Duration.ofSeconds(10);

    private static final int APPS_AT_ONCE = 32;

    private final Function<OutputQuery, CompletableFuture<OutputPage>> guard;
    private final Scheduler scheduler;
    private final Queue<AppId> toRead;
    private final LocalTick deadline;
    private final List<ToGuard> copies = new ArrayList<>();
    private final CompletableFuture<List<ToGuard>> done = new CompletableFuture<>();
    private int reading;

    /** @param apps the most wanted first */
    OutputCopy(
            Collection<AppId> apps, Function<OutputQuery, CompletableFuture<OutputPage>> guard, Scheduler scheduler) {
        this.guard = guard;
        this.scheduler = scheduler;
        toRead = new ArrayDeque<>(apps);
        deadline = scheduler.now().plus(LONGEST);
    }

    /** Completes with what the next guard must be told before all else. If the guard stops answering, that is what it has given so far. */
    CompletableFuture<List<ToGuard>> run() {
        for (; reading < APPS_AT_ONCE && !toRead.isEmpty(); reading++) {
            read(new OutputQuery(toRead.remove(), 0, 0, 0), new ArrayList<>(), false);
        }
        if (reading == 0) {
            done.complete(copies.reversed());
        }
        return done;
    }

    private void read(OutputQuery query, List<OutputLine> lines, boolean missed) {
        var _ = guard.apply(query)
                .whenCompleteAsync((page, _) -> received(query.app(), page, lines, missed), scheduler);
    }

    private void received(AppId app, @Nullable OutputPage page, List<OutputLine> lines, boolean missedBefore) {
        boolean missed = missedBefore || (page != null && page.missed());
        if (page != null) {
            lines.addAll(page.lines());
        }
        if (page == null || !scheduler.now().isBefore(deadline)) {
            toRead.clear();
        } else if (!page.lines().isEmpty() && (page.more() || !endsARun(lines.getLast()))) {
            // A run's pipes are drained after it is gone, so its last words may be on their way.
            OutputLine last = lines.getLast();
            read(
                    new OutputQuery(app, last.generation(), last.position(), OutputQuery.LONGEST_WAIT.toMillis()),
                    lines,
                    missed);
            return;
        }
        if (!lines.isEmpty()) {
            copies.add(new ToGuard.InheritOutput(app, lines, missed));
        }
        reading--;
        var _ = run();
    }

    private static boolean endsARun(OutputLine line) {
        return line.kind() == OutputLine.Kind.END || line.kind() == OutputLine.Kind.LEFT;
    }
}
