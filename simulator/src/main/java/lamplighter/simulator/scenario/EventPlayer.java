package lamplighter.simulator.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import lamplighter.drill.scenario.Action;
import lamplighter.drill.scenario.Role;
import lamplighter.drill.scenario.Scenario;
import lamplighter.drill.scenario.Scenario.Event;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.operator.hosts.Assignment;
import lamplighter.protocol.time.Spans;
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
    /** Of a larger event, a sample of about this many slots is probed. */
    private static final int MOST_SLOTS_PROBED = 2000;

    private static final Set<Action> FATAL =
            Set.of(Action.POWER_OFF, Action.KILL, Action.RESTART, Action.RESTART_EMPTY);

    private final SimulatedFleet fleet;
    private final BucketHistory history;
    private final Traffic traffic;
    private final DarkTimes darkTimes;
    private final Timeline timeline;
    private final SeededRandom random;
    private final List<Integer> slotsOfLastTargets = new ArrayList<>();
    private int hostnames;

    EventPlayer(SimulatedFleet fleet, BucketHistory history, Traffic traffic, DarkTimes darkTimes) {
        this.fleet = fleet;
        this.history = history;
        this.traffic = traffic;
        this.darkTimes = darkTimes;
        this.timeline = fleet.world().timeline();
        this.random = fleet.world().forkRandom();
        this.hostnames = fleet.spec().hostnames();
    }

    void perform(Event event) {
        Duration length = Spans.ofSeconds(requireNonNullElse(event.forS(), 0.0));
        switch (event.action()) {
            case STORE_THROTTLE -> fleet.store().throttle(event.maxRps(), length);
            case STORE_RESTART -> fleet.store().goAway(length, false);
            case JOIN -> {
                String pool = requireNonNullElse(
                        event.pool(), fleet.boxes().getFirst().pool());
                stagger(event, event.count(), _ -> fleet.addBox(pool, 1));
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
            case REMOVE_HOSTNAMES -> fleet.operator().remove(names(Math.min(hostnames, event.count())));
            default -> {
                List<Machine> targets = pick(requireNonNull(event.target(), () -> event.action() + " needs a target"));
                double atOnce = targets.size() / Math.max(1, event.spreadS() / 10);
                int oneIn = 1
                        + (int) (atOnce
                                * history.roster().slots()
                                / fleet.boxes().size()
                                / MOST_SLOTS_PROBED);
                slotsOfLastTargets.clear();
                stagger(event, targets.size(), i -> strike(targets.get(i), event, length, oneIn));
            }
        }
    }

    /** Each at a random moment of its own part of the spread. */
    private void stagger(Event event, int count, IntConsumer step) {
        IntStream.range(0, count)
                .forEach(i -> timeline.after(
                        Spans.ofSeconds(event.spreadS() * (i + random.nextDouble()) / count), () -> step.accept(i)));
    }

    private void strike(Machine target, Event event, Duration length, int oneIn) {
        fleet.world().trace("FAULT", () -> event.action() + " " + target);
        if (target instanceof BoxMachine box) {
            box.agent().wouldServe().forEach(tenure -> slotsOfLastTargets.add(tenure.slot()));
            if (FATAL.contains(event.action())
                    || event.action() == Action.PAUSE
                    || event.action() == Action.CUT_EDGES) {
                darkTimes.watch(box, oneIn, FATAL.contains(event.action()));
            }
        }
        Runnable comeBack = () -> {
            if (!length.isZero()) {
                timeline.after(length, target::start);
            }
        };
        switch (event.action()) {
            case POWER_OFF -> target.powerOff();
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
                .filter(machine -> target.pool() == null || machine.pool().equals(target.pool()))
                .toList();
        IntStream slots = switch (target.pick()) {
            case RANDOM -> IntStream.empty();
            case HEIRS_OF_LAST -> slotsOfLastTargets.stream().mapToInt(Integer::intValue);
            case HOTTEST ->
                IntStream.range(0, Math.min(hostnames, all.size()))
                        .mapToObj(rank -> history.catalog().row(traffic.ranked(rank)))
                        .filter(Objects::nonNull)
                        .mapToInt(Row::slot);
        };
        var ordered = new LinkedHashSet<Machine>();
        slots.forEach(slot -> {
            IncarnationHistory owner = history.owner(slot);
            if (owner != null && eligible.contains(owner.agent().machine())) {
                ordered.add(owner.agent().machine());
            }
        });
        ordered.addAll(random.someOf(eligible, eligible.size()));
        return ordered.stream()
                .limit(target.count() > 0 ? target.count() : Math.round(target.share() * eligible.size()))
                .toList();
    }

    /** The newest hostnames. */
    private List<String> names(int count) {
        return IntStream.range(hostnames - count, hostnames)
                .mapToObj(SimulatedFleet::hostname)
                .toList();
    }
}
