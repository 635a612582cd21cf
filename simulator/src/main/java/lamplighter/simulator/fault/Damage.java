package lamplighter.simulator.fault;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import lamplighter.protocol.operator.Assignment;
import lamplighter.simulator.fleet.Yard;
import lamplighter.simulator.store.Shelf;
import lamplighter.simulator.store.StoredObject;

/** The store loses data, and some time later an operator runs {@code recover}. */
public enum Damage implements Fault {
    /** It comes back with a disk from some time ago. */
    OLD_DISK,
    EMPTY_DISK,
    /** A box sleeps through that and the recovery with its clock stopped, and the hostnames are then imported again. */
    EMPTY_DISK_WHILE_SUSPENDED,
    OBJECT_LOST,
    OBJECT_CORRUPT;

    private static final List<String> PREFIXES =
            List.of("apps/", "apps/", "beats/", "roster", "rosters/", "catalog/head", "catalog/pages/", "cluster");

    @Override
    public void strike(Storm storm) {
        Shelf shelf = storm.yard.store().shelf();
        switch (this) {
            case OLD_DISK -> {
                Map<String, StoredObject> backup = shelf.backup();
                storm.later(storm.spell(0.5, 100), () -> restore(storm, backup));
            }
            case EMPTY_DISK -> restore(storm, Map.of());
            case EMPTY_DISK_WHILE_SUSPENDED -> {
                Duration sleep = storm.spell(50, 120);
                storm.box().suspend(sleep);
                restore(storm, Map.of());
                storm.later(sleep.plus(storm.dice.seconds(0, 10)), () -> importAgain(storm.yard));
            }
            case OBJECT_LOST -> harmOne(storm, shelf::lose);
            case OBJECT_CORRUPT ->
                harmOne(storm, key -> {
                    byte[] body = requireNonNull(shelf.peek(key)).body();
                    shelf.corrupt(key, Arrays.copyOf(body, body.length / 2));
                });
        }
    }

    private static void restore(Storm storm, Map<String, StoredObject> backup) {
        storm.note(() -> "the store restarts with " + backup.size() + " objects of old");
        storm.yard.store().goAway(storm.spell(0.05, 20), false);
        storm.yard.store().shelf().restore(backup);
        recoverLater(storm);
    }

    private static void importAgain(Yard yard) {
        yard.operator()
                .add(
                        IntStream.range(0, yard.blueprint().hostnames())
                                .mapToObj(number -> new Assignment(Yard.hostname(number), null))
                                .toList(),
                        false);
    }

    private static void harmOne(Storm storm, Consumer<String> harm) {
        List<String> keys = storm.yard.store().shelf().keysUnder(storm.dice.oneOf(PREFIXES));
        if (!keys.isEmpty()) {
            harm.accept(storm.named(storm.dice.oneOf(keys)));
            recoverLater(storm);
        }
    }

    private static void recoverLater(Storm storm) {
        var operator = storm.yard.operator();
        operator.noteDamage();
        // A bucket that has forgotten what it issued has only its clock to go by, so recover assumes a sound one.
        storm.yard.store().shelf().mendClock();
        storm.later(storm.spell(2, 90), () -> operator.recover(command -> OperatorAct.meddle(storm, command)));
    }
}
