package lamplighter.simulator.volume;

import lamplighter.simulator.check.Violation;
import org.jspecify.annotations.Nullable;

/** Once another has written the head, an owner never writes it again. No lower generation follows a higher one. */
final class OneWriter {
    private @Nullable Owner last;

    void written(Owner writer) {
        if (last != null && !last.equals(writer) && (writer.hasOpened() || writer.generation < last.generation)) {
            throw new Violation(OneWriter.class, writer + " wrote the head after " + last);
        }
        last = writer;
    }
}
