package lamplighter.simulator.campaign;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import lamplighter.protocol.catalog.CatalogHead;
import lamplighter.protocol.cluster.Settings;
import lamplighter.simulator.check.Checker;
import lamplighter.simulator.check.Ledger;
import lamplighter.simulator.check.Recovers;
import lamplighter.simulator.check.Violation;
import lamplighter.simulator.fault.Damage;
import lamplighter.simulator.fault.Fault;
import lamplighter.simulator.fault.OperatorAct;
import lamplighter.simulator.fault.Storm;
import lamplighter.simulator.fleet.Blueprint;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.fleet.Yard;
import lamplighter.simulator.kernel.Counters;
import lamplighter.simulator.kernel.Dice;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.Oddity;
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
        /** 600 boxes and 40,000 hostnames. */
        REFERENCE
    }

    /** @param failure null if every promise was kept */
    public record Verdict(long seed, @Nullable Throwable failure, Counters counters, long fingerprint, long endedAt) {
        /** It begins with the checker's name; for an exception out of the protocol, with {@code NoCrash}. */
        public String complaint() {
            return failure instanceof Violation violation ? violation.complaint() : "NoCrash: " + failure;
        }
    }

    private static final Duration STORM = Duration.ofSeconds(200);
    private static final Duration CALM = Duration.ofSeconds(100);
    private static final Duration LAST_CHECK = Duration.ofSeconds(30);
    private static final int HOSTNAMES_ADDED_LATER = 10;

    private final Size size;
    private final Dice dice;
    private final Yard yard;
    private final Ledger ledger;

    private Trial(World world, Size size) {
        this.size = size;
        this.dice = world.forkDice();
        this.yard = new Yard(world, size == Size.SMALL ? smallFleet() : referenceFleet());
        this.ledger = Checker.installAll(yard);
    }

    public static Verdict run(long seed, Size size, @Nullable Consumer<String> trace) {
        var world = new World(seed, trace);
        Throwable failure = null;
        try {
            new Trial(world, size).run();
        } catch (RuntimeException | Violation | StackOverflowError e) {
            failure = e;
        }
        return new Verdict(seed, failure, world.counters(), world.fingerprint(), world.now());
    }

    private void run() {
        yard.world().trace("SEED", yard.blueprint()::toString);
        yard.open();
        int hostnames = yard.blueprint().hostnames() + HOSTNAMES_ADDED_LATER;
        var traffic = size == Size.SMALL
                ? new Traffic(yard, hostnames, dice.oneOf(List.of(1, 4, 12)), 1, 0.3, (_, _, _) -> {})
                : new Traffic(yard, hostnames, 200, 1.1, 0.05, (_, _, _) -> {});
        new Storm(yard, ledger, STORM).brew(someKindsOfFault(), dice.between(4, 24));
        yard.runFor(STORM);
        heal();
        yard.runFor(CALM);
        traffic.stop();
        new Recovers(yard, ledger).within(LAST_CHECK);
    }

    /** The faults end by themselves. What they may leave is a fleet with no box that is allowed to serve. */
    private void heal() {
        yard.world().trace("SEED", () -> "the faults are over");
        yard.world().timeline().after(Duration.ofSeconds(10), () -> {
            Set<String> drained = ledger.roster().drained();
            if (yard.boxes().stream()
                    .noneMatch(box -> box.willingSince() <= yard.world().now()
                            && box.process().isAlive()
                            && !drained.contains(box.name()))) {
                yard.addBox(yard.blueprint().pools().getFirst().name(), 1);
            }
        });
    }

    private List<Fault> someKindsOfFault() {
        var kinds = new ArrayList<>(Fault.ALL);
        if (dice.chance(0.7)) { // Between damage and recovery little is promised, so most runs do without.
            kinds.removeIf(kind -> kind instanceof Damage || kind == OperatorAct.NEEDLESS_RECOVER);
        }
        return dice.someOf(kinds, dice.oneOf(List.of(2, 4, 8, 16, kinds.size())));
    }

    private Blueprint smallFleet() {
        int boxes = dice.between(3, dice.oneOf(List.of(4, 8, 8, 30)));
        int slots = dice.oneOf(List.of(1, 3, 16, CatalogHead.MAX_SLOTS, CatalogHead.MAX_SLOTS));
        Settings settings = Settings.DEFAULT
                .withLeaseMillis(dice.oneOf(List.of(0, 0, 0, 0, 2, 4, 12, 20)) * 1000L)
                .withWitness(dice.chance(0.3));
        int hostnames = dice.chance(0.02) ? dice.between(500, 530) : dice.between(4, 4 * boxes); // Pages start at 512.
        return Blueprint.of(boxes, dice.between(0, 3), hostnames, slots, settings, someOddities());
    }

    private Blueprint referenceFleet() {
        Settings settings = Settings.DEFAULT.withWitness(dice.chance(0.3));
        return Blueprint.of(600, dice.between(3, 5), 40_000, CatalogHead.DEFAULT_SLOTS, settings, someOddities());
    }

    private Set<Oddity> someOddities() {
        var oddities = EnumSet.allOf(Oddity.class);
        oddities.removeIf(_ -> dice.nextBoolean());
        return oddities;
    }
}
