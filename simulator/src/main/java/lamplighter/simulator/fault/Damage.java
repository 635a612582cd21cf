package lamplighter.simulator.fault;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import lamplighter.protocol.operator.hosts.Assignment;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.ObjectTable;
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
    public void strike(FaultSchedule schedule) {
        ObjectTable table = schedule.fleet.store().table();
        switch (this) {
            case OLD_DISK -> {
                Map<String, StoredObject> backup = table.backup();
                schedule.later(schedule.spell(0.5, 100), () -> restore(schedule, backup));
            }
            case EMPTY_DISK -> restore(schedule, Map.of());
            case EMPTY_DISK_WHILE_SUSPENDED -> {
                Duration sleep = schedule.spell(50, 120);
                schedule.box().suspend(sleep);
                restore(schedule, Map.of());
                schedule.later(sleep.plus(schedule.random.seconds(0, 10)), () -> importAgain(schedule.fleet));
            }
            case OBJECT_LOST -> harmOne(schedule, table::lose);
            case OBJECT_CORRUPT ->
                harmOne(schedule, key -> {
                    byte[] body = requireNonNull(table.peek(key)).body();
                    table.corrupt(key, Arrays.copyOf(body, body.length / 2));
                });
        }
    }

    private static void restore(FaultSchedule schedule, Map<String, StoredObject> backup) {
        schedule.note(() -> "the store restarts with " + backup.size() + " objects of old");
        schedule.fleet.store().goAway(schedule.spell(0.05, 20), false);
        schedule.fleet.store().table().restore(backup);
        recoverLater(schedule);
    }

    private static void importAgain(SimulatedFleet fleet) {
        fleet.operator()
                .add(
                        IntStream.range(0, fleet.spec().hostnames())
                                .mapToObj(number -> new Assignment(SimulatedFleet.hostname(number), null))
                                .toList(),
                        false);
    }

    private static void harmOne(FaultSchedule schedule, Consumer<String> harm) {
        List<String> keys = schedule.fleet.store().table().keysUnder(schedule.random.oneOf(PREFIXES));
        if (!keys.isEmpty()) {
            harm.accept(schedule.named(schedule.random.oneOf(keys)));
            recoverLater(schedule);
        }
    }

    private static void recoverLater(FaultSchedule schedule) {
        var operator = schedule.fleet.operator();
        operator.noteDamage();
        // A bucket that has forgotten what it issued has only its clock to go by, so recover assumes a sound one.
        schedule.fleet.store().table().mendClock();
        schedule.later(schedule.spell(2, 90), () -> operator.recover(command -> OperatorAct.meddle(schedule, command)));
    }
}
