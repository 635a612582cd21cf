package lamplighter.simulator.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.ProbeSample;
import lamplighter.drill.scenario.Action;
import lamplighter.drill.scenario.Role;
import lamplighter.drill.scenario.Scenario;
import lamplighter.drill.scenario.Scenario.Event;
import lamplighter.operator.hosts.Assignment;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.simulator.check.BucketHistory;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.kernel.SeededRandom;
import lamplighter.simulator.kernel.Timeline;

/** Carries out a scenario's events. */
final class EventPlayer {
    private final SimulatedFleet fleet;
    private final BucketHistory history;
    private final Traffic traffic;
    private final ScenarioRecord record;
    private final Prober prober;
    private final Timeline timeline;
    private final SeededRandom random;
    private final List<Integer> slotsOfLastTargets = new ArrayList<>();
    private int hostnames;
    private int faults;

    EventPlayer(SimulatedFleet fleet, BucketHistory history, Traffic traffic, ScenarioRecord record) {
        this.fleet = fleet;
        this.history = history;
        this.traffic = traffic;
        this.record = record;
        this.prober = new Prober(fleet, history, record);
        this.timeline = fleet.world().timeline();
        this.random = fleet.world().forkRandom();
        this.hostnames = fleet.spec().hostnames();
    }

    void perform(int index, Event event) {
        Duration length = Spans.ofSeconds(requireNonNullElse(event.forS(), 0.0));
        switch (event.action()) {
            case STORE_THROTTLE -> {
                timeline.after(length, note(index, event, Role.STORE, "store", 0));
                fleet.store().throttle(event.maxRps(), length);
            }
            case STORE_RESTART -> {
                timeline.after(length, note(index, event, Role.STORE, "store", 0));
                fleet.store().goAway(length, false);
            }
            case JOIN -> {
                String pool = requireNonNullElse(
                        event.pool(), fleet.boxes().getFirst().pool());
                stagger(
                        event,
                        event.count(),
                        _ -> note(index, event, Role.BOX, fleet.addBox(pool, 1).name(), 0)
                                .run());
            }
            case ADD_HOSTNAMES -> {
                hostnames += event.count();
                fleet.operator()
                        .add(
                                names(event.count()).stream()
                                        .map(name -> new Assignment(name, null))
                                        .toList(),
                                false);
            }
            case REMOVE_HOSTNAMES -> {
                List<String> names = names(Math.min(hostnames, event.count()));
                record.note(new Note.Catalog(record.now(), record.now(), List.of(), names));
                fleet.operator().remove(names);
            }
            default -> {
                List<Machine> targets = pick(requireNonNull(event.target(), () -> event.action() + " needs a target"));
                int oneIn = probeOneIn(event, targets);
                slotsOfLastTargets.clear();
                stagger(event, targets.size(), i -> strike(targets.get(i), index, event, length, oneIn));
            }
        }
    }

    /** Each at a random moment of its own part of the spread. */
    private void stagger(Event event, int count, IntConsumer step) {
        IntStream.range(0, count)
                .forEach(i -> timeline.after(
                        Spans.ofSeconds(event.spreadS() * (i + random.nextDouble()) / count), () -> step.accept(i)));
    }

    /** Of a large blow, a sample. Where a slot has dozens of hostnames, about two of them stand for it. */
    private int probeOneIn(Event event, List<Machine> targets) {
        boolean isOutage = event.action() == Action.CUT_BUCKET
                && targets.size() == fleet.boxes().size();
        if (!event.action().darkens() || isOutage || !targets.stream().allMatch(BoxMachine.class::isInstance)) {
            return 0;
        }
        double atOnce = targets.size() / Math.max(1, event.spreadS() / 10);
        return Math.max(
                ProbeSample.oneIn(
                        (long) (atOnce * hostnames / fleet.boxes().size()),
                        fleet.edges().size()),
                hostnames / history.roster().slots() / 2);
    }

    /** Records a fault, and gives what records its end. */
    private Runnable note(int index, Event event, Role role, String node, int oneIn) {
        int id = faults++;
        record.note(new Note.Fault(id, index, record.now(), event.action(), role, node, oneIn));
        return () -> record.note(new Note.Lifted(id, record.now()));
    }

    private void strike(Machine target, int index, Event event, Duration length, int oneIn) {
        fleet.world().trace("FAULT", () -> event.action() + " " + target);
        Runnable lift = note(index, event, target instanceof BoxMachine ? Role.BOX : Role.EDGE, target.name(), oneIn);
        if (target instanceof BoxMachine box) {
            box.agent().wouldServe().forEach(tenure -> slotsOfLastTargets.add(tenure.slot()));
            if (oneIn > 0) {
                prober.probe(
                        box,
                        oneIn,
                        length.isZero() ? Long.MAX_VALUE : fleet.world().now() + length.toNanos());
            }
        }
        boolean restarts = event.action().hitsProcess() && event.action() != Action.PAUSE;
        if (!restarts) {
            timeline.after(length, lift);
        }
        Runnable comeBack = () -> {
            if (!length.isZero()) {
                timeline.after(length, target::start);
                timeline.after(length, lift);
            }
        };
        switch (event.action()) {
            case POWER_OFF -> {
                target.powerOff();
                comeBack.run();
            }
            case PAUSE -> target.pause(length);
            case CUT_BUCKET -> target.uplink().cut(length);
            case SLOW_BUCKET -> target.uplink().slow(Duration.ofMillis(event.extraMs()), length);
            case CUT_EDGES -> target.isolate(length);
            default -> {
                if (event.action() == Action.DRAIN && target instanceof BoxMachine box) {
                    box.terminate(comeBack);
                } else {
                    target.kill();
                    comeBack.run();
                }
            }
        }
    }

    private List<Machine> pick(Scenario.Target target) {
        List<Machine> all = List.copyOf(target.role() == Role.BOX ? fleet.boxes() : fleet.edges());
        List<Machine> eligible = all.stream()
                .filter(machine -> machine.process().isAlive())
                .filter(machine -> target.covers(machine.pool()))
                .toList();
        IntStream slots = switch (target.pick()) {
            case RANDOM -> IntStream.empty();
            case HEIRS_OF_LAST -> slotsOfLastTargets.stream().mapToInt(Integer::intValue);
            case HOTTEST ->
                IntStream.range(0, Math.min(hostnames, all.size()))
                        .mapToObj(rank -> history.catalog().row(traffic.ranked(rank)))
                        .filter(Objects::nonNull)
                        .mapToInt(HostRow::slot);
        };
        var ordered = new LinkedHashSet<Machine>();
        slots.forEach(slot -> {
            IncarnationHistory owner = history.owner(slot);
            if (owner != null && eligible.contains(owner.agent().machine())) {
                ordered.add(owner.agent().machine());
            }
        });
        ordered.addAll(random.someOf(eligible, eligible.size()));
        return ordered.stream().limit(target.among(eligible.size())).toList();
    }

    /** The newest hostnames. */
    private List<String> names(int count) {
        return IntStream.range(hostnames - count, hostnames)
                .mapToObj(SimulatedFleet::hostname)
                .toList();
    }
}
