package lamplighter.apps;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.ImageLookup;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Routed;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.roster.Owner;
import org.jspecify.annotations.Nullable;

/** The apps of one slot on virtual time, on a machine whose starts share its cores evenly. The test is their edge and their protocol. */
final class TestBox implements Machine, Tenure, Gate {
    private static final Duration STEP = ofMillis(10);

    final TestWorld world = new TestWorld(1);
    final List<Run> runs = new ArrayList<>();
    final List<String> fetched = new ArrayList<>();
    final List<String> imagesOnDisk = new ArrayList<>();
    final HostedApps apps;

    long mebibytes = 1 << 20;
    long usualLimitBytes;
    double agentCores;
    long diskBytes = Long.MAX_VALUE;
    boolean measures = true;
    /** The path of a request that runs a command. */
    static final String EXEC = "exec";

    boolean open = true;
    boolean mayReply = true;
    boolean runsInsideAgent;
    boolean startsEarly;
    long mostUsed;
    List<String> imageFolders = List.of();

    final Scheduler clock = world.machine("box");

    /** The images of a hung registry whose fetches were called off. */
    final List<String> calledOff = new ArrayList<>();

    final StartQueue starts = new StartQueue(this, clock);
    private final Map<String, TestApp> byName = new HashMap<>();
    private double idle = 1;
    private Duration agentCpu = Duration.ZERO;
    private @Nullable TestKeeper keeper;

    TestBox() {
        this(Definition.NONE);
    }

    /** @param defaults what the box's flags say */
    TestBox(Definition defaults) {
        AppEvents events = new AppEvents() {};
        var host = new AppHost(
                new Starter(),
                starts,
                new Preparer(fetching(""), new Images(), Duration.ZERO, clock, events),
                AppTimeouts.DEFAULT.start(),
                AppHost.DEFAULT_HANG_TIMEOUT,
                clock,
                events,
                defaults);
        apps = new HostedApps(host, AppTimeouts.DEFAULT, AppGuard.NONE);
        apps.runOn(new Profile("box-1", "east", "", "", 1, ""));
        step();
    }

    private Preparer.Step fetching(String what) {
        return (app, definition, _, ended) -> {
            fetched.add(what + app.name());
            if (hangs(definition)) {
                return;
            }
            clock.after(ofSeconds(2), () -> ended.accept(definition.image().filter("missing"::equals)));
        };
    }

    /** Only a hung registry's images, {@code absent} and {@code missing} need a fetch before a start. */
    private final class Images implements Preparer.Fetch {
        @Override
        public void fetch(
                AppRef app,
                Definition definition,
                Urgency urgency,
                Consumer<ImageLookup.Found> resolved,
                Consumer<Optional<String>> ended) {
            if (definition.isIncomplete()) {
                resolved.accept(new ImageLookup.Found("fetched", imageFolders));
            }
            fetching("image of ").run(app, definition, urgency, ended);
        }

        @Override
        public Runnable begin(
                AppRef app,
                Definition definition,
                Urgency urgency,
                Consumer<ImageLookup.Found> resolved,
                Consumer<Optional<String>> ended) {
            fetch(app, definition, urgency, resolved, ended);
            return () -> {
                if (hangs(definition)) {
                    calledOff.add(definition.image().orElseThrow());
                    clock.execute(() -> ended.accept(Optional.of("killed")));
                }
            };
        }

        @Override
        public void look(AppRef app, Definition definition, Consumer<Boolean> isAtHand) {
            boolean absent =
                    List.of("absent", "missing").contains(definition.image().orElse(""));
            clock.execute(() -> isAtHand.accept(!absent && !hangs(definition)));
        }
    }

    private boolean hangs(Definition definition) {
        String image = definition.image().orElse("");
        return image.startsWith("hung.example/") && !imagesOnDisk.contains(image);
    }

    /** Keys and values, in turn. The image {@code broken} exits as it starts. */
    static Definition definition(long version, String... keys) {
        var all = new TreeMap<String, String>();
        for (int i = 0; i < keys.length; i += 2) {
            all.put(keys[i], keys[i + 1]);
        }
        return new Definition(version, all).pinnedTo(List.of(keys).contains("image") ? "stored" : null);
    }

    /** Of an app that was in use on a box that is silent. */
    static Notice notice(AppRef app, Definition definition, int perMinute) {
        return notice(app, new AppTenure.State.Known(null, definition), perMinute);
    }

    static Notice notice(AppRef app, AppTenure.State.Known state, int perMinute) {
        return new Notice(
                app,
                new Owner("box-2", "silent", 2, 1),
                false,
                new AppLoad(
                        app.name(),
                        app.id(),
                        0,
                        perMinute,
                        0,
                        0,
                        Resources.NONE,
                        0,
                        false,
                        new Routed(1, 0, 0, Route.NO_PROOF, 0, 0, 0, 0),
                        null,
                        null),
                state,
                Binding.blank(0, "", new StoreTime(0)),
                1,
                false,
                false);
    }

    TestKeeper keepVolumes() {
        keeper = new TestKeeper(clock);
        return keeper;
    }

    TestApp app(String name) {
        return byName.computeIfAbsent(name, TestApp::new);
    }

    void pass(double seconds) {
        world.runFor(Spans.ofSeconds(seconds));
    }

    List<String> started() {
        return runs.stream().map(run -> run.app.name).toList();
    }

    List<String> awake() {
        return alive().map(run -> run.app.name).toList();
    }

    List<String> troubles() {
        return apps.load().stream()
                .map(AppLoad::trouble)
                .filter(Objects::nonNull)
                .toList();
    }

    private Stream<Run> alive() {
        return runs.stream().filter(run -> !run.gone);
    }

    private void step() {
        List<Run> computing = alive().filter(run -> run.cpu < run.app.startCpu + run.app.backgroundCpu)
                .toList();
        for (Run run : computing) {
            run.cpu += Spans.seconds(STEP) / computing.size();
            run.waited += Spans.seconds(STEP) * (1 - 1.0 / computing.size());
        }
        idle += ((computing.isEmpty() ? 1 : 0) - idle) / 5;
        agentCpu = agentCpu.plus(Spans.times(STEP, agentCores));
        mostUsed = Math.max(mostUsed, mebibytes - (freeMemoryBytes() >> 20));
        clock.after(STEP, this::step);
    }

    @Override
    public double cores() {
        return 1;
    }

    @Override
    public double idleCores() {
        return idle;
    }

    @Override
    public long memoryBytes() {
        return mebibytes << 20;
    }

    @Override
    public long freeMemoryBytes() {
        return memoryBytes() - alive().mapToLong(Run::bytes).sum();
    }

    @Override
    public long usualLimitBytes() {
        return usualLimitBytes;
    }

    @Override
    public Duration agentCpu() {
        return agentCpu;
    }

    @Override
    public long freeDiskBytes() {
        return diskBytes;
    }

    @Override
    public BindingVersion version() {
        return new BindingVersion(generation(), 1);
    }

    @Override
    public int slot() {
        return 1;
    }

    @Override
    public long generation() {
        return 1;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public OptionalLong generationOf(AppRow app, long catalog) {
        return OptionalLong.of(1);
    }

    @Override
    public Admission admit(Route route) {
        return new Admitted(app(route.app().name()));
    }

    @Override
    public boolean mayReply(Tenure tenure) {
        return mayReply;
    }

    @Override
    public boolean leaseRunning() {
        return true;
    }

    @Override
    public Duration leaseLeft() {
        return ofSeconds(1);
    }

    @Override
    public List<Tenure> tenures() {
        return List.of(this);
    }

    /** A start first sleeps or computes as the test says, and takes its memory only at its end. */
    final class TestApp implements AppTenure {
        final List<String> foldersKept = new ArrayList<>();
        final String name;
        final List<String> answers = new ArrayList<>();
        final List<String> complaints = new ArrayList<>();
        final List<Long> versionsServed = new ArrayList<>();
        final List<String> versionsFailed = new ArrayList<>();
        final List<Runnable> unstoredPins = new ArrayList<>();

        @Nullable
        Definition fallback;

        Definition definition = Definition.NONE;
        JobResult job;
        AppVolume volume;
        boolean storesVolume = true;
        boolean storesVerdicts = true;
        final List<byte[]> commits = new ArrayList<>();
        Consumer<Consumer<State>> reads = reply -> reply.accept(new State.Known(null, definition, fallback, volume));
        double startCpu;
        double backgroundCpu;
        double startSleep;
        Duration stopTime = ofMillis(50);
        long size = 10;
        int status = 200;
        boolean stuck;
        boolean hasEnded;
        boolean isSuspended;
        boolean startThrows;

        /** For which each client takes its reply, once that has begun. */
        Duration download = Duration.ZERO;

        AppRequest.ReplyKind replies = AppRequest.ReplyKind.PLAIN;
        long unread;

        private long unreadElsewhere;

        private TestApp(String name) {
            this.name = name;
        }

        void visit() {
            var _ = get("/", STEP);
        }

        CompletableFuture<String> get(String path, Duration takes) {
            var visit = new Visit(this, name, path, takes);
            apps.serve(visit);
            return visit.outcome;
        }

        /** A connection that stays open has a message that the app never reads. */
        void leaveAMessageUnread() {
            unreadElsewhere = 1;
        }

        /** A visitor who leaves before the answer. */
        void hangUp(String hostname) {
            var visit = new Visit(this, hostname, "/poll", ofSeconds(30));
            apps.serve(visit);
            clock.after(ofMillis(100), () -> visit.end("left"));
        }

        void visitEvery(double seconds) {
            visit();
            clock.after(Spans.ofSeconds(seconds), () -> visitEvery(seconds));
        }

        Run run() {
            return runs.reversed().stream()
                    .filter(run -> run.app == this)
                    .findFirst()
                    .orElseThrow();
        }

        @Override
        public AppRef app() {
            return new AppRef(new AppId("%032x".formatted(name.hashCode())), name);
        }

        @Override
        public Tenure tenure() {
            return TestBox.this;
        }

        @Override
        public long generation() {
            return 1;
        }

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public boolean hasEnded() {
            return hasEnded;
        }

        @Override
        public boolean isSuspended() {
            return isSuspended;
        }

        @Override
        public void readState(Consumer<State> reply) {
            reads.accept(reply);
        }

        @Override
        public void commit(byte[] state, Consumer<Commit> outcome) {
            commits.add(state);
            outcome.accept(Commit.SAVED);
        }

        @Override
        public void makeVolume(Consumer<@Nullable AppVolume> stored) {
            volumeSaved(new AppVolume(name + "-1", null, 0), stored);
        }

        @Override
        public void volumeSaved(AppVolume saved, Consumer<@Nullable AppVolume> stored) {
            once(() -> storesVolume, () -> {
                volume = saved;
                stored.accept(saved);
            });
        }

        @Override
        public void awaitVerdict(Runnable stored) {
            once(() -> storesVerdicts, stored);
        }

        @Override
        public void keepFolders(Definition run, Consumer<Boolean> isStored) {
            once(() -> storesVerdicts, () -> {
                foldersKept.addAll(run.folders());
                isStored.accept(true);
            });
        }

        private void once(BooleanSupplier condition, Runnable then) {
            if (condition.getAsBoolean()) {
                then.run();
            } else {
                clock.after(STEP, () -> once(condition, then));
            }
        }

        @Override
        public boolean isSaving() {
            return false;
        }

        @Override
        public boolean isStuckSaving(Duration span) {
            return stuck;
        }

        @Override
        public List<String> failedOn() {
            return List.of();
        }

        @Override
        public void cannotStart(long version, Duration took, String why, boolean lacksImage) {
            complaints.add(why);
        }

        @Override
        public void foundNoRoom() {
            complaints.add("no room");
        }

        @Override
        public void started(long version) {}

        @Override
        public void failed(Definition version, String cause) {
            versionsFailed.add(version.version() + ": " + cause);
            definition = requireNonNull(fallback);
            fallback = null;
        }

        @Override
        public void pin(Definition found, Consumer<Definition> stored) {
            unstoredPins.add(() -> {
                definition = found;
                stored.accept(found);
            });
        }

        @Override
        public void served(Definition version) {
            versionsServed.add(version.version());
        }

        @Override
        public JobResult lastJob() {
            return job;
        }

        @Override
        public void jobChanged(JobResult result) {
            job = result;
        }

        @Override
        public void forget() {}
    }

    private final class Starter implements AppRun.Starter {
        @Override
        public AppRun start(RunTenure tenure, AppRun.Listener listener) {
            if (app(tenure.app().name()).startThrows) {
                throw new IllegalStateException("a bug");
            }
            var run = new Run(tenure.app(), tenure.definition(), tenure.volume(), listener);
            run.tenure = tenure;
            return run;
        }

        @Override
        public @Nullable Keeper keeper() {
            return keeper;
        }

        @Override
        public boolean canStartEarly() {
            return startsEarly;
        }

        @Override
        public AppRun startEarly(Notice notice, @Nullable LoadedVolume volume, AppRun.Listener listener) {
            return new Run(notice.app(), notice.definition(), volume, listener);
        }
    }

    final class Run implements AppRun {
        final TestApp app;
        RunTenure tenure;
        double cpu;
        double waited;
        boolean hasGivenUp;
        private final Definition definition;
        private final @Nullable LoadedVolume volume;
        private final Listener listener;
        private final LocalTick began = clock.now();
        private boolean gone;

        private Run(AppRef ref, Definition definition, @Nullable LoadedVolume volume, Listener listener) {
            this.volume = volume;
            this.definition = definition;
            this.listener = listener;
            app = app(ref.name());
            assertThat(awake()).as("a second copy").doesNotContain(app.name);
            runs.add(this);
            files().ifPresent(TestKeeper.Kept::mount);
            if (definition.image().equals(Optional.of("broken"))) {
                clock.after(ofSeconds(1), () -> exit(Exit.OTHER));
            } else if (hangs(definition)) {
                clock.execute(() -> listener.heldBack(true));
            } else {
                clock.execute(listener::started);
            }
        }

        private Optional<TestKeeper.Kept> files() {
            return Optional.ofNullable(volume).map(loaded -> keeper.loaded.get(loaded.handle()));
        }

        boolean isGone() {
            return gone;
        }

        boolean isSealed() {
            return tenure == null;
        }

        @Override
        public void adopt(RunTenure own, Runnable then) {
            tenure = own;
            clock.execute(hasGivenUp ? () -> exit(Exit.INTERRUPTED) : then);
        }

        void exit(Exit how) {
            if (!gone) {
                gone = true;
                files().ifPresent(TestKeeper.Kept::unmount);
                listener.gone(how, "it exited");
            }
        }

        private boolean listens() {
            return !gone
                    && !definition.image().equals(Optional.of("deaf"))
                    && cpu >= app.startCpu
                    && Spans.seconds(clock.now().since(began)) >= app.startSleep;
        }

        private long bytes() {
            return listens() ? app.size << 20 : 0;
        }

        @Override
        public RunUsage usage() {
            return measures
                    ? new RunUsage(Spans.ofSeconds(cpu + 0.001), Spans.ofSeconds(waited), bytes())
                    : RunUsage.UNKNOWN;
        }

        @Override
        public void dial(Consumer<Boolean> listens) {
            clock.execute(() -> listens.accept(listens()));
        }

        @Override
        public void serve(AppRequest request) {
            clock.after(
                    ((Visit) request).takes,
                    () -> ((Visit) request)
                            .answer(app.status, tenure.definition().version()));
        }

        @Override
        public Timer probe(String path, @Nullable AppRequest like, IntConsumer answered) {
            return clock.after(STEP, () -> answered.accept(app.status));
        }

        @Override
        public LongSupplier unreadBytes(@Nullable AppRequest request) {
            return () -> app.unread + (request == null ? app.unreadElsewhere : 0);
        }

        @Override
        public boolean isInsideAgent() {
            return runsInsideAgent;
        }

        @Override
        public void stop() {
            clock.after(app.stopTime, () -> exit(Exit.CLEAN));
        }

        @Override
        public void kill() {
            stop();
        }
    }

    private final class Visit extends AppRequest {
        private final TestApp app;
        private final String path;
        private final Duration takes;
        private final CompletableFuture<String> outcome = new CompletableFuture<>();
        private boolean ended;
        private int status;
        private long version;

        Visit(TestApp app, String hostname, String path, Duration takes) {
            super(TestBox.this, app, new Route(hostname, app.app(), 1, 1, 1, 1));
            this.app = app;
            this.path = path;
            this.takes = takes;
        }

        void answer(int answered, long ofRun) {
            status = answered;
            version = ofRun;
            replyCame();
            if (app.replies == ReplyKind.PLAIN) {
                noteFinished();
            }
            resumeReply();
        }

        private void end(String how) {
            if (!ended) {
                ended = true;
                app.answers.add(how);
                outcome.complete(how);
                noteEnded();
            }
        }

        @Override
        protected boolean isExec() {
            return path.equals(EXEC);
        }

        @Override
        protected boolean isBadGateway() {
            return status == 502;
        }

        @Override
        protected String kind() {
            return "GET " + path;
        }

        @Override
        protected boolean isPatient() {
            return true;
        }

        @Override
        protected boolean takePlace(boolean toWait) {
            return true;
        }

        @Override
        protected Duration edgesReplyTimeout() {
            return ofSeconds(60);
        }

        @Override
        protected boolean hasEnded() {
            return ended;
        }

        @Override
        protected void refuse(Refusal why, String detail) {
            end(why.text());
        }

        @Override
        protected void refuseForApp(String reason, String detail) {
            end(reason);
        }

        @Override
        protected void fail(String why) {
            end("failed");
        }

        @Override
        protected void failUnsaved(String why) {
            end("unsaved");
        }

        @Override
        protected boolean isRead() {
            return !path.equals("/write");
        }

        @Override
        protected void cutOff() {
            end("cut off");
        }

        @Override
        protected void goAway() {
            end("gone away");
        }

        @Override
        protected void resumeReply() {
            if (!ended && replyMayLeave()) {
                noteReply(app.replies);
                Runnable delivered = () -> end(status + " from version " + version);
                if (app.download.isZero()) {
                    delivered.run();
                } else {
                    clock.after(app.download, delivered);
                }
            }
        }
    }
}
