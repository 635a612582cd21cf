package lamplighter.simulator.volume;

import java.nio.ByteBuffer;
import java.util.Map;
import lamplighter.volume.ObjectId;
import org.jspecify.annotations.Nullable;

/** One state of the model file system: numbered blocks, each in an object. It is known by its number, which is all that its root holds. */
record Tree(int number, @Nullable Tree parent, Map<Integer, ObjectId> blocks) {
    static final Tree EMPTY = new Tree(0, null, Map.of());

    byte[] root() {
        return number == 0
                ? new byte[0]
                : ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }

    /** Whether this is the other, or came from it by further changes. */
    boolean follows(Tree other) {
        Tree step = this;
        while (step != null && step.number > other.number) {
            step = step.parent;
        }
        return step != null && step.number == other.number;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Tree tree && tree.number == number;
    }

    @Override
    public int hashCode() {
        return number;
    }

    @Override
    public String toString() {
        return "tree " + number;
    }
}
