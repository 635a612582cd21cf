package lamplighter.node.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import lamplighter.node.HostPort;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The flags of the admin port. */
public final class AdminOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--admin",
            required = true,
            paramLabel = "H:P",
            converter = HostPort.Converter.class,
            description = "Where health checks, metrics and the API listen.")
    private HostPort address;

    @Option(
            names = "--admin-token",
            paramLabel = "TOKEN",
            description = "Needed for writes and, off loopback, for all but the health checks.")
    private @Nullable String token;

    @Option(names = "--admin-token-file", paramLabel = "FILE", description = "Reads that token from a file.")
    private @Nullable Path tokenFile;

    /** A server with no routes of the caller's yet, and not yet listening. */
    public AdminServer server() {
        try {
            return new AdminServer(address.resolve(), token());
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
    }

    private @Nullable String token() {
        if (tokenFile == null) {
            return token;
        }
        if (token != null) {
            throw new IllegalArgumentException("give --admin-token or --admin-token-file, not both");
        }
        try {
            return Files.readString(tokenFile).strip();
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read --admin-token-file " + tokenFile, e);
        }
    }
}
