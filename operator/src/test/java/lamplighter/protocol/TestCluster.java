package lamplighter.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.OperatorMover;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.fleet.Init;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.recovery.Recovery;
import lamplighter.operator.recovery.RiderPolicy;
import lamplighter.operator.status.AppReport;
import lamplighter.operator.status.Status;
import lamplighter.protocol.agent.Box;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.Memory;
import lamplighter.protocol.agent.Surroundings;
import lamplighter.protocol.agent.lease.Logbook;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Apps;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.agent.slots.ImageLookup;
import lamplighter.protocol.agent.slots.NextRun;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.agent.slots.Want;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.Signer;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.roster.SlotClass;
import org.jspecify.annotations.Nullable;

/** An initialised cluster on a {@link TestWorld}, with an operator's verbs and real boxes whose apps do nothing. */
public final class TestCluster {
    public final TestWorld world;
    public final Context context;
    public final HostChanges changes;

    /** The apps that boxes have restarted, each of which takes two seconds. */
    public final List<String> restarted = new ArrayList<>();

    /** What each box reports of its apps. */
    public final Map<String, List<AppLoad>> loads = new TreeMap<>();

    /** The wakes with no visitor that boxes were asked for. */
    public final List<Wake> woken = new ArrayList<>();

    /** The versions that boxes have tried. One fails if its command is {@code broken}. */
    public final List<Definition> deployed = new ArrayList<>();

    public Duration deployTakes = Duration.ofSeconds(2);

    /** For the apps of a slot that is handed over. */
    public boolean canTryDeploys = true;

    /** Of the boxes that start from now on. */
    public final Map<String, String> labels = new TreeMap<>();

    /** What boxes were told that an app's next run is of. */
    public final Map<String, Long> volumeBytesRecorded = new HashMap<>();

    public final List<Definition> redefined = new ArrayList<>();

    /** The digest that a deploy finds under any tag. */
    public String tagged = "first";

    /** What every image declares as a {@code VOLUME}. */
    public List<String> imageFolders = List.of();

    public boolean keepsVolumes;

    public Duration lookupTakes = Duration.ofMillis(300);

    public final List<Definition> lookedUp = new ArrayList<>();

    public Duration stopTakes = Duration.ZERO;

    public final Map<String, Usage> usages = new TreeMap<>();

    /** For each fence that a box has carried out, which requests it ended. */
    public final List<Predicate<Route>> fenced = new ArrayList<>();

    /** The boxes whose guards know only format 3. */
    public final Set<String> oldGuards = new TreeSet<>();

    /** What a box does about an order to edit a volume. */
    public BiConsumer<VolumeEdit, Runnable> volumeEditor = (_, done) -> done.run();

    private final UnaryOperator<Context> view;
    private final Map<String, Box> boxes = new TreeMap<>();
    private final Map<String, CacheInMemory> pages = new HashMap<>();
    private final Map<String, TestWorld.Machine> machines = new TreeMap<>();

    public record Wake(String app, String box, int slot, long generation) {}

    /** A hostname as one version of the catalog had it. */
    public record Routed(String hostname, AppRow app, long catalog) {}

    public TestCluster(long seed, int slotLimit) {
        this(seed, slotLimit, CatalogHead.USUAL_PAGE_SIZE);
    }

    public TestCluster(long seed, int slotLimit, int pageSize) {
        this(new TestWorld(seed), UnaryOperator.identity());
        world.await(Init.run(context, slotLimit, pageSize));
    }

    /** One that 0.6.1 made, and that has yet to be upgraded. */
    public static TestCluster ofFormat3(long seed, int slotLimit) {
        return ofFormat(Format.OLDEST, seed, slotLimit);
    }

    public static TestCluster ofFormat(int format, long seed, int slotLimit) {
        var cluster = new TestCluster(new TestWorld(seed), UnaryOperator.identity());
        cluster.world.await(Init.run(cluster.context, slotLimit, CatalogHead.USUAL_PAGE_SIZE, format));
        return cluster;
    }

    /** On whatever the bucket holds, which each machine sees through that view. */
    public TestCluster(TestWorld world, UnaryOperator<Context> view) {
        this.world = world;
        this.view = view;
        context = view.apply(world.context("operator"));
        changes = new HostChanges(context);
    }

    /** {@code PREFIX0.example} and so on, each with its default app. */
    public static List<Assignment> numbered(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(n -> new Assignment(prefix + n + ".example", null))
                .toList();
    }

    public HostChanges.Added add(List<Assignment> assignments) {
        return world.await(changes.add(assignments, false, Progress.NONE));
    }

    public HostChanges.Added add(String hostname, @Nullable String app) {
        return add(List.of(new Assignment(hostname, app)));
    }

    public HostChanges.Added replace(String hostname, String app) {
        return world.await(changes.add(List.of(new Assignment(hostname, app)), true, Progress.NONE));
    }

    public static CompletableFuture<Void> moveApp(HostChanges changes, AppRow app, int to) {
        return changes.moveApp(app, to, SlotClass.PLAIN)
                .thenAccept(moved -> assertThat(moved).isTrue());
    }

    public int remove(String... hostnames) {
        return world.await(changes.remove(List.of(hostnames), Progress.NONE));
    }

    /** Makes the catalog forget a deleted app, as it does in time: a later app of that name in the same slot takes its row. */
    public void forgetDeleted(String name, AppId id) {
        while (catalog().named(name).stream()
                .anyMatch(row -> row instanceof AppRow app && app.id().equals(id))) {
            world.await(new AppDefinitions(context, changes, Sealer.NONE).create(name, Map.of()));
            world.await(changes.deleteApp(name));
        }
    }

    /** The live hostnames. */
    public List<HostRow> rows() {
        return HostRow.among(catalog().rows().toList()).stream()
                .filter(HostRow::isLive)
                .sorted(Row.BY_KEY)
                .toList();
    }

    public Catalog catalog() {
        return world.await(new CatalogReader(context).read(List.of(Range.NAMES)));
    }

    /** What an edge that read the catalog now would go by. */
    public Routed routed(String hostname) {
        AppRow app = explain(hostname).app();
        return new Routed(hostname, app, head().version());
    }

    public AppReport explain(String hostname) {
        return world.await(AppReport.ofHostname(context, hostname));
    }

    public Status status() {
        return world.await(Status.read(context, Progress.NONE));
    }

    public Recovery.Result recover() {
        Recovery.Result result = world.await(Recovery.run(context, RiderPolicy.USUAL, Progress.NONE));
        world.await(Recovery.reported(context, result));
        return result;
    }

    public CatalogHead head() {
        String key = world.keys(Cluster.CONVERTED).stream()
                .filter(converted -> converted.endsWith(CatalogHead.KEY))
                .findAny()
                .orElse(CatalogHead.KEY);
        return Json.decode(world.body(key), CatalogHead.class).orElseThrow();
    }

    public void startBoxes(String... names) {
        startBoxesOf("test", names);
    }

    /** They only say that they run that release. */
    public void startBoxesOf(String release, String... names) {
        for (String name : names) {
            launchBox(release, name);
        }
        settle();
    }

    /** Does not wait for it to join. A name that begins with {@code eu-} puts it in that pool. */
    public void launchBox(String release, String name) {
        newBox(release, name).start();
    }

    /** As SIGUSR2 does. */
    public void upgradeInPlace(String name) {
        Box last = box(name);
        Box next = newBox("test", name);
        var standing = new CompletableFuture<Void>();
        next.standBy(() -> standing.complete(null));
        world.await(standing);
        while (last.settle() != null) {
            world.runFor(Duration.ofMillis(20));
        }
        var saved = last.save();
        assertThat(next.canRestore(saved)).isTrue();
        last.retire();
        next.restore(saved);
    }

    private Box newBox(String release, String name) {
        TestWorld.Machine machine = world.machine(name);
        Context own = view.apply(machine.context());
        var box = new Box(
                own,
                new Profile(
                        name,
                        name.startsWith("eu-") ? "eu" : "pool",
                        name + ":1",
                        "key",
                        1,
                        release,
                        new TreeMap<>(labels),
                        Resources.NONE),
                new Surroundings(
                        new NoApps(name),
                        Memory.NONE,
                        Logbook.NONE,
                        pages.computeIfAbsent(name, _ -> new CacheInMemory()),
                        new OperatorMover(own),
                        Signer.NONE));
        machines.put(name, machine);
        boxes.put(name, box);
        return box;
    }

    public void powerOff(String box) {
        machines.get(box).kill();
        boxes.remove(box);
    }

    public void setHealthy(String box, boolean healthy) {
        boxes.get(box).healthy(healthy, "its health command fails");
    }

    /** As SIGTERM does. */
    public void shutDown(String box) {
        var drained = new CompletableFuture<Void>();
        boxes.get(box).drain(() -> drained.complete(null));
        world.await(drained);
        powerOff(box);
    }

    public void settle() {
        settledEpoch();
    }

    private long settledEpoch() {
        for (int tries = 0; ; tries++) {
            Status seen = status();
            if (seen.settled() && status().roster().members().size() == boxes.size()) {
                return seen.roster().epoch();
            }
            assertThat(tries).as("the fleet settles").isLessThan(120);
            world.runFor(Duration.ofSeconds(1));
        }
    }

    /** Where a request would be let in, if an edge that still had that version sent it. */
    public List<AppTenure> admitting(Routed by) {
        AppRow app = by.app();
        var admitted = new ArrayList<AppTenure>();
        for (Box box : boxes.values()) {
            for (Tenure tenure : box.gate().tenures()) {
                var route = new Route(
                        by.hostname(),
                        app.ref(),
                        app.slot(),
                        tenure.generation(),
                        tenure.generationOf(app, Long.MAX_VALUE).orElseThrow(),
                        by.catalog());
                if (tenure.slot() == app.slot() && box.gate().admit(route) instanceof Gate.Admitted(AppTenure held)) {
                    admitted.add(held);
                }
            }
        }
        return admitted;
    }

    public Box box(String name) {
        return boxes.get(name);
    }

    public List<Tenure> tenuresOf(String box) {
        return boxes.get(box).gate().tenures();
    }

    /** The one tenure that serves the hostname, once the fleet has settled. */
    public AppTenure serving(String hostname) {
        long epoch = settledEpoch();
        List<AppTenure> tenures = admitting(routed(hostname));
        if (tenures.isEmpty() && status().roster().epoch() != epoch) {
            return serving(hostname); // A move has begun since the status was read.
        }
        assertThat(tenures).hasSize(1);
        return tenures.getFirst();
    }

    public void commit(String hostname, String state) {
        assertThat(commit(serving(hostname), state)).isEqualTo(AppTenure.Commit.SAVED);
    }

    public AppTenure.Commit commit(AppTenure app, String state) {
        var outcome = new CompletableFuture<AppTenure.Commit>();
        app.commit(state.getBytes(UTF_8), outcome::complete);
        return world.await(outcome);
    }

    public @Nullable String state(String hostname) {
        return state(serving(hostname));
    }

    public @Nullable String state(AppTenure app) {
        AppTenure.State read = read(app);
        assertThat(read).isInstanceOf(AppTenure.State.Known.class);
        byte[] state = ((AppTenure.State.Known) read).bytes();
        return state == null ? null : new String(state, UTF_8);
    }

    public AppTenure.State read(AppTenure app) {
        var state = new CompletableFuture<AppTenure.State>();
        app.readState(state::complete);
        return world.await(state);
    }

    private final class NoApps implements Apps {
        private final String box;

        NoApps(String box) {
            this.box = box;
        }

        @Override
        public int newestFormat() {
            return oldGuards.contains(box) ? Format.NEWEST - 1 : Format.NEWEST;
        }

        @Override
        public void endRun(AppTenure app, Runnable done) {
            context.after(Duration.ofSeconds(2), () -> {
                restarted.add(app.app().name());
                done.run();
            });
        }

        @Override
        public void editVolume(AppTenure app, String volume, VolumeEdit edit, Runnable done) {
            volumeEditor.accept(edit, done);
        }

        @Override
        public void recordVolumeSize(Tenure tenure, AppRef app, long bytes, Runnable done) {
            volumeBytesRecorded.put(app.name(), bytes);
            done.run();
        }

        @Override
        public void redefine(AppTenure app, NextRun next, Runnable done) {
            redefined.add(next.definition());
            done.run();
        }

        @Override
        public boolean keepsVolumes() {
            return keepsVolumes;
        }

        @Override
        public void lookUpImage(AppRef app, Definition definition, Consumer<ImageLookup> answer) {
            lookedUp.add(definition);
            ImageLookup result = definition.image().equals(Optional.of("unknown"))
                    ? new ImageLookup.Missing("there is no such tag")
                    : new ImageLookup.Found(tagged, imageFolders);
            context.after(lookupTakes, () -> answer.accept(result));
        }

        @Override
        public void endRequests(AppTenure app, Predicate<Route> routes, Runnable done) {
            fenced.add(routes);
            done.run();
        }

        @Override
        public void wakeFor(AppTenure app, StoreTime due, int perMinute) {
            wake(app, Want.SCHEDULE, perMinute);
        }

        @Override
        public void wake(AppTenure app, Want reason, int perMinute) {
            woken.add(new Wake(app.app().name(), box, app.tenure().slot(), app.generation()));
        }

        @Override
        public void deploy(AppTenure app, Definition next, Consumer<Optional<DeployFailure>> failure) {

            deployed.add(next);
            if (!canTryDeploys) {
                context.after(deployTakes, () -> failure.accept(Optional.of(DeployFailure.ofBox("it lacks the key"))));
                return;
            }
            boolean isBroken = next.command().equals(Optional.of("broken")) || "broken".equals(next.digest());
            context.after(
                    deployTakes,
                    () -> failure.accept(next.image()
                            .filter("missing"::equals)
                            .map(DeployFailure::ofBox)
                            .or(() -> Optional.of(DeployFailure.ofVersion("it exited with 1"))
                                    .filter(_ -> isBroken))));
        }

        /** A test's sealer ends each secret with a mark, and then whatever makes it unique. */
        @Override
        public boolean haveSameSecrets(AppId app, Definition one, Definition other) {
            return Maps.transformValues(one.sealedSecrets(), text -> text.replaceAll("#.*", ""))
                    .equals(Maps.transformValues(other.sealedSecrets(), text -> text.replaceAll("#.*", "")));
        }

        @Override
        public Usage usage() {
            return usages.getOrDefault(box, Usage.NONE);
        }

        @Override
        public List<AppLoad> load() {
            return loads.getOrDefault(box, List.of());
        }

        /** A box with a load has streams open, which only an urgent move may cut. */
        @Override
        public void awaitLull(AppTenure app, boolean urgent, Consumer<Boolean> quiet) {
            quiet.accept(urgent || !isBusy(app.tenure().slot()));
        }

        @Override
        public void awaitQuiet(Tenure tenure, boolean urgent, Consumer<Boolean> quiet) {
            quiet.accept(urgent);
        }

        @Override
        public void leaseExtended(String incarnation, LocalTick until) {}

        @Override
        public void freeze() {}

        @Override
        public void thaw() {}

        @Override
        public void retire(Tenure tenure, Runnable done) {
            if (stopTakes.isZero()) {
                done.run();
            } else {
                context.after(stopTakes, done);
            }
        }

        @Override
        public void kill(Tenure tenure, Runnable done) {
            done.run();
        }

        @Override
        public void killAll(Runnable done) {
            done.run();
        }

        @Override
        public boolean isBusy(int slot) {
            return loads.containsKey(box);
        }
    }
}
