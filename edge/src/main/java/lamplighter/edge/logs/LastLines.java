package lamplighter.edge.logs;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import lamplighter.node.BootClock;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.link.OutputQuery;
import org.jspecify.annotations.Nullable;

/** Reads all that the boxes have of an app, and keeps the end. */
public final class LastLines {
    /** For an app that writes as fast as it is read, and a run that does not end. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private LastLines() {}

    /**
     * @param version if given, only its latest run counts. That is given a moment to end, since a failed run's last lines may still be in
     *     their pipe.
     */
    public static LogFollower.Page read(LogFollower follower, AppRow app, int most, @Nullable Long version)
            throws IOException, InterruptedException {
        Deque<LogEntry> last = new ArrayDeque<>();
        LocalTick deadline = BootClock.now().plus(PATIENCE);
        LogFollower.Page page = new LogFollower.Page(List.of(), LogCursor.start(app.id()), true);
        boolean isOpen = false;
        while ((page.more() || isOpen) && BootClock.now().isBefore(deadline)) {
            Duration wait = page.more() ? Duration.ZERO : OutputQuery.LONGEST_WAIT;
            try {
                page = follower.read(app, page.cursor(), wait);
            } catch (IOException e) {
                if (last.isEmpty()) {
                    throw e;
                }
                return new LogFollower.Page(List.copyOf(last), page.cursor(), true);
            }
            for (LogEntry entry : page.entries()) {
                if (version == null || entry.version() == version) {
                    if (version != null && entry.kind().equals(LogEntry.START)) {
                        last.clear();
                        isOpen = true;
                    }
                    isOpen &= !entry.kind().equals(LogEntry.END);
                    last.add(entry);
                    if (last.size() > most) {
                        last.remove();
                    }
                }
            }
        }
        return new LogFollower.Page(List.copyOf(last), page.cursor(), page.more());
    }
}
