package lamplighter.protocol.state.beat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.SortedMap;
import lamplighter.protocol.state.app.AppId;
import org.jspecify.annotations.Nullable;

/**
 * What a box says of preparing apps, if its apps gain from that. It never decides who may serve.
 *
 * @param standingHeirs for each of its awake slots, the number of the member that keeps the slot's images
 * @param arriving the slots that others are to hand over to it
 * @param waiting its own slots that go on serving because their heirs are not ready
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Readiness(
        @JsonSetter(nulls = Nulls.AS_EMPTY) SortedMap<Integer, Integer> standingHeirs,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Arriving> arriving,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Waiting> waiting) {

    /**
     * @param from the number of its owner
     * @param failure why one of its apps could not be prepared at the last try
     */
    public record Arriving(
            int slot,
            int from,
            List<Prepared> prepared,
            @Nullable String failure) {}

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"app", "version"})
    public record Prepared(AppId app, long version) {}

    /**
     * @param awaits in words that follow "waiting for"
     * @param slowTaker that box, if the slot cannot wait for it much longer, and has a standing heir that is ready
     */
    public record Waiting(int slot, String awaits, @Nullable String slowTaker) {}
}
