package lamplighter.simulator.fault;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.Permits;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.simulator.check.TrueCatalog;
import lamplighter.simulator.fleet.HostCommand;
import lamplighter.simulator.fleet.SimulatedFleet;
import org.jspecify.annotations.Nullable;

/**
 * Changes to apps and hostnames. They fight over the same few names, come by commands and through edges, and some stall or die.
 */
public enum AppChange implements Fault {
    ADD_HOSTNAMES,
    REMOVE_HOSTNAME,
    /** {@code hosts add --app APP --replace}. */
    REMAP,
    /** And often the app is made again. */
    DELETE_APP,
    RESTART_APP,
    MOVE_APP,
    /** One app is moved several times, and may be deleted or lose its hostname on the way. */
    MOVE_TO_AND_FRO,
    /** A hostname loses its app, and comes back in another. */
    NEW_CUSTOMER,
    /** A wildcard over every hostname comes, moves or goes, and a name passes to it and back. */
    WILDCARD,
    /** A command stalls or loses a reply. It is repeated, and its hostname changes again, before it goes on. */
    STALL_AND_REPEAT,
    /** A control plane makes sure that a hostname exists while that moves, and after its app has changed its domain. */
    ADD_WITHOUT_APP,
    /** An export is imported after one of its apps was deleted, and perhaps made again: with its ids, with others, or with none. */
    IMPORT,
    /** Dozens of changes of every kind, to any hostnames, within a short time. */
    CHURN;

    /** The first hostnames, which are also the busiest. */
    private static final int CONTESTED = 4;

    private static final String OVER_ALL = requireNonNull(Hostname.wildcardOver(SimulatedFleet.hostname(0)));

    @Override
    public void strike(FaultSchedule schedule) {
        var random = schedule.random;
        var changes = new Changes(schedule);
        String name = contested(schedule);
        switch (this) {
            case ADD_HOSTNAMES -> {
                int first = schedule.fleet.spec().hostnames() + random.nextInt(20);
                List<Assignment> more = IntStream.range(first, first + random.between(1, 20))
                        .mapToObj(number -> new Assignment(SimulatedFleet.hostname(number), null))
                        .toList();
                changes.send(HostCommand.add(more, Permits.naming(false)));
            }
            case REMOVE_HOSTNAME -> {
                changes.remove(name);
                schedule.during(random.seconds(0.1, 60), () -> changes.assign(name, name));
            }
            case REMAP -> changes.assign(name, contested(schedule));
            case DELETE_APP -> {
                changes.delete(name);
                schedule.during(
                        random.seconds(0.1, 60), () -> changes.assign(name, random.nextBoolean() ? name : null));
            }
            case RESTART_APP -> changes.restart(name);
            case MOVE_APP -> changes.move(name);
            case MOVE_TO_AND_FRO -> {
                for (int moves = random.between(2, 6); moves > 0; moves--) {
                    schedule.during(random.seconds(1, 40), () -> changes.move(name));
                }
                schedule.during(random.seconds(1, 40), () -> changes.any(name, contested(schedule)));
            }
            case NEW_CUSTOMER -> {
                changes.send(random.nextBoolean() ? HostCommand.deleteApp(name) : HostCommand.remove(List.of(name)));
                schedule.during(
                        random.seconds(3, 60),
                        () -> changes.assign(
                                name, random.nextBoolean() ? contested(schedule) : "new-" + random.nextInt(1000)));
            }
            case WILDCARD -> {
                schedule.during(
                        random.seconds(0.1, 10),
                        () -> changes.assign(OVER_ALL, random.nextBoolean() ? contested(schedule) : "wild"));
                schedule.during(random.seconds(0.1, 20), () -> changes.remove(name));
                schedule.during(random.seconds(10, 60), () -> changes.assign(name, contested(schedule)));
                if (random.nextBoolean()) {
                    schedule.during(random.seconds(5, 60), () -> changes.remove(OVER_ALL));
                }
            }
            case STALL_AND_REPEAT -> changes.stallAndRepeat(name, contested(schedule));
            case ADD_WITHOUT_APP -> {
                if (random.nextBoolean()) {
                    changes.assign(name, contested(schedule));
                } else {
                    changes.assign(contested(schedule), name);
                    schedule.during(random.seconds(0.1, 10), () -> changes.remove(name));
                }
                for (int i = 0; i < 4; i++) {
                    schedule.during(
                            random.seconds(0.1, 20),
                            () -> schedule.fleet.operator().add(List.of(new Assignment(name, null)), false));
                }
            }
            case IMPORT -> {
                List<Assignment> file = export(schedule);
                changes.delete(name);
                if (random.nextBoolean()) {
                    schedule.during(random.seconds(0.5, 20), () -> changes.assign(contested(schedule), name));
                }
                for (int imports = random.between(1, 3); imports > 0; imports--) {
                    schedule.during(
                            random.seconds(0.5, 100),
                            () -> changes.send(HostCommand.add(
                                    random.someOf(file, random.between(1, CONTESTED + 1)),
                                    new Permits(random.nextBoolean(), random.chance(0.3)))));
                }
            }
            case CHURN -> {
                int names = random.oneOf(List.of(CONTESTED, 40));
                double seconds = random.oneOf(List.of(2, 10, 40));
                for (int left = random.between(10, 40); left > 0; left--) {
                    String one = SimulatedFleet.hostname(random.nextInt(names));
                    String other = SimulatedFleet.hostname(random.nextInt(names));
                    schedule.during(
                            random.seconds(seconds / 10, seconds),
                            random.chance(0.05)
                                    ? () -> changes.assign(OVER_ALL, other)
                                    : () -> changes.any(one, other));
                }
            }
        }
    }

    static String contested(FaultSchedule schedule) {
        return SimulatedFleet.hostname(schedule.random.nextInt(CONTESTED));
    }

    private static List<Assignment> export(FaultSchedule schedule) {
        TrueCatalog catalog = schedule.history.catalog();
        UnaryOperator<@Nullable AppId> edit = schedule.random.oneOf(List.<UnaryOperator<@Nullable AppId>>of(
                id -> id,
                id -> id,
                _ -> null,
                id -> new AppId(new StringBuilder(String.valueOf(id)).reverse().toString())));
        return Stream.concat(Stream.of(OVER_ALL), IntStream.range(0, CONTESTED).mapToObj(SimulatedFleet::hostname))
                .map(catalog::row)
                .filter(Objects::nonNull)
                .map(row -> new Assignment(
                        row.name(),
                        row.app(),
                        edit.apply(requireNonNull(catalog.app(row.app())).id())))
                .toList();
    }
}
