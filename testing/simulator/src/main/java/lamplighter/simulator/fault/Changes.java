package lamplighter.simulator.fault;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.Permits;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.ApiChange;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.EdgeMachine;
import lamplighter.simulator.fleet.HostCommand;
import lamplighter.simulator.fleet.Operator;
import org.jspecify.annotations.Nullable;

/** Makes one change at a time for an {@link AppChange}: by a command or through an edge, either of which may be meddled with. */
record Changes(FaultSchedule schedule) {
    void assign(String hostname, @Nullable String app) {
        send(assignment(hostname, app));
    }

    void remove(String hostname) {
        send(HostCommand.remove(List.of(hostname)));
    }

    void delete(String app) {
        send(HostCommand.deleteApp(app));
    }

    void restart(String app) {
        OperatorAct.meddle(schedule, operator().restartApp(app));
    }

    void move(String app) {
        OperatorAct.meddle(
                schedule,
                operator()
                        .moveApp(
                                app,
                                schedule.random.nextBoolean() ? schedule.box().name() : null));
    }

    void upsetOwnerOf(String app) {
        AppRow row = schedule.history.catalog().app(app);
        IncarnationHistory owner = row == null ? null : schedule.history.owner(row.slot());
        if (owner != null) {
            BoxMachine box = schedule.named(owner.agent().machine());
            schedule.random
                    .oneOf(List.<Runnable>of(box::kill, box::powerOff, () -> box.terminate(() -> {})))
                    .run();
            schedule.later(schedule.faultLength(1, 60), box::start);
        }
    }

    /** Some change to the hostname or the app of that name. */
    void any(String name, String otherApp) {
        schedule.random
                .oneOf(List.<Runnable>of(
                        () -> assign(name, otherApp),
                        () -> assign(name, name),
                        () -> assign(name, null),
                        () -> remove(name),
                        () -> delete(name),
                        () -> restart(name),
                        () -> move(name)))
                .run();
    }

    void send(ApiChange change) {
        var random = schedule.random;
        if (schedule.fleet.edges().isEmpty() || random.nextBoolean()) {
            OperatorAct.meddle(schedule, operator().change(change));
            return;
        }
        EdgeMachine edge = random.oneOf(schedule.fleet.edges());
        Command client = operator().changeThrough(edge, change);
        String point = random.oneOf(List.of("put catalog/head", "put apps/", "get apps/"));
        switch (random.nextInt(20)) {
            case 0 -> schedule.during(random.seconds(0.01, 2), client::kill);
            case 1 -> schedule.trap(edge, point, random.nextInt(2), _ -> edge.pause(schedule.faultLength(0.5, 30)));
            case 2 ->
                schedule.trap(edge, point, random.nextInt(2), _ -> {
                    edge.kill();
                    schedule.later(schedule.faultLength(0.1, 10), edge::start);
                });
            case 3 -> edge.uplink().delayRequests(point, schedule.faultLength(0.5, 30), schedule.faultLength(0.1, 3));
            default -> {}
        }
    }

    void stallAndRepeat(String name, String otherApp) {
        var random = schedule.random;
        Supplier<HostCommand> change = random.oneOf(List.of(
                () -> HostCommand.deleteApp(name),
                () -> HostCommand.remove(List.of(name)),
                () -> assignment(name, otherApp)));
        Runnable next = random.oneOf(List.of(() -> assign(name, name), () -> assign(name, null), () -> remove(name)));
        stall(
                operator().change(change.get()),
                () -> operator().change(change.get()).then(_ -> keepBusy(random.chance(0.3) ? 40 : 0, next)));
    }

    /** One of the command's writes is the last to get through for a time, and its reply may be lost. */
    private void stall(Command command, Runnable meanwhile) {
        String point = schedule.random.oneOf(List.of("put catalog/head", "put "));
        schedule.trap(command, point, schedule.random.nextInt(3), caught -> {
            Duration length = schedule.faultLength(5, 40);
            if (schedule.random.nextBoolean()) {
                caught.uplink().delayReplies(point, length, Duration.ofMillis(1));
                schedule.during(Duration.ofMillis(1), () -> caught.uplink().cut(length));
            } else {
                caught.pause(length);
            }
            schedule.during(schedule.random.seconds(0.1, 3), meanwhile);
        });
    }

    /** Makes that many changes in a row. A few dozen push a write out of those that the catalog's head names. */
    private void keepBusy(int changes, Runnable then) {
        var filler = new Assignment("filler-" + schedule.random.nextInt(1_000_000) + ".invalid", "filler");
        schedule.during(
                Duration.ZERO,
                changes == 0
                        ? then
                        : () -> operator().add(List.of(filler), false).then(_ -> keepBusy(changes - 1, then)));
    }

    private static HostCommand assignment(String hostname, @Nullable String app) {
        return HostCommand.add(List.of(new Assignment(hostname, app)), Permits.naming(true));
    }

    private Operator operator() {
        return schedule.fleet.operator();
    }
}
