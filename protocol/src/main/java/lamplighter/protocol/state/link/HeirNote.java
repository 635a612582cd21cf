package lamplighter.protocol.state.link;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.NavigableSet;
import java.util.stream.Stream;
import lamplighter.protocol.state.app.AppImage;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.beat.Cost;
import org.jspecify.annotations.Nullable;

/**
 * What an edge carries between an owner and one of its standing heirs. Each note replaces the last, and is only a hint (rule 13):
 * if it is lost or wrong, an image is fetched late or in vain.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(HeirNote.Keep.class),
    @JsonSubTypes.Type(HeirNote.Keeping.class),
    @JsonSubTypes.Type(HeirNote.Saved.class)
})
public sealed interface HeirNote {
    /** From an owner: all that this heir is to keep for it. An empty one is answered too, so it also asks how busy a box is. */
    record Keep(List<Slot> slots) implements HeirNote {}

    /**
     * @param images of its awake apps
     * @param nextImages of versions that were set for them. An heir that lacks one keeps the slot, since the app can fall back.
     * @param sequence that of its binding, if a copy is worth keeping, and otherwise 0
     */
    record Slot(int slot, Cost cost, List<AppImage> images, List<AppImage> nextImages, long sequence) {
        public Stream<AppImage> toKeep() {
            return Stream.concat(images.stream(), nextImages.stream());
        }
    }

    /** From a box that has come back, to the heir of slots that it held. This one is evidence, and is repeated in case it is lost. */
    record Saved(List<Saves> saves) implements HeirNote {}

    /**
     * From an heir.
     *
     * @param digests those of the owner's images that it has
     * @param refused the slots for which it has no room, or could not fetch an image
     * @param cpu null from an older release
     */
    record Keeping(
            NavigableSet<String> digests,
            NavigableSet<Integer> refused,
            @Nullable Cpu cpu) implements HeirNote {}

    /** The millicores that a box has, or 0 if that is not known, and those that its apps use. */
    record Cpu(long milliCores, long used) {}
}
