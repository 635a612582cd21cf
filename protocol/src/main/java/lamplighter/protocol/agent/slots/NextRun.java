package lamplighter.protocol.agent.slots;

import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import org.jspecify.annotations.Nullable;

/**
 * The version that an app's next run is of.
 *
 * @param fallback what is tried if that fails to start, as {@link Versions#fallback} says
 */
public record NextRun(Definition definition, @Nullable Definition fallback) {
    public static final NextRun UNDEFINED = new NextRun(Definition.NONE, null);

    /** Whether it was set, and has yet to take over from an older version. */
    public boolean isUntried() {
        return fallback != null && fallback.version() < definition.version();
    }

    static NextRun of(Versions versions) {
        return new NextRun(versions.next(), versions.fallback());
    }
}
