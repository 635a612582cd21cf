package lamplighter.node.admin;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
            description =
                    "Needed for writes, for an app's definition and, off loopback, for all but the health checks. To change boxes and settings too, give 'TOKEN fleet'.")
    private @Nullable String token;

    @Option(
            names = "--admin-token-file",
            paramLabel = "FILE",
            description =
                    "Reads tokens from a file, one a line, each with an optional scope after it: read, apps (the default), fleet or exec.")
    private @Nullable Path tokenFile;

    /** A server with no routes of the caller's yet, and not yet listening. */
    public AdminServer server() {
        try {
            InetSocketAddress resolved = address.resolve();
            return new AdminServer(
                    resolved, new Access(resolved.getAddress().isLoopbackAddress(), tokens()), Limits.DEFAULT);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
    }

    Map<String, Scope> tokens() {
        if (tokenFile == null) {
            var tokens = new HashMap<String, Scope>();
            if (token != null) {
                add(token, "--admin-token", tokens);
            }
            return tokens;
        }
        if (token != null) {
            throw new IllegalArgumentException("give --admin-token or --admin-token-file, not both");
        }
        try {
            return parse(Files.readAllLines(tokenFile));
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read --admin-token-file " + tokenFile, e);
        }
    }

    /** Blank lines and remarks are skipped. */
    static Map<String, Scope> parse(List<String> lines) {
        var tokens = new HashMap<String, Scope>();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).replaceFirst("^\uFEFF", "").strip();
            if (!line.isEmpty() && !line.startsWith("#")) {
                add(line, "line %d of --admin-token-file".formatted(i + 1), tokens);
            }
        }
        if (tokens.isEmpty()) {
            throw new IllegalArgumentException("--admin-token-file is empty, or has only remarks");
        }
        return tokens;
    }

    /** With no scope it has {@code apps}, which is all that a token could do before there were scopes. */
    private static void add(String text, String source, Map<String, Scope> tokens) {
        String[] words = text.split("\\s+", 2);
        Optional<Scope> scope = words.length == 1
                ? Optional.of(Scope.APPS)
                : Arrays.stream(Scope.values())
                        .filter(each -> each.toString().equals(words[1]))
                        .findAny();
        if (scope.isEmpty() || tokens.put(words[0], scope.get()) != null) {
            throw new IllegalArgumentException(
                    source + " must be a new token, and after it nothing but read, apps, fleet or exec");
        }
    }
}
