package lamplighter.protocol.agent.slots;

import java.util.List;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import org.jspecify.annotations.Nullable;

/**
 * The version that an app's next run is of.
 *
 * @param fallback what is tried if that fails to start, as {@link Versions#fallback} says
 * @param served the versions that are known to have served, newest first
 */
public record NextRun(Definition definition, @Nullable Definition fallback, List<Definition> served) {
    public static final NextRun UNDEFINED = new NextRun(Definition.NONE, null);

    /** Of which the older has served. */
    public NextRun(Definition definition, @Nullable Definition fallback) {
        this(
                definition,
                fallback,
                List.of(fallback != null && fallback.version() < definition.version() ? fallback : definition));
    }

    /** Whether it was set, and has yet to take over from an older version. */
    public boolean isUntried() {
        return fallback != null && fallback.version() < definition.version();
    }

    static NextRun of(Versions versions) {
        return new NextRun(versions.next(), versions.fallback(), versions.kept());
    }
}
