package lamplighter.protocol.agent.slots;

import org.jspecify.annotations.Nullable;

/** What a box found when it asked which build a tag names. */
public sealed interface ImageLookup {
    /** @param digest null on a box whose apps ignore images: the demo app, and those of the library */
    record Found(@Nullable String digest) implements ImageLookup {}

    record Missing(String why) implements ImageLookup {}
}
