package lamplighter.simulator.fault;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.IntStream;
import lamplighter.protocol.catalog.Hostname;
import lamplighter.protocol.operator.Assignment;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.Operator;
import lamplighter.simulator.fleet.Yard;
import org.jspecify.annotations.Nullable;

/** What operators do meanwhile. They fight over the same few hostnames, and some of their commands stall or die. */
public enum OperatorAct implements Fault {
    DRAIN,
    EVICT,
    SET_LEASE,
    SET_WITNESS,
    SET_REBALANCE,
    ADD_HOSTNAMES,
    REMOVE_HOSTNAME,
    /** {@code hosts add --app APP --replace}. */
    REMAP,
    /** And often the app is made again. */
    DELETE_APP,
    /** A hostname loses its app, its tombstones are collected, and it comes back in another slot. */
    COLLECT,
    /** A wildcard over every hostname comes, moves or goes, and a name passes to it and back. */
    WILDCARD,
    /** On a bucket that has no damage. */
    NEEDLESS_RECOVER;

    /** The first hostnames, which are also the busiest. */
    private static final int CONTESTED = 4;

    @Override
    public void strike(Storm storm) {
        Operator operator = storm.yard.operator();
        var dice = storm.dice;
        switch (this) {
            case DRAIN, EVICT -> {
                String box = storm.box().name();
                meddle(storm, this == DRAIN ? operator.drain(box) : operator.evict(box));
                storm.later(storm.spell(5, 200), () -> operator.undrain(box));
            }
            case SET_LEASE -> {
                long millis = dice.oneOf(List.of(0, 2, 4, 8, 12, 20)) * 1000L;
                meddle(storm, operator.set("lease=" + millis + "ms", old -> old.withLeaseMillis(millis)));
            }
            case SET_WITNESS -> meddle(storm, operator.set("witness", old -> old.withWitness(!old.witness())));
            case SET_REBALANCE -> meddle(storm, operator.set("rebalance", old -> old.withRebalance(!old.rebalance())));
            case ADD_HOSTNAMES -> {
                int first = storm.yard.blueprint().hostnames() + dice.nextInt(20);
                List<Assignment> more = IntStream.range(first, first + dice.between(1, 20))
                        .mapToObj(number -> new Assignment(Yard.hostname(number), null))
                        .toList();
                meddle(storm, operator.add(more, false));
            }
            case REMOVE_HOSTNAME -> {
                String hostname = contested(storm);
                meddle(storm, operator.remove(List.of(hostname)));
                storm.during(dice.seconds(0.1, 60), () -> assign(storm, hostname, hostname));
            }
            case REMAP -> assign(storm, contested(storm), contested(storm));
            case DELETE_APP -> {
                String app = contested(storm);
                meddle(storm, operator.deleteApp(app));
                storm.during(dice.seconds(0.1, 60), () -> assign(storm, app, dice.nextBoolean() ? app : null));
            }
            case COLLECT -> {
                String hostname = contested(storm);
                Command removal =
                        dice.nextBoolean() ? operator.deleteApp(hostname) : operator.remove(List.of(hostname));
                removal.then(_ -> storm.during(dice.seconds(0.1, 5), () -> meddle(storm, operator.collect())));
                storm.during(
                        dice.seconds(3, 60),
                        () -> assign(
                                storm, hostname, dice.nextBoolean() ? contested(storm) : "new-" + dice.nextInt(1000)));
            }
            case WILDCARD -> {
                String hostname = contested(storm);
                String wildcard = requireNonNull(Hostname.wildcardOver(hostname));
                storm.during(
                        dice.seconds(0.1, 10),
                        () -> assign(storm, wildcard, dice.nextBoolean() ? contested(storm) : "wild"));
                storm.during(dice.seconds(0.1, 20), () -> meddle(storm, operator.remove(List.of(hostname))));
                storm.during(dice.seconds(10, 60), () -> assign(storm, hostname, contested(storm)));
                if (dice.nextBoolean()) {
                    storm.during(dice.seconds(5, 60), () -> meddle(storm, operator.remove(List.of(wildcard))));
                }
            }
            case NEEDLESS_RECOVER -> operator.recover(command -> meddle(storm, command));
        }
    }

    static void meddle(Storm storm, Command command) {
        switch (storm.dice.nextInt(6)) {
            case 0 -> storm.trap(command, Machine::kill);
            case 1 -> storm.trap(command, caught -> caught.pause(storm.spell(0.5, 60)));
            case 2 -> command.uplink().delayRequests("put ", storm.spell(0.5, 60), storm.spell(0.1, 5));
            default -> {}
        }
    }

    private static void assign(Storm storm, String hostname, @Nullable String app) {
        meddle(storm, storm.yard.operator().add(List.of(new Assignment(hostname, app)), true));
    }

    private static String contested(Storm storm) {
        return Yard.hostname(storm.dice.nextInt(CONTESTED));
    }
}
