package lamplighter.protocol.agent.slots;

import java.util.List;
import lamplighter.protocol.state.app.Definition;
import org.jspecify.annotations.Nullable;

/** What a box found when it asked which build a tag names. */
public sealed interface ImageLookup {
    /**
     * @param digest null on a box whose apps ignore images: the demo app, and those of the library
     * @param folders those that the image declares as a {@code VOLUME}
     */
    record Found(@Nullable String digest, List<String> folders) implements ImageLookup {
        public Found(@Nullable String digest) {
            this(digest, List.of());
        }

        /** That version, with what it lacked. A digest that it has stands. */
        public Definition complete(Definition version) {
            return (version.lacksDigest() ? version.pinnedTo(digest) : version).declaring(folders);
        }
    }

    record Missing(String why) implements ImageLookup {}
}
