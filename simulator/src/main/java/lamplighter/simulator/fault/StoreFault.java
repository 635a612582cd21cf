package lamplighter.simulator.fault;

import java.time.Duration;
import java.util.List;
import lamplighter.simulator.store.Mishap;
import lamplighter.simulator.store.VirtualStore;

/** What befalls the store, short of losing data. */
public enum StoreFault implements Fault {
    OUTAGE,
    /** Short outages with short spells of work between them. */
    FLAPPING,
    /** 500 ms more, and a third of the capacity. */
    BROWN_OUT,
    /** Throttling to about what the beats need, or far less. */
    CHOKE,
    /** Up to ten minutes, either way. */
    CLOCK_STEP,
    /** One {@link Mishap} befalls up to half of all requests. */
    MISHAPS;

    @Override
    public void strike(Storm storm) {
        VirtualStore store = storm.yard.store();
        var dice = storm.dice;
        switch (this) {
            case OUTAGE -> store.goAway(storm.spell(0.5, 120), dice.nextBoolean());
            case FLAPPING -> flap(storm, dice.between(2, 10));
            case BROWN_OUT -> {
                Duration spell = storm.spell(5, 150);
                store.slow(Duration.ofMillis(500), spell);
                store.throttle(storm.yard.blueprint().maxRps() / 3, spell);
            }
            case CHOKE ->
                store.throttle(
                        storm.named(dice.between(1, 2 * storm.yard.boxes().size())), storm.spell(2, 90));
            case CLOCK_STEP -> {
                boolean forward = dice.nextBoolean() || storm.ledger.isDamaged(); // See Damage.
                store.shelf().stepClock(storm.named(dice.seconds(1, 600).multipliedBy(forward ? 1 : -1)));
            }
            case MISHAPS ->
                store.suffer(
                        storm.named(dice.oneOf(List.of(Mishap.values()))),
                        storm.named(dice.oneOf(List.of(0.03, 0.08, 0.25, 0.5))),
                        storm.spell(10, 200));
        }
    }

    private static void flap(Storm storm, int times) {
        Duration away = storm.spell(0.5, 15);
        storm.yard.store().goAway(away, storm.dice.nextBoolean());
        if (times > 1) {
            storm.during(away.plus(storm.dice.seconds(0.2, 6)), () -> flap(storm, times - 1));
        }
    }
}
