package lamplighter.cli.common;

import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Progress;

/**
 * Shows progress on standard error, once the work has taken long enough to need it. On a terminal it redraws one line;
 * in a log it adds a line every few seconds. Another thread draws it, so output that is blocked holds up no work.
 */
public final class ProgressBar implements Progress {
    private static final int WIDTH = 30;
    private static final String ERASE_LINE = "\r\033[K";

    private final PrintWriter err;
    private final boolean terminal;
    private long dueNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
    private boolean drawn;
    private CompletableFuture<Void> drawing = CompletableFuture.completedFuture(null);

    ProgressBar(PrintWriter err) {
        this.err = err;
        terminal = isOnATerminal();
    }

    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
    static boolean isOnATerminal() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    @Override
    public synchronized void update(String stage, long done, long total) {
        long now = System.nanoTime();
        if (now - dueNanos < 0 || total == 0 || !drawing.isDone()) {
            return;
        }
        dueNanos = now + Duration.ofMillis(terminal ? 100 : 2000).toNanos();
        int filled = (int) (WIDTH * Math.min(done, total) / total);
        String line = "%s [%s%s] %s/%s"
                .formatted(
                        stage, "#".repeat(filled), "-".repeat(WIDTH - filled), Words.number(done), Words.number(total));
        drawing = CompletableFuture.runAsync(() -> {
            err.print(terminal ? ERASE_LINE + line : line + System.lineSeparator());
            err.flush();
        });
        drawn = terminal;
    }

    public synchronized void clear() {
        drawing.join();
        if (drawn) {
            err.print(ERASE_LINE);
            err.flush();
            drawn = false;
        }
    }
}
