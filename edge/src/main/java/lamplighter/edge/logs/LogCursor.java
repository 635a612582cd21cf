package lamplighter.edge.logs;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.google.common.io.BaseEncoding;
import java.util.Optional;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.link.OutputLine;
import lamplighter.protocol.state.link.OutputQuery;
import org.jspecify.annotations.Nullable;

/**
 * How far a reader has come in one app's output: the box, generation, position and kind of its last line. It holds all that an edge needs, so
 * any edge takes it.
 *
 * @param slotGeneration up to this generation of that slot, the reader has missed no owner without being told
 * @param move the {@link #lastMoveOf} the app by then, since it may leave that slot and return. Null from an edge of 0.7.0.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"app", "box", "generation", "position", "kind", "slot", "slotGeneration", "move"})
public record LogCursor(
        AppId app,
        String box,
        long generation,
        long position,
        OutputLine.Kind kind,
        int slot,
        long slotGeneration,
        @Nullable Long move) {
    private static final int NO_SLOT = -1;

    public LogCursor {
        Profile.checkName("box", box);
    }

    /** Before the app's first line. */
    public static LogCursor start(AppId app) {
        return new LogCursor(app, "none", 0, 0, OutputLine.Kind.LEFT, NO_SLOT, 0, null);
    }

    public static LogCursor parse(String text) {
        return Optional.of(text)
                .filter(BaseEncoding.base64Url()::canDecode)
                .flatMap(_ -> Json.decode(BaseEncoding.base64Url().decode(text), LogCursor.class))
                .orElseThrow(() -> new IllegalArgumentException("since must be the cursor of an earlier answer"));
    }

    public String text() {
        return BaseEncoding.base64Url().omitPadding().encode(Json.encode(this));
    }

    /** Whether its box has said that no more lines follow there. */
    boolean hasLeft() {
        return kind == OutputLine.Kind.LEFT;
    }

    OutputQuery query(long waitMillis) {
        return new OutputQuery(app, generation, position, waitMillis);
    }

    LogCursor after(String linesBox, OutputLine line) {
        return new LogCursor(
                app, linesBox, line.generation(), line.position(), line.kind(), slot, slotGeneration, move);
    }

    LogCursor knowingOwnersUpTo(AppRow row, long presentGeneration) {
        return new LogCursor(app, box, generation, position, kind, row.slot(), presentGeneration, lastMoveOf(row));
    }

    /** False for a new reader, until it has caught up. */
    boolean knowsOwners() {
        return slot != NO_SLOT;
    }

    /** Whether the app has had no other slot since, so that the slot's generation counts all its owners. */
    boolean countsOwnersOf(AppRow row) {
        return slot == row.slot() && (move == null || move == lastMoveOf(row));
    }

    private static long lastMoveOf(AppRow row) {
        AppRow.Move last = row.move();
        return last == null ? 0 : last.began();
    }
}
