package lamplighter.volume.tree;

import java.util.Objects;
import lamplighter.volume.ObjectId;
import org.jspecify.annotations.Nullable;

/** Bytes of files that never change again, and that are, or will be, one object. */
final class Pack {
    static final int MAX_BYTES = 1 << 20;

    final int size;

    /** What extents call it. */
    int handle;

    /** Until it is an object. Only an owner may make those, so an early run's packs wait here. */
    byte @Nullable [] body;

    @Nullable
    ObjectId object;

    /** How many of its bytes are in extents. */
    int live;

    /** How many reads under way need it. */
    int pins;

    Pack(int size) {
        this.size = size;
    }

    ObjectId object() {
        return Objects.requireNonNull(object);
    }
}
