package lamplighter.simulator.fault;

import java.time.Duration;
import java.util.List;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.kernel.MachineClock;

/** What befalls boxes. */
public enum BoxFault implements Fault {
    POWER_OFF,
    POOL_LOSS,
    /** Every box loses power. Most boot again, each at its own pace, and some with an empty disk. */
    BLACKOUT,
    LONE_SURVIVOR,
    AGENT_CRASH,
    CRASH_IN_MID_TASK,
    CRASH_LOOP,
    /** SIGTERM, and a new start. */
    REDEPLOY,
    ROLLING_DEPLOY,
    JOIN,
    /** A second machine under a live box's name. */
    TWIN,
    /** The same with a copy of its disk, and perhaps its hardware id. The original is often cut off, and the store's clock often steps. */
    CLONE,
    PAUSE,
    /** SIGSTOP for the agent, while its apps and guard run on. */
    PAUSE_AGENT,
    PAUSE_IN_MID_TASK,
    /** The guard hears nothing from the agent, which then may stop for as long. */
    LATE_GUARD,
    /** A pause in which the machine's clock stands still. */
    SUSPEND,
    /** Every machine's clock takes a new rate, often at the limit. */
    DRIFT,
    FAILING_HEALTH,
    FLEET_FAILING_HEALTH,
    CUT_BUCKET,
    CUT_POOL_FROM_BUCKET,
    /** The store rejects the credentials of a box, or of a whole pool. */
    CREDENTIALS_EXPIRE,
    SLOW_BUCKET,
    /** One kind of request from one box takes a long way round. */
    LATE_REQUESTS,
    LATE_REPLIES,
    /** Some boxes beat and read, and none of their claims, commits or releases arrives. */
    BINDINGS_UNWRITABLE,
    CUT_EDGES,
    CUT_EVERYTHING,
    SLOW_LINKS,
    /** On one box or on all, handovers must wait for a quiet moment, and rebalancing finds none. */
    LONG_REQUESTS,
    /** On one box or on all, visitors leave while their apps are still at work. */
    VISITORS_HANG_UP,
    /** On one box or on all, apps ask to be tried elsewhere. */
    STARTS_FAIL,
    /** SIGUSR2 to one box or to all, again and again. */
    UPGRADE;

    private static final List<String> REQUESTS =
            List.of("put beats/", "put apps/", "put roster", "put ", "delete ", "list ", "get roster", "get ");

    @Override
    public void strike(FaultSchedule schedule) {
        var random = schedule.random;
        switch (this) {
            case POWER_OFF -> powerOff(schedule, schedule.box());
            case POOL_LOSS -> schedule.pool().forEach(box -> powerOff(schedule, box));
            case BLACKOUT -> blackout(schedule);
            case CLONE -> clone(schedule, schedule.box());
            case LONE_SURVIVOR ->
                random.someOf(schedule.liveBoxes(), schedule.fleet.boxes().size()).stream()
                        .skip(1)
                        .forEach(Machine::powerOff);
            case AGENT_CRASH -> crash(schedule, schedule.box());
            case CRASH_IN_MID_TASK -> schedule.trap(schedule.box(), box -> crash(schedule, box));
            case CRASH_LOOP -> crashLoop(schedule, schedule.box(), random.between(2, 8));
            case REDEPLOY -> redeploy(schedule, schedule.box());
            case ROLLING_DEPLOY -> {
                Duration gap = random.seconds(0.01, 5);
                List<BoxMachine> boxes = schedule.liveBoxes();
                boxes.forEach(
                        box -> schedule.during(gap.multipliedBy(boxes.indexOf(box)), () -> redeploy(schedule, box)));
            }
            case JOIN ->
                schedule.named(schedule.fleet.addBox(schedule.box().pool(), random.oneOf(List.of(0.5, 1.0, 3.0))));
            case TWIN -> {
                BoxMachine original = schedule.box();
                BoxMachine twin = schedule.fleet.addTwin(original);
                schedule.later(schedule.faultLength(5, 200), random.nextBoolean() ? twin::kill : original::kill);
            }
            case PAUSE -> schedule.box().pause(schedule.faultLength(0.5, 90));
            case PAUSE_AGENT -> schedule.box().process().pause(schedule.faultLength(0.5, 90));
            case PAUSE_IN_MID_TASK ->
                schedule.trap(schedule.box(), box -> box.process().pause(schedule.faultLength(0.5, 90)));
            case LATE_GUARD -> {
                BoxMachine box = schedule.box();
                Duration faultLength = schedule.faultLength(0.5, 60);
                box.agent().apps().delayGuard(faultLength);
                if (random.nextBoolean()) {
                    schedule.later(random.seconds(0.1, 8), () -> box.process().pause(faultLength));
                }
            }
            case SUSPEND -> schedule.box().suspend(schedule.faultLength(0.5, 90));
            case DRIFT -> {
                schedule.fleet.boxes().forEach(box -> drift(schedule, box));
                schedule.fleet.edges().forEach(edge -> drift(schedule, edge));
            }
            case FAILING_HEALTH -> sicken(schedule, schedule.box());
            case FLEET_FAILING_HEALTH -> schedule.liveBoxes().forEach(box -> sicken(schedule, box));
            case CUT_BUCKET -> schedule.box().uplink().cut(schedule.faultLength(0.5, 120));
            case CUT_POOL_FROM_BUCKET -> {
                Duration faultLength = schedule.faultLength(0.5, 120);
                schedule.pool().forEach(box -> box.uplink().cut(faultLength));
            }
            case CREDENTIALS_EXPIRE -> {
                Duration faultLength = schedule.faultLength(0.5, 120);
                (random.nextBoolean() ? List.of(schedule.box()) : schedule.pool())
                        .forEach(box -> box.uplink().reject(faultLength));
            }
            case SLOW_BUCKET ->
                schedule.box().uplink().slow(schedule.named(random.seconds(0.1, 9)), schedule.faultLength(2, 120));
            case LATE_REQUESTS ->
                schedule.box()
                        .uplink()
                        .delayRequests(
                                schedule.named(random.oneOf(REQUESTS)),
                                schedule.faultLength(1, 100),
                                schedule.faultLength(1, 60));
            case LATE_REPLIES ->
                schedule.box()
                        .uplink()
                        .delayReplies(
                                schedule.named(random.oneOf(REQUESTS)),
                                schedule.faultLength(1, 15),
                                schedule.faultLength(1, 60));
            case BINDINGS_UNWRITABLE -> {
                Duration faultLength = schedule.faultLength(5, 200);
                // Its form follows from its length, so that a seed's other draws do not depend on it.
                int form = (int) (faultLength.toMillis() % 6);
                (random.nextBoolean() ? schedule.pool() : oneOrAll(schedule)).forEach(box -> {
                    switch (form) {
                        case 0 -> box.uplink().throttle("put apps/", faultLength);
                        case 1 -> box.uplink().delayReplies("put apps/", Duration.ofDays(1), faultLength);
                        case 2 -> box.uplink().delayRequests("put apps/", Duration.ofSeconds(25), faultLength);
                        default -> box.uplink().delayRequests("put apps/", Duration.ofDays(1), faultLength);
                    }
                });
            }
            case CUT_EDGES -> schedule.box().isolate(schedule.faultLength(0.5, 120));
            case CUT_EVERYTHING -> {
                BoxMachine box = schedule.box();
                box.isolate(schedule.faultLength(2, 60));
                box.uplink().cut(schedule.faultLength(2, 60));
            }
            case LONG_REQUESTS ->
                oneOrAll(schedule).forEach(box -> box.agent().apps().holdLongRequests(schedule.faultLength(2, 60)));
            case VISITORS_HANG_UP ->
                oneOrAll(schedule).forEach(box -> box.agent().apps().loseVisitors(schedule.faultLength(2, 60)));
            case STARTS_FAIL ->
                oneOrAll(schedule).forEach(box -> box.agent().apps().failStarts(schedule.faultLength(2, 60)));
            case UPGRADE -> {
                for (BoxMachine box : oneOrAll(schedule)) {
                    for (int times = random.between(1, 4); times > 0; times--) {
                        schedule.during(
                                random.seconds(0.01, 30), () -> box.agent().upgrade());
                    }
                }
            }
            case SLOW_LINKS -> schedule.slowLinks(schedule.box());
        }
    }

    private static List<BoxMachine> oneOrAll(FaultSchedule schedule) {
        return schedule.random.nextBoolean() ? List.of(schedule.box()) : schedule.liveBoxes();
    }

    private static void powerOff(FaultSchedule schedule, BoxMachine box) {
        box.powerOff();
        if (schedule.random.nextBoolean()) {
            schedule.later(schedule.random.seconds(1, 120), box::start);
        }
    }

    private static void blackout(FaultSchedule schedule) {
        var random = schedule.random;
        Duration length = schedule.faultLength(0.1, 40);
        for (BoxMachine box : schedule.liveBoxes()) {
            box.powerOff();
            if (random.chance(0.1)) {
                box.wipe();
            }
            if (random.chance(0.9)) {
                schedule.later(length, () -> box.boot(schedule.faultLength(0.5, 15)));
            }
        }
    }

    private static void clone(FaultSchedule schedule, BoxMachine original) {
        var random = schedule.random;
        boolean isWhole = random.chance(0.7);
        BoxMachine copy = isWhole ? original.cloned() : schedule.fleet.addTwin(original);
        copy.copyDiskOf(original);
        // One that takes long to boot is a snapshot that is restored.
        Duration boot = !isWhole
                ? Duration.ZERO
                : random.nextBoolean() ? schedule.faultLength(0.01, 3) : schedule.faultLength(5, 60);
        copy.boot(boot);
        switch (random.nextInt(4)) {
            case 0 -> original.uplink().cut(schedule.faultLength(2, 60));
            case 1 -> original.uplink().delayRequests("put beats/", random.seconds(1, 15), schedule.faultLength(2, 30));
            case 2 -> original.pause(schedule.faultLength(0.5, 30));
            default -> {}
        }
        if (random.chance(0.7)) {
            schedule.during(boot, () -> StoreFault.CLOCK_STEP.strike(schedule));
        }
        schedule.later(boot.plus(schedule.faultLength(5, 200)), random.nextBoolean() ? copy::powerOff : original::kill);
    }

    private static void crash(FaultSchedule schedule, Machine box) {
        box.kill();
        if (schedule.random.chance(0.8)) {
            schedule.later(schedule.random.seconds(0.1, 30), box::start);
        }
    }

    private static void crashLoop(FaultSchedule schedule, BoxMachine box, int times) {
        box.kill();
        schedule.later(schedule.random.seconds(0.1, 3), box::start);
        if (times > 1) {
            schedule.during(schedule.random.seconds(3, 15), () -> crashLoop(schedule, box, times - 1));
        }
    }

    private static void redeploy(FaultSchedule schedule, BoxMachine box) {
        box.terminate(() -> schedule.later(schedule.random.seconds(0.1, 15), box::start));
    }

    private static void sicken(FaultSchedule schedule, BoxMachine box) {
        box.setHealthy(false);
        schedule.later(schedule.faultLength(2, 120), () -> box.setHealthy(true));
    }

    private static void drift(FaultSchedule schedule, Machine machine) {
        machine.clock().drift(MachineClock.MAX_DRIFT * Math.clamp(schedule.random.nextDouble(-3, 3), -1, 1));
    }
}
