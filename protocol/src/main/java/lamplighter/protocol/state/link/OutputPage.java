package lamplighter.protocol.state.link;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A box's answer to an {@link OutputQuery}.
 *
 * @param resumes whether these directly follow the line that the query names
 * @param missed whether the box no longer has some of the lines that came before these
 * @param more whether further lines are ready
 * @param refusal why the box cannot tell
 */
public record OutputPage(
        List<OutputLine> lines,
        boolean resumes,
        boolean missed,
        boolean more,
        @Nullable String refusal) {
    public static final OutputPage EMPTY = new OutputPage(List.of(), false, false, false, null);

    public static OutputPage refused(String why) {
        return new OutputPage(List.of(), false, false, false, why);
    }
}
