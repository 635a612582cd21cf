package lamplighter.box;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import lamplighter.apps.AppGuard;
import lamplighter.box.apps.TrafficThread;
import lamplighter.box.cloud.CloudOptions;
import lamplighter.box.usage.UsageMeter;
import lamplighter.keeper.fuse.StalePages;
import lamplighter.node.BucketOptions;
import lamplighter.node.ClockSkewOption;
import lamplighter.node.Durations;
import lamplighter.node.HostPort;
import lamplighter.node.LogOptions;
import lamplighter.node.SizeConverter;
import lamplighter.node.admin.AdminOptions;
import lamplighter.node.admin.AdminServer;
import lamplighter.node.secrets.SecretKeyOption;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.runner.guard.RunnerSettings;
import lamplighter.runner.meter.LinuxMachine;
import lamplighter.runner.volumes.KeeperLink;
import lamplighter.transport.tls.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The flags of one box. */
final class BoxOptions {
    /** Every roster carries them. */
    private static final int MOST_LABELS = 32;

    private static final int MOST_METRICS_APPS = 1000;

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
            paramLabel = "H:P",
            converter = HostPort.Converter.class,
            description = "Where edges connect. Nobody else is let in.")
    private @Nullable HostPort listen;

    @Option(
            names = "--dial-out",
            description = "In place of --listen: opens no port, and connects to each edge's --box-listen.")
    private boolean dialOut;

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

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description =
                    "Holds nothing that cannot be lost. By it a restarted box tells that the bucket was restored.")
    private Path data;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description = "What all its apps may use (default: what the machine or its cgroup has, less a reserve).")
    private @Nullable Long memory;

    @Option(
            names = "--label",
            paramLabel = "KEY=VALUE",
            description = "Something that apps can require of their box, such as gpu=yes. Repeatable.")
    private List<String> labels = new ArrayList<>();

    @Mixin
    SecretKeyOption secrets;

    @Mixin
    AppOptions apps;

    @Mixin
    WakeOptions wakes;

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
    private Duration healthInterval = Duration.ofSeconds(2);

    @Option(
            names = "--max-requests",
            paramLabel = "N",
            description = "The most requests and streams at once (default: one for each MiB of heap).")
    private int maxRequests = AgentSettings.DEFAULT_MAX_REQUESTS;

    @Option(
            names = "--metrics-apps",
            paramLabel = "N",
            description = "How many apps have series of their own in /metrics, up to 21 each (default: 50).")
    private int metricsApps = 50;

    @Mixin
    CloudOptions cloud;

    @Mixin
    private AdminOptions admin;

    @Mixin
    BucketOptions bucket;

    @Mixin
    ClockSkewOption skew;

    @Mixin
    LogOptions log;

    private @Nullable LinuxMachine machine;

    /** Checks what picocli cannot, before anything is started. Returns how apps run: empty for the demo app. */
    Optional<RunnerSettings> check() throws IOException {
        try {
            if (dialOut == (listen != null)) {
                throw new IllegalArgumentException("Give exactly one of --listen and --dial-out");
            }
            settings();
            healthCommand();
            cloud.check();
            apps.environment(name, pool);
            if (metricsApps < 0 || metricsApps > MOST_METRICS_APPS) {
                throw new IllegalArgumentException("--metrics-apps must be from 0 to " + MOST_METRICS_APPS);
            }
            if (healthInterval.isZero()) {
                throw new IllegalArgumentException("--health-interval must be more than zero");
            }
            Optional<RunnerSettings> runner = apps.runner(name, pool, data, wakes.check(), this::isOnLoopback);
            makeDataFolder();
            return runner;
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
    }

    /** Only for a box's first agent. An upgrade in place can be given no new flag, and its apps run there already. */
    void checkFreezer() throws IOException {
        if (apps.couldOutlastAPause()) {
            throw new ParameterException(
                    command.commandLine(),
                    "This box is in a cgroup of v1's freezer. If that pauses it, as 'docker pause' does, its apps outlast its lease."
                            + " Run it outside that cgroup, or on a machine with only cgroup v2. If it is never paused, add --allow-v1-freezer");
        }
    }

    /** For an upgrade of a box that has kept volumes. Its next keeper would refuse them on such a kernel, and their apps would go dark. */
    void checkKernelForVolumes() throws InterruptedException {
        try {
            if (Files.exists(data.resolve(KeeperLink.CACHE)) && StalePages.areShown()) {
                throw new IllegalStateException("this box has kept volumes, and " + StalePages.COMPLAINT);
            }
        } catch (IOException _) {
            // It cannot mount a volume, so it serves none.
        }
    }

    private boolean isOnLoopback() {
        URI endpoint = bucket.config().endpoint();
        return endpoint != null
                && listen != null
                && Stream.of(
                                listen.host(),
                                Objects.requireNonNullElse(advertise, listen).host(),
                                endpoint.getHost())
                        .map(host -> host.equals("localhost")
                                ? NetUtil.LOCALHOST
                                : NetUtil.createInetAddressFromIpAddressString(host))
                        .allMatch(address -> address != null && address.isLoopbackAddress());
    }

    UsageMeter.Settings usage() {
        return new UsageMeter.Settings(name, data.resolve("usage"), metricsApps, skew.clock());
    }

    Path uploads() {
        return data.resolve("uploads");
    }

    private void makeDataFolder() {
        try {
            Files.createDirectories(data);
        } catch (IOException e) {
            throw new IllegalArgumentException("--data: cannot make the folder " + data, e);
        }
    }

    private AgentSettings settings() {
        return new AgentSettings(
                name,
                pool,
                weight,
                labels(),
                machine().capacity(),
                listen,
                advertise,
                bucket.config(),
                skew.clock(),
                apps.timeouts(),
                maxRequests);
    }

    LinuxMachine machine() {
        if (machine == null) {
            if (memory != null && memory < 1 << 20) {
                throw new IllegalArgumentException("--memory must be at least 1MiB");
            }
            machine = new LinuxMachine(memory, data);
        }
        return machine;
    }

    private SortedMap<String, String> labels() {
        if (labels.size() > MOST_LABELS) {
            throw new IllegalArgumentException("--label: a box has at most " + MOST_LABELS);
        }
        var all = new TreeMap<>(secrets.keys().labels());
        if (!apps.hasDefaultApp()) {
            all.putAll(Map.ofEntries(Profile.NO_DEFAULT_APP));
        }
        for (String label : labels) {
            String[] parts = label.split("=", 2);
            if (parts.length < 2) {
                throw new IllegalArgumentException("--label: '" + label + "' is not KEY=VALUE");
            }
            if (all.put(Profile.checkName("label", parts[0]), Profile.checkName("label", parts[1])) != null) {
                throw new IllegalArgumentException("--label: " + parts[0] + " is given twice");
            }
        }
        return all;
    }

    /** An agent with its ports open and its health checked, which has yet to start. */
    Agent open(Identity identity, TrafficThread traffic, AppGuard guard, Agent.AppKind kind) throws IOException {
        AdminServer server = admin.server();
        var remembered = new MemoryFile(
                data, bucket.location() + " at " + bucket.config().endpoint());
        Runtime.getRuntime().addShutdownHook(new Thread(remembered::flush));
        var pages = new PageFiles(data.resolve("pages"), PageFiles.USUAL_BYTES);
        var agent = new Agent(
                settings(), identity, traffic, guard, kind, remembered, new LogbookFile(data, Path.of("/")), pages);
        var _ = agent.acting.thenRun(pages::inherit);
        agent.node.onMove(remembered::follow);
        agent.serveAdmin(server);
        healthCommand()
                .map(program -> new HealthCheck(
                        program, apps.environment(name, pool), healthInterval, traffic, agent::setHealthy))
                .ifPresent(check -> {
                    var _ = agent.acting.thenRun(() -> check.start(agent.isHealthy()));
                    var _ = agent.retired.thenRun(check::stop);
                });
        return agent;
    }

    private Optional<String> healthCommand() {
        return Optional.ofNullable(healthCommand).map(program -> AppOptions.program("--health-command", program));
    }

    List<String> guardCommand() {
        String launcher = System.getProperty("lamplighter.launcher");
        if (launcher == null) {
            throw new ParameterException(command.commandLine(), "Start a box through bin/lamplighter");
        }
        var line = new ArrayList<>(List.of(launcher, "guard", "--name=" + name));
        line.addAll(bucket.arguments());
        line.addAll(skew.arguments());
        line.addAll(log.arguments());
        return line;
    }
}
