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
    PAUSE,
    /** SIGSTOP for the agent, while its apps and guard run on. */
    PAUSE_AGENT,
    PAUSE_IN_MID_TASK,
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
    CUT_EDGES,
    CUT_EVERYTHING,
    SLOW_LINKS;

    private static final List<String> REQUESTS =
            List.of("put beats/", "put apps/", "put roster", "put ", "delete ", "list ", "get roster", "get ");

    @Override
    public void strike(Storm storm) {
        var dice = storm.dice;
        switch (this) {
            case POWER_OFF -> powerOff(storm, storm.box());
            case POOL_LOSS -> storm.pool().forEach(box -> powerOff(storm, box));
            case LONE_SURVIVOR ->
                dice.someOf(storm.liveBoxes(), storm.yard.boxes().size()).stream()
                        .skip(1)
                        .forEach(Machine::powerOff);
            case AGENT_CRASH -> crash(storm, storm.box());
            case CRASH_IN_MID_TASK -> storm.trap(storm.box(), box -> crash(storm, box));
            case CRASH_LOOP -> crashLoop(storm, storm.box(), dice.between(2, 8));
            case REDEPLOY -> redeploy(storm, storm.box());
            case ROLLING_DEPLOY -> {
                Duration gap = dice.seconds(0.01, 5);
                List<BoxMachine> boxes = storm.liveBoxes();
                boxes.forEach(box -> storm.during(gap.multipliedBy(boxes.indexOf(box)), () -> redeploy(storm, box)));
            }
            case JOIN -> storm.named(storm.yard.addBox(storm.box().pool(), dice.oneOf(List.of(0.5, 1.0, 3.0))));
            case TWIN -> {
                BoxMachine original = storm.box();
                BoxMachine twin = storm.yard.addTwin(original);
                storm.later(storm.spell(5, 200), dice.nextBoolean() ? twin::kill : original::kill);
            }
            case PAUSE -> storm.box().pause(storm.spell(0.5, 90));
            case PAUSE_AGENT -> storm.box().process().pause(storm.spell(0.5, 90));
            case PAUSE_IN_MID_TASK ->
                storm.trap(storm.box(), box -> box.process().pause(storm.spell(0.5, 90)));
            case SUSPEND -> storm.box().suspend(storm.spell(0.5, 90));
            case DRIFT -> {
                storm.yard.boxes().forEach(box -> drift(storm, box));
                storm.yard.edges().forEach(edge -> drift(storm, edge));
            }
            case FAILING_HEALTH -> sicken(storm, storm.box());
            case FLEET_FAILING_HEALTH -> storm.liveBoxes().forEach(box -> sicken(storm, box));
            case CUT_BUCKET -> storm.box().uplink().cut(storm.spell(0.5, 120));
            case CUT_POOL_FROM_BUCKET -> {
                Duration spell = storm.spell(0.5, 120);
                storm.pool().forEach(box -> box.uplink().cut(spell));
            }
            case CREDENTIALS_EXPIRE -> {
                Duration spell = storm.spell(0.5, 120);
                (dice.nextBoolean() ? List.of(storm.box()) : storm.pool())
                        .forEach(box -> box.uplink().reject(spell));
            }
            case SLOW_BUCKET -> storm.box().uplink().slow(storm.named(dice.seconds(0.1, 9)), storm.spell(2, 120));
            case LATE_REQUESTS ->
                storm.box()
                        .uplink()
                        .delayRequests(storm.named(dice.oneOf(REQUESTS)), storm.spell(1, 100), storm.spell(1, 60));
            case LATE_REPLIES ->
                storm.box()
                        .uplink()
                        .delayReplies(storm.named(dice.oneOf(REQUESTS)), storm.spell(1, 15), storm.spell(1, 60));
            case CUT_EDGES -> storm.box().isolate(storm.spell(0.5, 120));
            case CUT_EVERYTHING -> {
                BoxMachine box = storm.box();
                box.isolate(storm.spell(2, 60));
                box.uplink().cut(storm.spell(2, 60));
            }
            case SLOW_LINKS -> storm.slowLinks(storm.box());
        }
    }

    private static void powerOff(Storm storm, BoxMachine box) {
        box.powerOff();
        if (storm.dice.nextBoolean()) {
            storm.later(storm.dice.seconds(1, 120), box::start);
        }
    }

    private static void crash(Storm storm, Machine box) {
        box.kill();
        if (storm.dice.chance(0.8)) {
            storm.later(storm.dice.seconds(0.1, 30), box::start);
        }
    }

    private static void crashLoop(Storm storm, BoxMachine box, int times) {
        box.kill();
        storm.later(storm.dice.seconds(0.1, 3), box::start);
        if (times > 1) {
            storm.during(storm.dice.seconds(3, 15), () -> crashLoop(storm, box, times - 1));
        }
    }

    private static void redeploy(Storm storm, BoxMachine box) {
        box.terminate(() -> storm.later(storm.dice.seconds(0.1, 15), box::start));
    }

    private static void sicken(Storm storm, BoxMachine box) {
        box.setHealthy(false);
        storm.later(storm.spell(2, 120), () -> box.setHealthy(true));
    }

    private static void drift(Storm storm, Machine machine) {
        machine.clock().drift(MachineClock.MAX_DRIFT * Math.clamp(storm.dice.nextDouble(-3, 3), -1, 1));
    }
}
