package lamplighter.runner.output;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.link.OutputLine;
import lamplighter.protocol.state.link.OutputPage;
import lamplighter.protocol.state.link.OutputQuery;

/**
 * The latest lines of each app, in the guard's memory, so that they outlast a run and an upgrade, and wait for no disk. They go by the app's
 * id (rule 16). When memory is short, the apps that keep most lose their oldest lines first, and then those that have been silent longest lose
 * all of theirs. Any thread may call.
 */
final class RecentLines {
    static final int MOST_BYTES = 16 << 20;

    /** No app loses lines below this while another keeps more. */
    private static final int ASSURED_BYTES = 16 << 10;

    private static final int OVERHEAD_BYTES = 256;

    /** The app that wrote last comes last. */
    private final SequencedMap<AppId, LineBuffer> apps = new LinkedHashMap<>();

    private long bytes;
    private long position;

    RecentLines(long firstPosition) {
        position = firstPosition;
    }

    synchronized void add(AppId app, OutputLine.Kind kind, long generation, long version, String text) {
        add(app, new OutputLine(kind, System.currentTimeMillis(), generation, ++position, version, text), false);
    }

    /** They keep their positions, so a reader's cursor holds. */
    synchronized void inherit(AppId app, List<OutputLine> lines, boolean missed) {
        lines.forEach(line -> add(app, line, missed));
    }

    private void add(AppId app, OutputLine line, boolean followsAGap) {
        LineBuffer lines = apps.get(app);
        if (lines == null) {
            lines = new LineBuffer();
            if (followsAGap) {
                lines.noteDroppedBefore(line);
            }
            bytes += OVERHEAD_BYTES + lines.capacity();
        }
        apps.putLast(app, lines);
        bytes -= lines.capacity();
        lines.add(line);
        bytes += lines.capacity();
        if (bytes > MOST_BYTES) {
            makeRoom();
        }
    }

    synchronized void addLeft(AppId app) {
        LineBuffer lines = apps.get(app);
        if (lines != null) {
            OutputLine last = lines.last();
            add(app, OutputLine.Kind.LEFT, last.generation(), last.version(), "the app leaves this box");
        }
    }

    synchronized boolean hasLinesFor(OutputQuery query) {
        LineBuffer lines = apps.get(query.app());
        return lines != null && lines.hasLinesFor(query);
    }

    synchronized OutputPage read(OutputQuery query, int mostBytes) {
        LineBuffer lines = apps.get(query.app());
        return lines == null || !lines.hasLinesFor(query) ? OutputPage.EMPTY : lines.read(query, mostBytes);
    }

    synchronized long bytes() {
        return bytes;
    }

    /** Frees a good part at once, since it looks at every app. */
    private void makeRoom() {
        long goal = MOST_BYTES - MOST_BYTES / 8;
        for (int most = LineBuffer.MOST_BYTES / 2; bytes > goal && most >= ASSURED_BYTES; most /= 2) {
            for (var each = apps.values().iterator(); bytes > goal && each.hasNext(); ) {
                LineBuffer lines = each.next();
                bytes -= lines.capacity();
                lines.shrinkTo(most);
                bytes += lines.capacity();
            }
        }
        while (bytes > goal) {
            bytes -= OVERHEAD_BYTES + apps.pollFirstEntry().getValue().capacity();
        }
    }
}
