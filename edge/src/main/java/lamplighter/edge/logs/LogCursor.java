package lamplighter.edge.logs;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.google.common.io.BaseEncoding;
import java.util.Optional;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.link.OutputLine;
import lamplighter.protocol.state.link.OutputQuery;

/**
 * How far a reader has come in one app's output: the box, generation, position and kind of its last line. It holds all that an edge needs, so
 * any edge takes it.
 *
 * @param slotGeneration up to this generation of that slot, the reader has missed no owner without being told
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"app", "box", "generation", "position", "kind", "slot", "slotGeneration"})
public record LogCursor(
        AppId app, String box, long generation, long position, OutputLine.Kind kind, int slot, long slotGeneration) {
    private static final int NO_SLOT = -1;

    public LogCursor {
        Profile.checkName("box", box);
    }

    /** Before the app's first line. */
    public static LogCursor start(AppId app) {
        return new LogCursor(app, "none", 0, 0, OutputLine.Kind.LEFT, NO_SLOT, 0);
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
        return new LogCursor(app, linesBox, line.generation(), line.position(), line.kind(), slot, slotGeneration);
    }

    LogCursor knowingOwnersUpTo(int presentSlot, long presentGeneration) {
        return new LogCursor(app, box, generation, position, kind, presentSlot, presentGeneration);
    }
}
