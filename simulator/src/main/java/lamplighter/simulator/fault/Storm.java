package lamplighter.simulator.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.protocol.roster.RosterHead;
import lamplighter.protocol.time.Spans;
import lamplighter.simulator.check.Ledger;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.Yard;
import lamplighter.simulator.kernel.Dice;
import lamplighter.simulator.kernel.VirtualProcess;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.Shelf;
import lamplighter.simulator.store.StoredObject;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * The troubled part of a run. Faults come in clusters, and favour the boxes that matter at that moment: the warden, the
 * last claimant, the last victim. None outlasts the storm.
 */
public final class Storm {
    /** Where a task can be caught, beside any point at all. */
    private static final List<String> POINTS = List.of(
            "",
            VirtualProcess.CLOCK,
            "put ",
            "put beats/",
            "put apps/",
            "put roster",
            "put catalog/",
            "delete ",
            "list ",
            "get ",
            "send",
            "guard",
            "stop");

    final Yard yard;
    final Ledger ledger;
    final Dice dice;
    private final World world;
    private final long end;
    private final List<Machine> trapped = new ArrayList<>();
    private @Nullable Uplink warden;
    private @Nullable Uplink claimant;
    private @Nullable BoxMachine victim;

    public Storm(Yard yard, Ledger ledger, Duration length) {
        this.yard = yard;
        this.ledger = ledger;
        this.world = yard.world();
        this.dice = world.forkDice();
        this.end = world.now() + length.toNanos();
        world.timeline()
                .at(end, () -> trapped.forEach(machine -> machine.process().removeTrap()));
        yard.store().shelf().watch(new Shelf.Watcher() {
            @Override
            public void written(
                    Uplink writer, String key, @Nullable StoredObject before, @Nullable StoredObject after) {
                warden = key.equals(RosterHead.KEY) ? writer : warden;
                claimant = key.startsWith("apps/") ? writer : claimant;
            }

            @Override
            public void damaged(String key, @Nullable StoredObject after) {}
        });
    }

    /** Plans this many faults, of these kinds. */
    public void brew(List<? extends Fault> kinds, int count) {
        long at = world.now();
        for (int i = 0; i < count; i++) {
            at = dice.nextBoolean() ? at + dice.seconds(0.05, 20).toNanos() : end;
            at = at < end ? at : dice.nextLong(world.now(), end);
            Fault fault = dice.oneOf(kinds);
            world.timeline().at(at, () -> {
                world.counters().add((Enum<?>) fault);
                world.trace("FAULT", fault::toString);
                fault.strike(this);
            });
        }
    }

    /** A length of time that ends with the storm, if not before. */
    Duration spell(double leastSeconds, double mostSeconds) {
        Duration spell = Spans.min(dice.seconds(leastSeconds, mostSeconds), left());
        note(() -> "for " + World.seconds(spell.toNanos()) + " s");
        return spell;
    }

    /** Takes the step later, or as the storm ends. */
    void later(Duration delay, Runnable step) {
        world.timeline().after(Spans.min(delay, left()), step);
    }

    /** Takes the step later, unless the storm is over by then. */
    void during(Duration delay, Runnable step) {
        if (delay.compareTo(left()) < 0) {
            world.timeline().after(delay, step);
        }
    }

    void note(Supplier<String> detail) {
        world.trace("FAULT", () -> "  " + detail.get());
    }

    BoxMachine box() {
        List<BoxMachine> alive = liveBoxes();
        BoxMachine chosen = dice.oneOf(alive.isEmpty() ? yard.boxes() : alive);
        Uplink favourite = switch (dice.nextInt(6)) {
            case 0, 1 -> warden;
            case 2 -> claimant;
            case 3 -> victim == null ? null : victim.uplink();
            default -> null;
        };
        victim = alive.stream()
                .filter(box -> box.uplink() == favourite)
                .findFirst()
                .orElse(chosen);
        return named(victim);
    }

    List<BoxMachine> liveBoxes() {
        return yard.boxes().stream().filter(box -> box.process().isAlive()).toList();
    }

    List<BoxMachine> pool() {
        String pool = named(dice.oneOf(yard.blueprint().pools())).name();
        return liveBoxes().stream().filter(box -> box.pool().equals(pool)).toList();
    }

    /** Slows what the machine says, what it hears, or both. */
    void slowLinks(Machine machine) {
        Duration extra = named(dice.seconds(0.1, 5));
        int ways = dice.nextInt(3);
        machine.slowLinks(ways == 0 ? Duration.ZERO : extra, ways == 1 ? Duration.ZERO : extra, spell(2, 60));
    }

    <T> T named(T target) {
        note(target::toString);
        return target;
    }

    /** Does something to the machine in the middle of a task, some way into its work. */
    void trap(Machine machine, Consumer<Machine> sprung) {
        trap(machine, dice.oneOf(POINTS), dice.nextInt(dice.nextBoolean() ? 3 : 30), sprung);
    }

    void trap(Machine machine, String point, int skip, Consumer<Machine> sprung) {
        int[] skips = {skip};
        trapped.add(machine);
        machine.process().trap(at -> at.startsWith(point) && skips[0]-- == 0, () -> {
            world.counters().add(Catch.CAUGHT_IN_MID_TASK);
            sprung.accept(machine);
        });
    }

    private Duration left() {
        return Duration.ofNanos(Math.max(0, end - world.now()));
    }

    /** Counts the traps that sprang. */
    public enum Catch {
        CAUGHT_IN_MID_TASK
    }
}
