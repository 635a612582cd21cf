package lamplighter.simulator.year;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;

/** What one run does to its fleet. */
record Blow(Kind kind, Duration length) {
    enum Kind {
        DEATH,
        CRASH,
        PAUSE,
        FORTY_DIE,
        RECLAIM,
        POOL_DIES,
        DEPLOY,
        POOL_LOSES_BUCKET,
        OUTAGE,
        BROWN_OUT
    }

    /** Of a fleet of 600, that is 40 boxes. */
    private static final int ONE_IN = 15;

    private static final Duration APART = Duration.ofSeconds(1);

    /** How many of the year's events it amounts to. Small ones are repeated, and a deploy stops early. */
    double events(int boxes) {
        int victims = boxes / ONE_IN;
        return switch (kind) {
            case DEATH, CRASH, PAUSE -> victims;
            case DEPLOY -> (double) victims / boxes;
            case FORTY_DIE, RECLAIM, POOL_DIES, POOL_LOSES_BUCKET, OUTAGE, BROWN_OUT -> 1;
        };
    }

    /** Returns how long it goes on. */
    Duration strike(SimulatedFleet fleet) {
        List<BoxMachine> some =
                fleet.world().forkRandom().someOf(fleet.boxes(), fleet.boxes().size() / ONE_IN);
        Consumer<Machine> bringBack = box -> fleet.world().timeline().after(length, box::start);
        switch (kind) {
            case DEATH -> inTurn(fleet, some, Machine::powerOff);
            case CRASH -> inTurn(fleet, some, bringBack.andThen(Machine::kill));
            case PAUSE -> inTurn(fleet, some, box -> box.pause(length));
            case DEPLOY -> inTurn(fleet, some, box -> box.terminate(() -> bringBack.accept(box)));
            case FORTY_DIE -> some.forEach(Machine::powerOff);
            case RECLAIM -> {
                int unwarned = some.size() / 10;
                some.subList(0, unwarned).forEach(Machine::powerOff);
                some.subList(unwarned, some.size() * 3 / 8).forEach(box -> box.terminate(() -> {}));
            }
            case POOL_DIES -> pool(fleet).forEach(Machine::powerOff);
            case POOL_LOSES_BUCKET ->
                pool(fleet).forEach(machine -> machine.uplink().cut(length));
            case OUTAGE -> fleet.store().goAway(length, true);
            case BROWN_OUT -> {
                fleet.store().slow(Duration.ofMillis(500), length);
                fleet.store().throttle(fleet.spec().maxRps() / 3, length);
            }
        }
        return length.plus(APART.multipliedBy(events(fleet.spec().boxes()) == 1 ? 0 : some.size()));
    }

    private static void inTurn(SimulatedFleet fleet, List<BoxMachine> boxes, Consumer<? super BoxMachine> fault) {
        IntStream.range(0, boxes.size())
                .forEach(i -> fleet.world().timeline().after(APART.multipliedBy(i), () -> fault.accept(boxes.get(i))));
    }

    private static Stream<Machine> pool(SimulatedFleet fleet) {
        String name = fleet.spec().pools().get(1).name();
        return Stream.<Machine>concat(fleet.boxes().stream(), fleet.edges().stream())
                .filter(machine -> machine.pool().equals(name));
    }
}
