package lamplighter.protocol.state.link;

import com.fasterxml.jackson.annotation.JsonInclude;
import lamplighter.protocol.state.app.VolumeMark;
import org.jspecify.annotations.Nullable;

/**
 * How far a slot's binding had come when a reply left its box. The bucket had acknowledged that much.
 *
 * @param sequence of the last write to the binding by a box
 * @param saved the same for the volume of the app that replied, if it has one
 */
public record BindingVersion(
        long generation,
        long sequence,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable VolumeMark saved) {
    public BindingVersion(long generation, long sequence) {
        this(generation, sequence, null);
    }

    public BindingVersion with(@Nullable VolumeMark mark) {
        return new BindingVersion(generation, sequence, mark);
    }

    public boolean isAfter(BindingVersion other) {
        return generation > other.generation || (generation == other.generation && sequence > other.sequence);
    }
}
