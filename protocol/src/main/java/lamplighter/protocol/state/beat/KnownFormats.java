package lamplighter.protocol.state.beat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import lamplighter.protocol.kernel.Format;

/**
 * What a box says of bucket formats (rule 22). It speaks for the edges too, since the bucket does not show which of them still run.
 *
 * @param newest the newest format that both its agent and its guard know
 * @param olderEdges the names of the edges that are linked to it, and do not know its agent's newest format
 */
public record KnownFormats(
        int newest,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<String> olderEdges) {
    /** Of a box whose release says nothing. */
    static final KnownFormats UNSTATED = new KnownFormats(Format.OLDEST, List.of());
}
