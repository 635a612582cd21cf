package lamplighter.apps;

import java.time.Duration;
import lamplighter.protocol.state.app.Definition;
import org.jspecify.annotations.Nullable;

/**
 * How an app lives: what its definition says, and the box's flags where that is silent.
 *
 * @param readyPath null if to accept a connection is to be ready
 */
record Habits(
        Duration idleTimeout, boolean alwaysOn, @Nullable String readyPath, boolean keepAlive) {
    static Habits of(Definition own, Definition defaults, Duration idleTimeout) {
        return new Habits(
                own.idleTimeout().orElse(idleTimeout),
                own.alwaysOn().or(defaults::alwaysOn).orElse(false),
                own.readyPath().or(defaults::readyPath).orElse(null),
                own.keepAlive().or(defaults::keepAlive).orElse(false));
    }
}
