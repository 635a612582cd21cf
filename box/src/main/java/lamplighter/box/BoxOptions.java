package lamplighter.box;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import lamplighter.box.process.RunnerSettings;
import lamplighter.node.BucketOptions;
import lamplighter.node.ClockSkewOption;
import lamplighter.node.Durations;
import lamplighter.node.HostPort;
import lamplighter.node.LogOptions;
import lamplighter.node.admin.AdminOptions;
import lamplighter.protocol.cluster.Profile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The flags of one box. */
final class BoxOptions {
    /** About the most that one request holds: its headers, and a buffer in each direction. */
    private static final long BYTES_PER_REQUEST = 256 * 1024;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--name",
            required = true,
            paramLabel = "N",
            description = "Unique in the fleet; kept across restarts.")
    String name;

    @Option(names = "--pool", required = true, paramLabel = "P", description = "The site or pool that the box is in.")
    private String pool;

    @Option(
            names = "--listen",
            required = true,
            paramLabel = "H:P",
            converter = HostPort.Converter.class,
            description = "Where edges connect. Nobody else is let in.")
    HostPort listen;

    @Option(
            names = "--advertise",
            paramLabel = "H:P",
            converter = HostPort.Converter.class,
            description = "That address as edges see it (default: --listen).")
    private @Nullable HostPort advertise;

    @Option(
            names = "--weight",
            paramLabel = "W",
            description = "This box's share of the apps, relative to the others (default: 1).")
    private double weight = 1;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Holds nothing that cannot be lost.")
    private Path data;

    @Mixin
    AppOptions apps;

    @Option(
            names = "--health-command",
            paramLabel = "PROGRAM",
            description = "While it fails three times in a row, the box gives up its apps.")
    private @Nullable String healthCommand;

    @Option(
            names = "--health-interval",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description = "The pause between two runs of it (default: 2s).")
    Duration healthInterval = Duration.ofSeconds(2);

    @Option(
            names = "--max-requests",
            paramLabel = "N",
            description = "The most requests and streams at once (default: one for each 256 KiB of heap).")
    int maxRequests = Math.clamp(Runtime.getRuntime().maxMemory() / BYTES_PER_REQUEST, 16, 16_384);

    @Mixin
    AdminOptions admin;

    @Mixin
    BucketOptions bucket;

    @Mixin
    ClockSkewOption skew;

    @Mixin
    LogOptions log;

    /** Checks what picocli cannot, before anything is started. Returns how apps run: empty for the demo app. */
    Optional<RunnerSettings> check() throws IOException {
        try {
            profile(listen.resolve(), "");
            healthCommand();
            apps.environment(name);
            bucket.config();
            if (maxRequests < 1 || healthInterval.isZero()) {
                throw new IllegalArgumentException("--max-requests and --health-interval must be more than zero");
            }
            Optional<RunnerSettings> runner = apps.runner(name, identity(), data);
            makeDataFolder();
            return runner;
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
    }

    private void makeDataFolder() {
        try {
            Files.createDirectories(data);
        } catch (IOException e) {
            throw new IllegalArgumentException("--data: cannot make the folder " + data, e);
        }
    }

    Profile profile(InetSocketAddress bound, String key) {
        if (advertise == null && bound.getAddress().isAnyLocalAddress()) {
            throw new IllegalArgumentException("Edges cannot connect to " + listen + ": add --advertise HOST:PORT");
        }
        if (advertise != null && advertise.port() == 0) {
            throw new IllegalArgumentException("--advertise needs a port other than 0");
        }
        HostPort address = advertise != null ? advertise : new HostPort(listen.host(), bound.getPort());
        String version = BoxOptions.class.getPackage().getImplementationVersion();
        return new Profile(name, pool, address.toString(), key, weight, Objects.requireNonNullElse(version, "dev"));
    }

    Optional<String> healthCommand() {
        return Optional.ofNullable(healthCommand).map(program -> AppOptions.program("--health-command", program));
    }

    List<String> guardCommand() {
        String launcher = System.getProperty("lamplighter.launcher");
        if (launcher == null) {
            throw new ParameterException(command.commandLine(), "Start a box through bin/lamplighter");
        }
        var line = new ArrayList<>(List.of(launcher, "guard", "--name=" + name, "--identity=" + identity()));
        line.addAll(bucket.arguments());
        line.addAll(skew.arguments());
        line.addAll(log.arguments());
        return line;
    }

    /** The same after a restart, a reboot or a wiped disk; different for another box, or for another cluster. */
    private String identity() {
        String text = name + "\n" + bucket.location() + "\n" + bucket.config().endpoint();
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
    }
}
