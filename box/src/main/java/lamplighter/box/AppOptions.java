package lamplighter.box;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import lamplighter.apps.AppTimeouts;
import lamplighter.box.apps.Ports;
import lamplighter.node.Durations;
import lamplighter.node.HostPort;
import lamplighter.node.Parsing;
import lamplighter.runner.cgroups.BoxCgroup;
import lamplighter.runner.cgroups.Cgroup;
import lamplighter.runner.cgroups.OwnCgroup;
import lamplighter.runner.commands.Command;
import lamplighter.runner.drivers.Driver;
import lamplighter.runner.guard.RunnerSettings;
import lamplighter.runner.linux.Priority;
import lamplighter.runner.process.Program;
import lamplighter.runner.run.RunKind;
import lamplighter.runner.sockets.SocketTable;
import lamplighter.runner.users.AppUser;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that say what a box's apps are and how they run. A bad one is an {@link IllegalArgumentException}. */
final class AppOptions {
    /** An image that saves under Docker may need all of it. */
    private static final Duration DOCKERS_STOP_TIMEOUT = Duration.ofSeconds(10);

    /** The only variables of the agent's that an app gets unasked. */
    private static final List<String> INHERITED = List.of("PATH", "LANG", "LC_ALL", "TZ");

    /** Added to those, unless the app runs as another user. */
    private static final List<String> PERSONAL = List.of("HOME", "TMPDIR");

    private static final HostPort ANY_LOOPBACK_PORT = new HostPort("127.0.0.1", 0);

    /** Its number is fixed in the kernel. */
    private static final String MACHINES_PID_NAMESPACE = "pid:[4026531836]";

    @Mixin
    private ContainerOptions containers;

    @Option(
            names = "--app-command",
            paramLabel = "PROGRAM",
            description = "Is run when a sleeping app is asked for, and must listen on 127.0.0.1:$PORT.")
    private @Nullable String command;

    @Option(
            names = "--app-driver",
            paramLabel = "PROGRAM",
            description = "Is run with start or stop, for apps that outlive the command that starts them.")
    private @Nullable String driver;

    @Option(names = "--demo-app", description = "Serves every app as a counter inside the agent.")
    private boolean demo;

    @Option(
            names = "--app-user",
            paramLabel = "USER",
            description =
                    "Runs --app-command as this user, or for BASE+[COUNT] gives each app one of 65,536 or COUNT ids"
                            + " (default, for an agent that is root: a user for each app).")
    private @Nullable String user;

    @Option(
            names = "--app-user-dir",
            paramLabel = "DIR",
            defaultValue = "/var/lib/lamplighter-users",
            description =
                    "Records which app has which user id. Keep it as long as the apps' files (default: ${DEFAULT-VALUE}).")
    private Path userRecords;

    @Option(
            names = "--allow-shared-user",
            description =
                    "Runs --app-command though apps cannot each have a user: the agent is not root, or only root can reach the program.")
    private boolean allowSharedUser;

    // Needs no privileges. Off, since a process that leaves its group is never stopped. For trials: journal/cgroups.md.
    @Option(
            names = "--without-cgroups",
            description =
                    "For trials: holds each app only by its process group. A process that leaves it is never stopped.")
    private boolean withoutCgroups;

    // Lets a box run in Docker on a hybrid machine. Off, since a pause there outlasts the lease. For a box that is
    // never
    // paused: journal/bugs/K39-v1-freezer-runs-apps-for-an-instant.md.
    @Option(
            names = "--allow-v1-freezer",
            description =
                    "Runs apps though cgroup v1's freezer can pause this box. After a pause they run for an instant beside their successors.")
    private boolean allowV1Freezer;

    @Option(
            names = "--app-env",
            paramLabel = "NAME[=VALUE]",
            description =
                    "One more variable for apps and the health command; without a value, the agent's. Repeatable.")
    private List<String> variables = new ArrayList<>();

    @Option(
            names = "--app-ports",
            paramLabel = "FIRST-LAST",
            defaultValue = "28000-31999",
            converter = PortsConverter.class,
            description = "Where $PORT comes from (default: ${DEFAULT-VALUE}).")
    Ports ports;

    @Option(
            names = "--state-listen",
            paramLabel = "H:P",
            converter = HostPort.Converter.class,
            description = "Where apps reach the state API (default: a free port on loopback).")
    HostPort stateAddress = ANY_LOOPBACK_PORT;

    @Option(
            names = "--max-awake",
            paramLabel = "N",
            description = "The most apps that run at once (default: ${DEFAULT-VALUE}).")
    int maxAwake = 500;

    @Option(
            names = "--idle-timeout",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description = "An app without requests for this long is put to sleep (default: 5m).")
    private Duration idleTimeout = AppTimeouts.DEFAULT.idle();

    @Option(
            names = "--drain-timeout",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description = "How long requests may take to finish when their app moves (default: 10s).")
    private Duration drainTimeout = AppTimeouts.DEFAULT.drain();

    @Option(
            names = "--start-timeout",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description = "How long an app may take to listen (default: 30s).")
    private Duration startTimeout = AppTimeouts.DEFAULT.start();

    @Option(
            names = "--stop-timeout",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description =
                    "How long an app may take to exit when asked, unless its definition says (default: 10s for containers, otherwise 3s).")
    private @Nullable Duration stopTimeout;

    AppTimeouts timeouts() {
        return new AppTimeouts(startTimeout, idleTimeout, drainTimeout, stopTimeout());
    }

    private Duration stopTimeout() {
        return requireNonNullElse(
                stopTimeout, containers.areAsked() ? DOCKERS_STOP_TIMEOUT : AppTimeouts.DEFAULT.stop());
    }

    /**
     * Empty for the demo app.
     *
     * @param onLoopback whether the box, its edges and its bucket can only be on this machine
     */
    Optional<RunnerSettings> runner(
            String box, String pool, Path data, @Nullable String prepare, BooleanSupplier onLoopback)
            throws IOException {
        if (Stream.of(containers.areAsked(), command != null, driver != null, demo)
                        .filter(given -> given)
                        .count()
                != 1) {
            throw new IllegalArgumentException(
                    "Give exactly one of --app-runtime, --app-command, --app-driver and --demo-app");
        }
        if (maxAwake < 1 || startTimeout.isZero()) {
            throw new IllegalArgumentException("--max-awake and --start-timeout must be more than zero");
        }
        if (user != null && command == null) {
            throw new IllegalArgumentException("--app-user goes only with --app-command");
        }
        if (demo) {
            if (prepare != null) {
                throw new IllegalArgumentException("--app-prepare does not go with --demo-app");
            }
            return Optional.empty();
        }
        List.of("prlimit", "setpriv").forEach(tool -> program("util-linux, which a box needs", tool));
        RunKind.Settings kind = kind(data, onLoopback);
        AppUser appUser = kind instanceof Command app ? app.user() : null;
        Cgroup cgroup = withoutCgroups ? null : ownCgroup(box, kind.setsLimits());
        SocketTable.check(cgroup != null);
        int appNice = Priority.raiseAgent();
        if (appNice > 0 && cgroup != null) { // A nice value counts for nothing outside the apps' own cgroup.
            OwnCgroup.rankApartFromSession(cgroup);
        }
        return Optional.of(new RunnerSettings(
                box,
                kind,
                prepare == null ? null : new Command(prepare, appUser),
                cgroup,
                appNice,
                environment(box, pool, appUser == null || appUser.isRoot()),
                startTimeout.toMillis(),
                stopTimeout().toMillis(),
                data.toAbsolutePath().toString()));
    }

    private RunKind.Settings kind(Path data, BooleanSupplier onLoopback) throws IOException {
        if (containers.areAsked()) {
            if (withoutCgroups || !stateAddress.equals(ANY_LOOPBACK_PORT)) {
                throw new IllegalArgumentException(
                        "--app-runtime goes with neither --without-cgroups nor --state-listen");
            }
            return containers.settings(data);
        }
        if (driver != null) {
            if (withoutCgroups) {
                throw new IllegalArgumentException("--app-driver does not go with --without-cgroups");
            }
            if (!Files.readSymbolicLink(Path.of("/proc/self/ns/pid")).toString().equals(MACHINES_PID_NAMESPACE)) {
                throw new IllegalArgumentException("--app-driver does not go with a PID namespace, as in a container."
                        + " When that is killed, nothing of the box is left to stop the apps that a daemon outside has"
                        + " started. Give the container the machine's process ids (--pid=host), or use --app-command");
            }
            return new Driver.Settings(program("--app-driver", driver));
        }
        String program = program("--app-command", requireNonNull(command));
        // A real fleet's box had better refuse now than find at the first wake that the program needs other files.
        AppUser appUser = appUser(program, !allowSharedUser && onLoopback.getAsBoolean());
        if (appUser != null && appUser.kind() == AppUser.Kind.GROUP_PER_APP && !allowSharedUser) {
            throw new IllegalArgumentException("only root can run " + program + ", so apps would run as root, and"
                    + " could read and change each other's files and the agent's. Let every user enter its folders"
                    + " and execute it, or if the apps are as trusted as root, add --allow-shared-user");
        }
        return new Command(program, appUser);
    }

    /** Unless the operator has accepted that. */
    boolean couldOutlastAPause() throws IOException {
        return !demo && !withoutCgroups && !allowV1Freezer && OwnCgroup.isUnderV1Freezer();
    }

    private static Cgroup ownCgroup(String box, boolean forLimits) {
        try {
            Cgroup own = OwnCgroup.prepare(forLimits);
            BoxCgroup.check(own, box);
            return own;
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "This box cannot use cgroups (" + e + "), so it could not be sure to stop its"
                            + " apps. Run it as root, or in a cgroup that is delegated to its user. For a trial, add --without-cgroups",
                    e);
        }
    }

    private @Nullable AppUser appUser(String program, boolean mayUseView) throws IOException {
        if (Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)) {
            return user == null ? AppUser.separate(program, userRecords, mayUseView) : AppUser.parse(user, userRecords);
        }
        if (user != null) {
            throw new IllegalArgumentException("--app-user needs the agent to run as root");
        }
        if (!allowSharedUser) {
            throw new IllegalArgumentException(
                    "only root can give each app a user of its own. Under this agent, apps could read"
                            + " each other's state tokens and the agent's files. Run it as root, use --app-driver, or if the apps trust"
                            + " each other, add --allow-shared-user");
        }
        return null;
    }

    /** For a program that runs as the agent's user. */
    Map<String, String> environment(String box, String pool) {
        return environment(box, pool, true);
    }

    private Map<String, String> environment(String box, String pool, boolean sameUser) {
        Map<String, String> environment = new TreeMap<>();
        List<List<String>> sources = containers.areAsked()
                ? List.of(variables)
                : List.of(INHERITED, sameUser ? PERSONAL : List.of(), variables);
        for (List<String> entries : sources) {
            for (String entry : entries) {
                String[] parts = entry.split("=", 2);
                if (!parts[0].matches("[A-Za-z_][A-Za-z0-9_]*")) {
                    throw new IllegalArgumentException("--app-env: '" + parts[0] + "' is not the name of a variable");
                }
                String value = parts.length == 2 ? parts[1] : inherited(entry);
                if (value != null && value.contains("\uFFFD")) {
                    throw new IllegalArgumentException("--app-env: the value of " + parts[0]
                            + " is not text in this locale; set LC_ALL=C.UTF-8, and give it in UTF-8");
                }
                if (value != null) {
                    environment.put(parts[0], value);
                }
            }
        }
        environment.put("LAMPLIGHTER_BOX", box);
        environment.put("LAMPLIGHTER_POOL", pool);
        return environment;
    }

    /** In a locale without letters beyond ASCII, the launcher sets LC_ALL for the JVM, and says what it was. */
    private static @Nullable String inherited(String name) {
        String before = name.equals("LC_ALL") ? System.getProperty("lamplighter.LC_ALL") : null;
        return before == null ? System.getenv(name) : before.isEmpty() ? null : before;
    }

    /** Finds a program now, so that a mistake shows at start-up and not at the first wake. */
    static String program(String flag, String name) {
        return Program.find(name)
                .orElseThrow(() -> new IllegalArgumentException(flag + ": '" + name + "' is not an executable file"
                        + (name.contains(" ") ? "; it is run without a shell, so put arguments in a script" : "")));
    }

    static final class PortsConverter extends Parsing<Ports> {
        PortsConverter() {
            super(Ports::parse);
        }
    }

    boolean hasDefaultApp() {
        return !containers.areAsked() || containers.hasDefaultImage();
    }
}
