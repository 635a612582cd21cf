package lamplighter.simulator.campaign;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import lamplighter.operator.BoxIncarnation;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.Suspicion;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.simulator.check.BucketHistory;
import lamplighter.simulator.check.Checker;
import lamplighter.simulator.check.ComesToRest;
import lamplighter.simulator.check.JobsHold;
import lamplighter.simulator.check.Recovers;
import lamplighter.simulator.check.RunsUnasked;
import lamplighter.simulator.check.Violation;
import lamplighter.simulator.fault.AppChange;
import lamplighter.simulator.fault.Damage;
import lamplighter.simulator.fault.EditFault;
import lamplighter.simulator.fault.Fault;
import lamplighter.simulator.fault.FaultSchedule;
import lamplighter.simulator.fault.JobFault;
import lamplighter.simulator.fault.KeeperFault;
import lamplighter.simulator.fault.OperatorAct;
import lamplighter.simulator.fault.Redefinition;
import lamplighter.simulator.fault.RegistryFault;
import lamplighter.simulator.fault.Relocation;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.BoxSize;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.FleetSpec;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Workload;
import lamplighter.simulator.kernel.Counters;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.StoreQuirk;
import lamplighter.simulator.store.VirtualStore;
import lamplighter.simulator.volume.VolumeTrial;
import org.jspecify.annotations.Nullable;

/**
 * One seed: a fleet, 200 s of faults, and 100 s of calm in which it must recover.
 *
 * <p>The seed also picks which kinds of fault there are at all. A run with a few kinds, many times over, reaches states
 * that an even mix never does.
 */
public final class Trial {
    /** How large a fleet the seed may pick. */
    public enum Size {
        /** 3 to 30 boxes, and mostly up to 120 hostnames. */
        SMALL,
        /** A small fleet, most of whose apps have volumes. Its bucket is neither damaged nor moved. */
        FILES,
        /** A small fleet in which all boxes, or every second one, dial out. */
        NAT,
        /** 600 boxes and 40,000 hostnames. */
        REFERENCE,
        /** No fleet, but one volume and those who work on it. */
        VOLUME
    }

    /** @param failure null if every promise was kept */
    public record Verdict(long seed, @Nullable Throwable failure, Counters counters, long fingerprint, long endedAt) {
        /** It begins with the checker's name; for an exception out of the protocol, with {@code NoCrash}. */
        public String complaint() {
            return failure instanceof Violation violation ? violation.complaint() : "NoCrash: " + failure;
        }
    }

    private static final Duration FAULTY_PERIOD = Duration.ofSeconds(200);
    private static final Duration CALM = Duration.ofSeconds(100);
    private static final Duration LAST_CHECK = Duration.ofSeconds(30);
    private static final Duration TO_REST = Duration.ofMinutes(10);

    private static final List<Duration> RIDES =
            List.of(Duration.ofSeconds(25), Duration.ofSeconds(35), Settings.LONGEST_RIDE);
    private static final long BOX_MEBIBYTES = 1024;
    private static final int MOST_VOLUMES = 40;
    private static final int HOSTNAMES_ADDED_LATER = 10;

    /** Of so many seeds, one moves the cluster to another bucket. */
    private static final int MOVES_ONE_IN = 4;

    private final Size size;
    private final SeededRandom random;
    private final SimulatedFleet fleet;
    private final BucketHistory history;

    private Trial(World world, Size size) {
        this.size = size;
        this.random = world.forkRandom();
        this.fleet = new SimulatedFleet(world, size == Size.REFERENCE ? referenceFleet() : smallFleet());
        this.history = Checker.installAll(fleet);
    }

    public static Verdict run(long seed, Size size, @Nullable Consumer<String> trace) {
        var world = new World(seed, trace);
        Throwable failure = null;
        try {
            if (size == Size.VOLUME) {
                new VolumeTrial(world).run();
            } else {
                new Trial(world, size).run(size != Size.FILES && (seed + 2) % MOVES_ONE_IN == 0);
            }
        } catch (RuntimeException | Violation | StackOverflowError e) {
            failure = e;
        }
        return new Verdict(seed, failure, world.counters(), world.fingerprint(), world.now());
    }

    private void run(boolean moves) {
        if (moves) {
            fleet.allowMoves();
        }
        fleet.world().trace("SEED", fleet.spec()::toString);
        var rest = new ComesToRest(fleet, history);
        rest.install();
        var jobs = new JobsHold(fleet, history);
        jobs.install();
        fleet.setWorkload(someWorkload());
        if (fetchesTakeTime() || fleet.spec().hostnames() % 2 == 0) {
            fleet.waitForTakers();
        }
        // With small pages, a few apps make the catalog compact and split as millions would.
        fleet.makeCluster(
                fleet.spec().hostnames() < 1000 && fleet.spec().boxes() % 2 == 0 ? 8 : CatalogHead.USUAL_PAGE_SIZE);
        fleet.importHostnames();
        if (random.chance(0.3)) {
            fleet.setLargestState(SavedState.MAX_BYTES);
        }
        if (size == Size.FILES) {
            fleet.keepVolumes();
        }
        if (size == Size.NAT) {
            int every = random.between(1, 2);
            fleet.dialOut(box -> box % every == 0);
        }
        fleet.startBoxes();
        if (fleet.spec().settings().witness() && random.chance(0.7)) {
            fleet.giveEdgesDisks();
        }
        fleet.startEdges();
        int hostnames = fleet.spec().hostnames() + HOSTNAMES_ADDED_LATER;
        var traffic = size != Size.REFERENCE
                ? new Traffic(fleet, hostnames, random.oneOf(List.of(1, 4, 12)), 1, 0.3, (_, _) -> {})
                : new Traffic(fleet, hostnames, 200, 1.1, 0.05, (_, _) -> {});
        List<Fault> kinds = someKindsOfFault();
        // Damage strikes one bucket. So it comes after the move, unless it is to single objects of the target.
        boolean damages = kinds.stream().anyMatch(Damage.class::isInstance);
        if (moves && damages) {
            fleet.runFor(random.seconds(0.1, 30));
            Command mover =
                    fleet.operator().moveCluster(VirtualStore.FIRST_BUCKET, Relocation.newBucket(fleet, random));
            if (random.nextBoolean()) {
                mover.process()
                        .trap(
                                point -> point.equals("put cluster")
                                        && fleet.store().whereabouts().isMoving(),
                                mover::kill);
                kinds = kinds.stream()
                        .map(kind -> kind instanceof Damage ? Damage.OBJECT_LOST : kind)
                        .toList();
            }
            fleet.runUntil(mover::isOver, TO_REST);
        }
        var schedule = new FaultSchedule(fleet, history, FAULTY_PERIOD);
        schedule.plan(kinds, random.between(4, 24));
        if (moves && !damages) {
            schedule.plan(List.of(Relocation.values()), random.between(1, 5));
        }
        if (random.nextBoolean()) {
            schedule.plan(random.someOf(List.of(AppChange.values()), random.between(1, 6)), random.between(4, 16));
        }
        if (random.chance(0.4)) {
            schedule.plan(random.someOf(List.of(Redefinition.values()), random.between(2, 8)), random.between(4, 16));
        }
        if (size == Size.FILES) {
            giveVolumes();
            schedule.plan(random.someOf(List.of(KeeperFault.values()), random.between(1, 5)), random.between(1, 12));
        } else if (random.chance(0.25)) {
            schedule.plan(List.of(JobFault.values()), random.between(1, 4));
        }
        if (fetchesTakeTime()) {
            schedule.plan(List.of(RegistryFault.values()), random.between(0, 6));
        }
        if (size == Size.FILES) {
            schedule.plan(List.of(EditFault.values()), random.between(0, 6));
        }
        fleet.runFor(FAULTY_PERIOD);
        heal();
        fleet.runFor(CALM.dividedBy(2));
        confirmTheDead();
        fleet.runFor(CALM.dividedBy(2));
        confirmTheDead();
        confirmTheLost();
        releaseTheHeld();
        if (fleet.edges().isEmpty()) {
            fleet.operator().finish(history.catalog().unsettled()); // Edges would have.
        }
        if (allStarts().isZero()) {
            new Recovers(fleet, history).within(LAST_CHECK); // Waiting for rest must not give it longer.
        }
        rest.within(TO_REST);
        traffic.stop();
        new Recovers(fleet, history).within(LAST_CHECK.plus(allStarts()).plus(allRequests()));
        new RunsUnasked(fleet, history).afterIdling();
        jobs.finish();
    }

    private void giveVolumes() {
        for (AppRow app : history.catalog().apps().stream().limit(MOST_VOLUMES).toList()) {
            if (random.chance(0.8)) {
                fleet.operator()
                        .change(new DefinitionCommand(DefinitionCommand.Verb.SET, app.name(), KeeperFault.KEYS));
            }
        }
    }

    /** A quarter of the small fleets have apps with costs, which fill up to nine tenths of the boxes' memory. */
    private Workload someWorkload() {
        IntFunction<Map<String, String>> labels = box -> box % 2 == 0 ? Map.of("disk", "fast") : Map.of();
        FleetSpec spec = fleet.spec();
        if (spec.hostnames() > 4 * spec.boxes() || !random.chance(0.25)) {
            return new Workload(
                    Workload.FREE.costs(), box -> new BoxSize(8, 0, labels.apply(box)), Workload.FREE.idleTimeout());
        }
        SeededRandom draws = random.fork();
        double median = Math.min(200, random.nextDouble(0.1, 0.6) * BOX_MEBIBYTES * spec.boxes() / spec.hostnames());
        Duration requestCpu = random.seconds(0.001, 0.1);
        return new Workload(
                _ -> {
                    AppCost cost = AppCost.container(draws, median, requestCpu);
                    return cost.withMebibytes(Math.min(cost.mebibytes(), BOX_MEBIBYTES * 3 / 4));
                },
                box -> new BoxSize(draws.between(1, 4), BOX_MEBIBYTES * draws.between(1, 2), labels.apply(box)),
                Workload.FREE.idleTimeout());
    }

    private boolean fetchesTakeTime() {
        return fleet.costOf(SimulatedFleet.hostname(0)).fetch().isPositive();
    }

    /** What it takes to fetch and start every app in turn, and for those that fill the memory to fall asleep again. */
    private Duration allStarts() {
        List<AppCost> costs = history.catalog().apps().stream()
                .map(app -> fleet.costOf(app.name()))
                .toList();
        long fillings = costs.stream().mapToLong(AppCost::mebibytes).sum() / (BOX_MEBIBYTES / 2);
        return costs.stream()
                .map(cost -> cost.start().plus(cost.fetch()))
                .reduce(fleet.workload().idleTimeout().multipliedBy(fillings), Duration::plus);
    }

    private Duration allRequests() {
        return history.catalog().grantedRows().stream()
                .map(row -> fleet.costOf(row.app())
                        .requestCpu()
                        .multipliedBy(fleet.edges().size()))
                .reduce(Duration.ZERO, Duration::plus);
    }

    private void await(Command command) {
        fleet.runUntil(command::isOver, LAST_CHECK);
    }

    private static boolean isHeldForGood(Binding binding, AppRow app) {
        Suspicion.HeldBack held = binding.suspicion().heldBack().get(app.id());
        return held != null && held.firm();
    }

    private void releaseTheHeld() {
        for (AppRow app : history.catalog().apps()) {
            Binding binding = history.binding(app.slot());
            if (binding != null && isHeldForGood(binding, app)) {
                await(fleet.operator().restartApp(app.name()));
            }
        }
    }

    /** The faults end by themselves. What they may leave is a fleet with no box that is allowed to serve. */
    private void heal() {
        fleet.world().trace("SEED", () -> "the faults are over");
        fleet.endHarm();
        fleet.operator().noteNoneCutOff();
        fleet.world().timeline().after(Duration.ofSeconds(10), () -> {
            Set<String> drained = history.roster().drained();
            if (fleet.boxes().stream()
                    .noneMatch(box -> box.willingSince() <= fleet.world().now()
                            && box.process().isAlive()
                            && !drained.contains(box.name()))) {
                fleet.addBox(fleet.spec().pools().getFirst().name(), 1);
            }
        });
    }

    /** The operator's word is true: each incarnation that it names has ended. */
    private void confirmTheDead() {
        List<BoxIncarnation> dead = history.roster().unconfirmed().stream()
                .collect(Collectors.groupingBy(Departure::box, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .filter(box -> box.getValue().stream()
                        .map(gone -> requireNonNull(history.life(gone.incarnation())))
                        .noneMatch(life -> life.agent().process().isAlive()
                                && life.agent().apps().belongTo(life.incarnation())))
                .flatMap(box -> box.getValue().stream())
                .map(BoxIncarnation::of)
                .toList();
        if (!dead.isEmpty()) {
            fleet.operator().confirmDown(dead);
        }
    }

    private void confirmTheLost() {
        List<String> lost =
                history.appsWithLostState().stream().map(AppRow::name).toList();
        if (!lost.isEmpty()) {
            await(fleet.operator().confirmLost(lost));
        }
    }

    private List<Fault> someKindsOfFault() {
        var kinds = new ArrayList<>(Fault.ALL);
        // Between damage and recovery little is promised, so most runs do without. A fleet with the longest ride is
        // recovered only on the operator's word that no site is cut off, which random faults would make untrue.
        boolean undamaged = random.chance(0.7);
        boolean ridesLong = fleet.spec().settings().ride().equals(Settings.LONGEST_RIDE);
        if (undamaged || ridesLong) {
            kinds.removeIf(kind -> kind == OperatorAct.NEEDLESS_RECOVER
                    || (kind == OperatorAct.BACKUP_AND_RESTORE && ridesLong)
                    || (kind instanceof Damage && (undamaged || kind != Damage.BEAT_HARMED_AGAIN)));
        }
        if (size == Size.FILES) {
            kinds.removeIf(kind -> kind instanceof Damage || kind == OperatorAct.BACKUP_AND_RESTORE);
        }
        return random.someOf(kinds, random.oneOf(List.of(2, 4, 8, 16, kinds.size())));
    }

    private FleetSpec smallFleet() {
        int boxes = random.between(3, random.oneOf(List.of(4, 8, 8, 30)));
        int slots = random.oneOf(List.of(1, 3, 16, CatalogHead.MAX_SLOTS, CatalogHead.MAX_SLOTS));
        Settings settings = Settings.DEFAULT
                .withLeaseMillis(random.oneOf(List.of(0, 0, 0, 0, 2, 4, 12, 20)) * 1000L)
                .withWitness(random.chance(0.3));
        int hostnames =
                random.chance(0.02) ? random.between(500, 530) : random.between(4, 4 * boxes); // Pages start at 512.
        return FleetSpec.of(
                boxes,
                random.between(0, settings.witness() ? 5 : 3),
                hostnames,
                slots,
                withEdgeSettings(settings),
                someOddities());
    }

    private FleetSpec referenceFleet() {
        Settings settings = Settings.DEFAULT.withWitness(random.chance(0.3));
        return FleetSpec.of(
                600,
                random.between(3, 5),
                40_000,
                random.oneOf(List.of(1, 2)) * CatalogHead.DEFAULT_SLOTS,
                withEdgeSettings(settings),
                someOddities());
    }

    private Settings withEdgeSettings(Settings settings) {
        return settings.withWitnessLeaseMillis(random.oneOf(List.of(0L, 500L, 1000L, 1000L, 2000L)))
                .withRide(settings.witness() && random.chance(0.7) ? random.oneOf(RIDES) : Duration.ZERO)
                .withOrphanWaitMillis(random.chance(0.4) ? 15_000 : 0)
                .withRetryReads(random.chance(0.4));
    }

    private Set<StoreQuirk> someOddities() {
        var quirks = EnumSet.allOf(StoreQuirk.class);
        quirks.removeIf(_ -> random.nextBoolean());
        return quirks;
    }
}
