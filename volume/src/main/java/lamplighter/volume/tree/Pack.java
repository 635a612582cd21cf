package lamplighter.volume.tree;

import java.util.Objects;
import lamplighter.volume.ObjectId;
import org.jspecify.annotations.Nullable;

/** Bytes of files that are, or will be, one object. From then on they never change. */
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

    /** What {@link Packs#waits} was when it was sealed. Negative if it was loaded, or made by cleaning. */
    long waitsBefore = -1;

    Pack(int size) {
        this.size = size;
    }

    ObjectId object() {
        return Objects.requireNonNull(object);
    }
}
