package lamplighter.protocol.state.link;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;

/**
 * A line that an app has written, or its box's word about the app.
 *
 * @param generation the one at which its run began
 * @param position rises with each line that the box keeps
 * @param text has no control characters
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"kind", "epochMillis", "generation", "position", "version", "text"})
public record OutputLine(Kind kind, long epochMillis, long generation, long position, long version, String text) {
    public enum Kind {
        STDOUT,
        STDERR,
        START,
        END,
        /** The app wrote beyond its rate. */
        DROPPED,
        /** The box has given the app up. */
        LEFT
    }
}
