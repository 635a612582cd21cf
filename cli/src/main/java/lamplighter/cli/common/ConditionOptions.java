package lamplighter.cli.common;

import java.util.ArrayList;
import java.util.List;
import lamplighter.node.Parsing;
import lamplighter.protocol.kernel.Conditions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The flags of a change that checks its caller's {@link Conditions}. An {@link OperatorCommand} that has them passes them on. */
public final class ConditionOptions {
    @Option(
            names = "--if-match",
            paramLabel = "TAG",
            converter = Tag.class,
            description =
                    "Changes nothing unless the target still has this 'etag', as 'show --json' gave it. Repeat it for several targets.")
    private List<String> tags = new ArrayList<>();

    @Option(
            names = "--request-id",
            paramLabel = "ID",
            converter = Id.class,
            description = "Your own unique name for this change. A repeat with the same id changes nothing more.")
    private @Nullable String requestId;

    static final class Tag extends Parsing<String> {
        Tag() {
            super(text -> Conditions.checkTag(Conditions.unquoted(text)));
        }
    }

    static final class Id extends Parsing<String> {
        Id() {
            super(Conditions::checkRequestId);
        }
    }

    static Conditions of(CommandSpec command) {
        return command.mixins().values().stream()
                .map(CommandSpec::userObject)
                .filter(ConditionOptions.class::isInstance)
                .map(ConditionOptions.class::cast)
                .map(given -> new Conditions(given.tags, given.requestId))
                .findAny()
                .orElse(Conditions.NONE);
    }
}
