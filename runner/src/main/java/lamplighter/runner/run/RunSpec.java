package lamplighter.runner.run;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an app's definition asks of a run. Where it asks nothing, the box's flags decide.
 *
 * @param digest in hexadecimal: the build of its image that this version has
 * @param variables with its secrets in the clear
 * @param stopTimeoutMillis in place of the box's. A guard of format 3 ignores it.
 * @param port a container's, in place of its image's
 */
public record RunSpec(
        long version,
        @Nullable String image,
        @Nullable String digest,
        List<String> command,
        Map<String, String> variables,
        Limits limits,
        @Nullable Long stopTimeoutMillis,
        @Nullable Integer port) {
    public static final RunSpec NONE = new RunSpec(0, null, null, List.of(), Map.of(), Limits.NONE, null, null);

    /** The guard keeps one for each run. */
    public RunSpec {
        command = Packed.list(command);
        variables = Packed.map(variables);
    }

    @Override
    public String toString() {
        return "version " + version;
    }
}
