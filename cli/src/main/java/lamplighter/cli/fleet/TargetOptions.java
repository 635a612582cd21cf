package lamplighter.cli.fleet;

import java.util.List;
import lamplighter.cli.common.Converters;
import lamplighter.operator.fleet.DrainTarget;
import lamplighter.protocol.state.cluster.Profile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** What {@code drain} and {@code undrain} act on. */
final class TargetOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Parameters(paramLabel = "BOX", arity = "0..*", description = "The boxes' names.")
    private @Nullable List<String> boxes;

    @Option(
            names = "--pool",
            paramLabel = "P",
            converter = Converters.Pool.class,
            description = "Every box that is in this pool, or joins it.")
    private @Nullable String pool;

    DrainTarget target() {
        if (boxes != null && pool == null) {
            return DrainTarget.boxes(boxes.stream().map(this::checked).toList());
        } else if (boxes == null && pool != null) {
            return DrainTarget.pool(pool);
        }
        throw new ParameterException(command.commandLine(), "give either one or more BOX names, or --pool");
    }

    /** Not by a converter: picocli would report a bad name among optional ones only as unmatched. */
    private String checked(String box) {
        try {
            return Profile.checkName("box", box);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
    }
}
