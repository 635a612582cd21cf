package lamplighter.box.apps;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import lamplighter.apps.AppGuard;
import lamplighter.apps.Keeper;
import lamplighter.apps.LoadedVolume;
import lamplighter.apps.Machine;
import lamplighter.apps.Preparer;
import lamplighter.apps.RunTenure;
import lamplighter.apps.RunUsage;
import lamplighter.node.BootClock;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.secrets.SecretKeys;
import lamplighter.protocol.agent.slots.ImageLookup;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Words;
import lamplighter.runner.container.ContainerSettings;
import lamplighter.runner.guard.GuardLink;
import lamplighter.runner.guard.RunnerSettings;
import lamplighter.runner.meter.LinuxMachine;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.Limits;
import lamplighter.runner.run.Members;
import lamplighter.runner.run.Reach;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunListener;
import lamplighter.runner.run.RunSpec;
import lamplighter.runner.run.VolumeMount;
import lamplighter.runner.sockets.HeldSockets;
import lamplighter.runner.sockets.ReplyWriter;
import lamplighter.runner.sockets.RunSockets;
import lamplighter.runner.sockets.SocketTable;
import lamplighter.runner.sockets.WrongPort;
import lamplighter.transport.http.Upstream;
import org.jspecify.annotations.Nullable;

/** Has the guard start a run, with a port and a state token that are its own until it is confirmed gone. */
public final class GuardedLauncher implements Launcher, Preparer.Fetch {
    private static final System.Logger LOG = System.getLogger("lamplighter.app");
    private static final Duration COMPLAINT_GAP = Duration.ofSeconds(10);

    private final GuardLink guard;
    private final RunnerSettings settings;
    private final Ports ports;
    private final StateApi stateApi;
    private final int maxAwake;
    private final LinuxMachine machine;
    private final SecretKeys keys;
    /** A run that has a network to itself needs none. */
    private final Map<Integer, RunSockets> socketsByRun = new HashMap<>();

    private final SocketTable sockets = new SocketTable();
    private final Map<Integer, Launched> awake = new HashMap<>();

    /** What is left to do for each early run, once the guard has let it out. */
    private final Map<Integer, Runnable> adoptions = new HashMap<>();

    private final Map<Integer, HeldCalls> early = new HashMap<>();

    /** An earlier agent's runs, until each has its listener again. */
    private final Map<AppId, Launched> inherited = new HashMap<>();

    private GuardLink.@Nullable Saved inheritedGuard;
    private DoubleSupplier orphansWeight = () -> 1;
    private LocalTick complainedAt = LocalTick.LONG_AGO;

    /** @param webSockets see {@link HeldSockets} */
    record Launched(
            int run,
            AppId app,
            Ports.Reservation port,
            String token,
            @Nullable Set<Long> webSockets) {
        Launched {
            webSockets = Sets.newConcurrentHashSet(requireNonNullElse(webSockets, Set.<Long>of()));
        }
    }

    /** What a run is started as. */
    private record Subject(
            AppRef app,
            int slot,
            Definition definition,
            long generation,
            @Nullable LoadedVolume volume,
            Reach reach,
            Urgency urgency) {
        static Subject of(RunTenure tenure) {
            return new Subject(
                    tenure.app(),
                    tenure.slot().slot(),
                    tenure.definition(),
                    tenure.firstGeneration(),
                    tenure.volume(),
                    tenure.isRehearsal() ? Reach.SHUT : Reach.OPEN,
                    tenure.urgency());
        }

        @Nullable
        VolumeMount mount() {
            return volume == null
                    ? null
                    : new VolumeMount(
                            volume.handle(),
                            definition.folders(),
                            definition.volumeBytes(),
                            definition.lazyFiles(),
                            volume.nextMount().foldersToCheck(),
                            volume.nextMount().checkpoint());
        }
    }

    /** As an agent passes it to its successor. It is a stored format. */
    public record Saved(List<Launched> runs, StateApi.Saved stateApi) {}

    public GuardedLauncher(
            GuardLink guard,
            RunnerSettings settings,
            Ports ports,
            StateApi stateApi,
            int maxAwake,
            LinuxMachine machine,
            SecretKeys keys) {
        this.guard = guard;
        this.settings = settings;
        this.ports = ports;
        this.stateApi = stateApi;
        this.maxAwake = maxAwake;
        this.machine = machine;
        this.keys = keys;
    }

    @Override
    public int mostAwake() {
        return maxAwake;
    }

    @Override
    public boolean haveSameSecrets(AppId app, Definition one, Definition other) {
        return keys.openAlike(app, one, other);
    }

    @Override
    public boolean canShutOff() {
        return settings.kind().canShutOff();
    }

    @Override
    public boolean fetchesDefaultImage() {
        return settings.kind() instanceof ContainerSettings containers && containers.fetchesDefaultImage();
    }

    /** Only containers have volumes, and they are the runs that can be shut off. */
    @Override
    public @Nullable Keeper keeper() {
        return canShutOff() ? new GuardedKeeper(guard.volumes()) : null;
    }

    /** See {@link Run#orphansWeight}. */
    public void weighOrphansBy(DoubleSupplier weight) {
        orphansWeight = weight;
    }

    public Machine machine() {
        return machine;
    }

    /** Whether it can be {@linkplain #save saved}. */
    public boolean isAtRest() {
        return stateApi.isAtRest();
    }

    /** @param descriptors is given each that the result names */
    public Saved save(IntConsumer descriptors) {
        awake.values().forEach(run -> descriptors.accept(run.port().socket()));
        return new Saved(List.copyOf(awake.values()), stateApi.save(descriptors));
    }

    /** Each run is then {@linkplain #launch launched} again, which starts nothing. */
    public void restore(Saved saved, GuardLink.Saved ofGuard, IntUnaryOperator descriptors) {
        inheritedGuard = ofGuard;
        for (Launched run : saved.runs()) {
            var port = new Ports.Reservation(
                    run.port().port(), descriptors.applyAsInt(run.port().socket()));
            inherited.put(run.app(), new Launched(run.run(), run.app(), port, run.token(), run.webSockets()));
        }
        stateApi.restore(saved.stateApi(), descriptors);
    }

    /** What was saved is another agent's now. */
    public void retire() {
        stateApi.retire();
        awake.values().forEach(run -> run.port().close());
        awake.clear();
    }

    @Override
    public OptionalInt launch(RunTenure tenure, RunListener listener) {
        Launched known = inherited.remove(tenure.app().id());
        if (known != null) {
            stateApi.grant(known.token(), tenure);
            guard.restore(requireNonNull(inheritedGuard), known.run(), follow(known, Subject.of(tenure), listener));
            return OptionalInt.of(known.run());
        }
        return start(Subject.of(tenure), listener, run -> letAct(run, tenure));
    }

    private void letAct(Launched run, RunTenure tenure) {
        stateApi.grant(run.token(), tenure);
        guard.output().runs(run.app(), tenure.slot().slot(), tenure.firstGeneration());
    }

    @Override
    public boolean canLaunchEarly() {
        return canShutOff() && guard.canHoldRuns();
    }

    @Override
    public OptionalInt launchEarly(Notice notice, @Nullable LoadedVolume volume, RunListener listener) {
        var subject = new Subject(
                notice.app(),
                notice.slot(),
                notice.definition(),
                notice.generation(),
                volume,
                Reach.HELD,
                Urgency.ORPHAN);
        return start(subject, listener, run -> {
            var calls = new HeldCalls(run.app(), () -> guard.kill(run.run()));
            early.put(run.run(), calls);
            stateApi.hold(run.token(), calls);
        });
    }

    @Override
    public void adopt(int run, RunTenure tenure, Runnable then) {
        adoptions.put(run, () -> {
            if (!requireNonNull(early.get(run)).isGivenUp()) {
                early.remove(run);
                letAct(requireNonNull(awake.get(run)), tenure);
                then.run();
            }
        });
        guard.setReach(run, Reach.OPEN);
    }

    /** @param withToken says what its token is good for */
    private OptionalInt start(Subject subject, RunListener listener, Consumer<Launched> withToken) {
        RunSpec spec;
        try {
            spec = specOf(subject.app(), subject.definition());
        } catch (SecretKeys.Unopened e) {
            return OptionalInt.of(guard.refuse(listener, Ending.unavailable(requireNonNull(e.getMessage()))));
        }
        boolean hasRoom = awake.size() < maxAwake;
        Optional<Ports.Reservation> free = hasRoom ? ports.reserve() : Optional.empty();
        if (free.isEmpty()) {
            complain(hasRoom ? "no port of --app-ports is free" : "--max-awake apps are running");
            return OptionalInt.empty();
        }
        Ports.Reservation port = free.get();
        String token = stateApi.newToken();
        Run next = newRun(
                subject.app(),
                spec,
                port.port(),
                Map.of(
                        "PORT", Integer.toString(port.port()),
                        "LAMPLIGHTER_GENERATION", Long.toString(subject.generation()),
                        "LAMPLIGHTER_STATE_URL", stateApi.url(),
                        "LAMPLIGHTER_STATE_TOKEN", token));
        var launched = new Launched(next.id(), subject.app().id(), port, token, Set.of());
        withToken.accept(launched);
        guard.start(
                next.withReach(subject.reach()).withUrgency(subject.urgency()),
                subject.mount(),
                follow(launched, subject, listener));
        return OptionalInt.of(next.id());
    }

    private RunListener follow(Launched launched, Subject subject, RunListener listener) {
        awake.put(launched.run(), launched);
        return new RunListener() {
            @Override
            public void heldBack(int run, boolean isHeld) {
                listener.heldBack(run, isHeld);
            }

            @Override
            public void spawned(int run, Members members) {
                machine.started(run, members);
            }

            @Override
            public void started(int run, String address) {
                machine.started(run, guard.membersOf(run));
                if (address.contains("@")) {
                    reach(launched, subject.app(), networkAt(address));
                } else {
                    socketsByRun.put(run, new RunSockets(sockets, address, guard.membersOf(run)));
                }
                listener.started(run, address);
            }

            @Override
            public void stillSending(int run) {
                guard.stillSending(run, new AppGuard.Sender(subject.slot(), launched.app()));
            }

            @Override
            public void released(int run) {
                requireNonNull(adoptions.remove(run)).run();
            }

            @Override
            public void gone(int run, Ending ending) {
                HeldCalls calls = early.remove(run);
                boolean gaveUp = calls != null && calls.isGivenUp();
                adoptions.remove(run);
                machine.gone(run);
                socketsByRun.remove(run);
                stateApi.revoke(launched.token());
                if (awake.remove(run, launched)) {
                    launched.port().close();
                }
                listener.gone(run, gaveUp ? Ending.interrupted("it gave up waiting for its state") : ending);
            }
        };
    }

    private static NetworkNamespace networkAt(String address) {
        return NetworkNamespace.parse(address.substring(address.indexOf('@') + 1));
    }

    /** A guard of 0.6.1 made its sandboxes otherwise. */
    @Override
    public @Nullable ExecPlace execPlaceOf(int run, String address) {
        return settings.kind() instanceof ContainerSettings containers
                        && guard.canHoldRuns()
                        && guard.membersOf(run) instanceof Members.OfCgroup members
                ? new ExecPlace(containers, networkAt(address), members, settings.appNice())
                : null;
    }

    private void reach(Launched run, AppRef app, NetworkNamespace network) {
        if (stateApi.listensInside(run.token()) || !awake.containsKey(run.run())) {
            return; // That is the work of the last agent, or of the next.
        }
        var _ = stateApi.listenInside(network, run.token()).addListener(listening -> {
            if (listening.isSuccess()) {
                guard.reached(run.run());
            } else {
                LOG.log(WARNING, "app " + app.name() + " cannot be given the state API: " + listening.cause());
                guard.kill(run.run());
            }
        });
    }

    /** As {@link GuardLink#prepare}. The step gets no port, generation or token. */
    public void prepare(AppRef app, Definition definition, Urgency urgency, Consumer<Optional<String>> ended) {
        var _ = prepare(app, definition, urgency, false, _ -> {}, ended);
    }

    /** The same, without the program of {@code --app-prepare}. It opens no secret, so that a failure is the image's. */
    @Override
    public void fetch(
            AppRef app,
            Definition definition,
            Urgency urgency,
            Consumer<ImageLookup.Found> resolved,
            Consumer<Optional<String>> ended) {
        var _ = begin(app, definition, urgency, resolved, ended);
    }

    @Override
    public Runnable begin(
            AppRef app,
            Definition definition,
            Urgency urgency,
            Consumer<ImageLookup.Found> resolved,
            Consumer<Optional<String>> ended) {
        int run = prepare(app, onlyImageOf(definition), urgency, true, resolved, ended);
        return () -> guard.kill(run);
    }

    @Override
    public void keep(List<String> digests) {
        guard.keepImages(digests);
    }

    @Override
    public void look(AppRef app, Definition definition, Consumer<Boolean> isAtHand) {
        look(app, definition, _ -> {}, isAtHand);
    }

    @Override
    public void look(
            AppRef app, Definition definition, Consumer<ImageLookup.Found> resolved, Consumer<Boolean> isAtHand) {
        if (settings.kind().prepares()) {
            guard.lookForImage(newRun(app, specOf(app, onlyImageOf(definition)), 0, Map.of()), resolved, isAtHand);
        } else {
            isAtHand.accept(true);
        }
    }

    @Override
    public void lookUpImage(AppRef app, Definition definition, Consumer<ImageLookup> answer) {
        var found = new AtomicReference<>(new ImageLookup.Found(null));
        Consumer<Optional<String>> ended =
                failure -> answer.accept(failure.isPresent() ? new ImageLookup.Missing(failure.get()) : found.get());
        if (definition.lacksDigest() || definition.image().orElse("").contains("@")) {
            guard.lookUpTag(newRun(app, specOf(app, onlyImageOf(definition)), 0, Map.of()), found::set, ended);
        } else { // Its tag may have moved on, so only the build that it runs can say which folders it has.
            fetch(app, definition, Urgency.PLANNED, found::set, ended);
        }
    }

    private static Definition onlyImageOf(Definition definition) {
        var image = new TreeMap<>(Maps.filterKeys(definition.keys(), "image"::equals));
        return new Definition(definition.version(), image, definition.digest());
    }

    /** Returns the id of its run. */
    private int prepare(
            AppRef app,
            Definition definition,
            Urgency urgency,
            boolean imageOnly,
            Consumer<ImageLookup.Found> resolved,
            Consumer<Optional<String>> ended) {
        try {
            Run run = newRun(app, specOf(app, definition), 0, Map.of()).withUrgency(urgency);
            guard.prepare(run, imageOnly, resolved, ended);
            return run.id();
        } catch (SecretKeys.Unopened e) {
            return guard.refuse(
                    RunListener.ofPreparation(resolved, ended), Ending.unavailable(requireNonNull(e.getMessage())));
        }
    }

    private RunSpec specOf(AppRef app, Definition definition) {
        return new RunSpec(
                definition.version(),
                definition.image().orElse(null),
                definition.digest(),
                Words.of(definition.command().orElse("")),
                keys.variables(app.id(), definition),
                new Limits(
                        definition.memoryBytes().orElse(0L), definition.cores().orElse(0.0), 0),
                definition.stopTimeout().map(Duration::toMillis).orElse(null),
                definition.port().orElse(null));
    }

    private Run newRun(AppRef app, RunSpec spec, int port, Map<String, String> variables) {
        String appId = app.id().text();
        Map<String, String> environment = new HashMap<>(settings.environment());
        environment.put("LAMPLIGHTER_APP", app.name());
        environment.put("LAMPLIGHTER_APP_ID", appId);
        environment.putAll(variables);
        return new Run(guard.nextRun(), appId, app.name(), port, environment, spec)
                .withOrphansWeight(orphansWeight.getAsDouble());
    }

    @Override
    public Upstream.@Nullable Check checkFor(int run, String address) {
        RunSockets own = socketsByRun.get(run);
        return own == null ? null : (client, verdict) -> verdict.accept(own.hasConnectionFrom(client));
    }

    @Override
    public void confirmListener(int run, Consumer<Boolean> isTheRun) {
        RunSockets own = socketsByRun.get(run);
        isTheRun.accept(own == null || own.listensAlone());
    }

    @Override
    public boolean listenerIsUnchanged(int run) {
        RunSockets own = socketsByRun.get(run);
        return own == null || own.listens();
    }

    private void complain(String why) {
        LocalTick now = BootClock.now();
        if (complainedAt.plus(COMPLAINT_GAP).isBefore(now)) {
            complainedAt = now;
            LOG.log(WARNING, "the box is full at " + awake.size() + " apps: " + why);
        }
    }

    @Override
    public void ifUnharmed(int run, Runnable then) {
        guard.ifUnharmed(run, then);
    }

    @Override
    public String wrongPortOf(int run, String address) {
        return WrongPort.advice(guard.membersOf(run), address);
    }

    @Override
    public void findWriter(ReplyWriter writer, int run, String address, InetSocketAddress client) {
        writer.find(guard.membersOf(run), address, client);
    }

    @Override
    public @Nullable HeldSockets webSocketsOf(int run) {
        Launched launched = awake.get(run);
        return launched == null
                ? null
                : new HeldSockets(
                        requireNonNull(launched.webSockets()),
                        () -> awake.containsKey(run) ? guard.membersOf(run) : new Members.OfProcessGroups(List.of()));
    }

    @Override
    public RunUsage usage(int run) {
        return machine.usage(run);
    }

    @Override
    public void startIsOver(int run) {
        machine.startIsOver(run);
        guard.promote(run);
    }

    @Override
    public void stop(int run) {
        guard.stop(run);
    }

    @Override
    public void kill(int run) {
        guard.kill(run);
    }
}
