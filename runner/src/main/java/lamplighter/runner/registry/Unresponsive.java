package lamplighter.runner.registry;

import java.io.IOException;
import java.time.Duration;

/** A registry has used up a request's patience. Another request to it would now fare no better. */
public final class Unresponsive extends IOException {
    private static final long serialVersionUID = 1;

    Unresponsive(String message) {
        super(message);
    }

    static Unresponsive silentFor(Duration time) {
        return new Unresponsive("its registry has sent nothing for " + time.toSeconds() + " s");
    }
}
