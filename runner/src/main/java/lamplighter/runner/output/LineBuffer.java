package lamplighter.runner.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import lamplighter.protocol.state.link.OutputLine;
import lamplighter.protocol.state.link.OutputPage;
import lamplighter.protocol.state.link.OutputQuery;

/** One app's latest lines, packed in one array. As objects they would lengthen the guard's collections, and with them a freeze. */
final class LineBuffer {
    static final int MOST_BYTES = 256 << 10;

    private static final int LEAST_BYTES = 512;
    private static final List<OutputLine.Kind> KINDS = List.of(OutputLine.Kind.values());

    // Where each field lies in a line's record.
    private static final int GENERATION = 0;
    private static final int POSITION = 8;
    private static final int VERSION = 16;
    private static final int TIME = 24;
    private static final int LENGTH = 32;
    private static final int KIND = 36;
    private static final int TEXT = 37;

    private ByteBuffer records = ByteBuffer.allocate(LEAST_BYTES);
    private int last;
    private long droppedGeneration = -1;
    private long droppedPosition;

    int capacity() {
        return records.capacity();
    }

    void add(OutputLine line) {
        byte[] text = line.text().getBytes(UTF_8);
        int size = TEXT + text.length;
        if (size > records.remaining()) {
            int capacity = Math.clamp(2L * (records.position() + size), capacity(), MOST_BYTES);
            repack(capacity, capacity * 3 / 4 - size);
        }
        last = records.position();
        records.putLong(line.generation())
                .putLong(line.position())
                .putLong(line.version())
                .putLong(line.epochMillis())
                .putInt(text.length)
                .put((byte) KINDS.indexOf(line.kind()))
                .put(text);
    }

    void noteDroppedBefore(OutputLine first) {
        droppedGeneration = first.generation();
        droppedPosition = first.position() - 1;
    }

    /** Drops the oldest lines, but never the last. */
    void shrinkTo(int capacity) {
        if (capacity() > capacity && records.position() - last <= capacity) {
            repack(capacity, capacity);
        }
    }

    private void repack(int capacity, int mostKept) {
        int end = records.position();
        int from = 0;
        for (; end - from > mostKept; from = after(from)) {
            droppedGeneration = records.getLong(from + GENERATION);
            droppedPosition = records.getLong(from + POSITION);
        }
        byte[] bytes = records.array();
        records =
                (capacity == capacity() ? records.clear() : ByteBuffer.allocate(capacity)).put(bytes, from, end - from);
        last -= from;
    }

    OutputLine last() {
        return lineAt(last);
    }

    boolean hasLinesFor(OutputQuery query) {
        return isWanted(last, query);
    }

    /** It gives at least one line, if there is any. */
    OutputPage read(OutputQuery query, int mostBytes) {
        var lines = new ArrayList<OutputLine>();
        boolean resumes = query.names(droppedGeneration, droppedPosition);
        int next = 0;
        for (int size = 0; next < records.position() && size < mostBytes; next = after(next)) {
            if (isWanted(next, query)) {
                lines.add(lineAt(next));
                size += after(next) - next;
            } else {
                resumes |= query.names(records.getLong(next + GENERATION), records.getLong(next + POSITION));
            }
        }
        return new OutputPage(
                lines, resumes, query.wants(droppedGeneration, droppedPosition), next < records.position(), null);
    }

    private boolean isWanted(int record, OutputQuery query) {
        return query.wants(records.getLong(record + GENERATION), records.getLong(record + POSITION));
    }

    private int after(int record) {
        return record + TEXT + records.getInt(record + LENGTH);
    }

    private OutputLine lineAt(int record) {
        return new OutputLine(
                KINDS.get(records.get(record + KIND)),
                records.getLong(record + TIME),
                records.getLong(record + GENERATION),
                records.getLong(record + POSITION),
                records.getLong(record + VERSION),
                new String(records.array(), record + TEXT, records.getInt(record + LENGTH), UTF_8));
    }
}
