package lamplighter.simulator.volume;

import lamplighter.simulator.check.Violation;
import org.jspecify.annotations.Nullable;

/** Once another has written the head, an owner never writes it again. No lower generation follows a higher one. */
final class OneWriter {
    private @Nullable Actor last;
    private long generation;

    void written(Actor writer) {
        if (writer instanceof Owner owner) {
            if (last != null && !last.equals(owner) && (owner.hasOpened() || owner.generation < generation)) {
                throw new Violation(OneWriter.class, writer + " wrote the head after " + last);
            }
            generation = owner.generation;
        }
        last = writer;
    }
}
