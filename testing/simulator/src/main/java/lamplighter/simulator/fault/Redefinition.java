package lamplighter.simulator.fault;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.DefinitionCommand.Verb;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.Release;
import lamplighter.simulator.fleet.SimulatedFleet;

/** Changes to definitions. They fight over the same few apps as the {@link AppChange}s, and over two that may have no hostname. */
public enum Redefinition implements Fault {
    /** By two commands at once, perhaps. It may then get a hostname. */
    CREATE_APP,
    SET_VARIABLE,
    DEPLOY,
    BROKEN_DEPLOY,
    /** Its runs take their boxes down, and those start again. */
    HARMFUL_DEPLOY,
    /** For the next run. It may be one that does not start. */
    SET_IMAGE,
    /** To the version before, or to one by its number. */
    ROLL_BACK,
    DECLARE_SIZE,
    /** To pools, a label, a preference, something that no box has, or nothing. */
    CONSTRAIN,
    SET_ALWAYS_ON,
    SET_SCHEDULE,
    /** Any of those, as its app moves or its box goes away. */
    DEFINE_ON_THE_MOVE,
    /** A command stalls at the app's binding, while the app moves or another command changes it. */
    STALLED_DEFINITION,
    /** Many of them to one app within seconds. */
    RIVAL_DEFINITIONS;

    private static final List<Redefinition> SINGLE =
            List.of(SET_VARIABLE, DEPLOY, BROKEN_DEPLOY, SET_IMAGE, ROLL_BACK, CONSTRAIN, SET_ALWAYS_ON, SET_SCHEDULE);

    @Override
    public void strike(FaultSchedule schedule) {
        String made = "made-" + schedule.random.nextInt(2);
        boolean exists = schedule.history.catalog().app(made) != null;
        strike(
                schedule,
                this == CREATE_APP || (exists && schedule.random.nextBoolean()) ? made : AppChange.contested(schedule));
    }

    private void strike(FaultSchedule schedule, String app) {
        var random = schedule.random;
        var changes = new Changes(schedule);
        switch (this) {
            case CREATE_APP -> {
                for (int rivals = random.between(1, 2); rivals > 0; rivals--) {
                    var keys = new HashMap<String, String>();
                    random.someOf(
                                    List.of(SET_VARIABLE, DEPLOY, SET_IMAGE, CONSTRAIN, SET_ALWAYS_ON, SET_SCHEDULE),
                                    random.between(0, 3))
                            .forEach(kind -> keys.putAll(kind.keys(schedule)));
                    changes.send(new DefinitionCommand(Verb.CREATE, app, keys));
                }
                if (random.nextBoolean()) {
                    String hostname =
                            SimulatedFleet.hostname(schedule.fleet.spec().hostnames() + random.nextInt(2));
                    schedule.during(random.seconds(0.05, 20), () -> changes.assign(hostname, app));
                }
            }
            case DEFINE_ON_THE_MOVE -> {
                schedule.during(
                        random.seconds(0.01, 2), () -> random.oneOf(SINGLE).strike(schedule, app));
                schedule.during(
                        random.seconds(0.01, 2),
                        random.chance(0.7) ? () -> changes.move(app) : () -> changes.upsetOwnerOf(app));
            }
            case HARMFUL_DEPLOY -> {
                changes.send(new DefinitionCommand(Verb.DEPLOY, app, Map.of("image", Release.HARMFUL.image(app))));
                schedule.fleet.watch(new Observer() {
                    @Override
                    public void harmed(Agent agent, AppRef by) {
                        schedule.later(random.seconds(5, 60), agent.machine()::start);
                    }
                });
            }
            case DECLARE_SIZE -> {
                long mebibytes = Math.max(32, schedule.fleet.costOf(app).mebibytes());
                changes.send(new DefinitionCommand(verb(schedule), app, Map.of("memory", mebibytes + "MiB")));
            }
            case STALLED_DEFINITION -> {
                Redefinition kind = random.oneOf(SINGLE);
                Command command = schedule.fleet
                        .operator()
                        .change(new DefinitionCommand(kind.verb(schedule), app, kind.keys(schedule)));
                // The first attempts may only mark the app as defined, or steer it.
                schedule.trap(command, random.oneOf(List.of("get apps/", "put apps/")), random.nextInt(3), _ -> {
                    command.pause(schedule.faultLength(5, 40));
                    schedule.during(
                            Duration.ZERO,
                            random.chance(0.7)
                                    ? () -> changes.move(app)
                                    : () -> random.oneOf(SINGLE).strike(schedule, app));
                });
            }
            case RIVAL_DEFINITIONS -> {
                for (int left = random.between(3, 8); left > 0; left--) {
                    schedule.during(
                            random.seconds(0.01, 10), () -> random.oneOf(SINGLE).strike(schedule, app));
                }
            }
            default -> {
                Long to = this == ROLL_BACK && random.nextBoolean() ? Long.valueOf(random.nextInt(4)) : null;
                var command = new DefinitionCommand(verb(schedule), app, new TreeMap<>(keys(schedule)), to);
                changes.send(command);
                if (random.chance(0.2)) {
                    schedule.during(random.seconds(0.1, 20), () -> changes.send(command));
                }
            }
        }
    }

    private Verb verb(FaultSchedule schedule) {
        return switch (this) {
            case DEPLOY, BROKEN_DEPLOY -> Verb.DEPLOY;
            case ROLL_BACK -> Verb.ROLLBACK;
            default -> schedule.random.chance(0.8) ? Verb.SET : Verb.DEPLOY;
        };
    }

    private Map<String, String> keys(FaultSchedule schedule) {
        var random = schedule.random;
        String unique = "v" + random.nextInt(1_000_000);
        String pool = random.oneOf(schedule.fleet.spec().pools()).name();
        return switch (this) {
            case SET_VARIABLE -> Map.of("env.KEY_" + random.nextInt(4), unique);
            case DEPLOY -> Map.of("image", Release.GOOD.image(unique));
            case BROKEN_DEPLOY ->
                Map.of(
                        "image",
                        random.oneOf(List.of(Release.CRASHES, Release.NEVER_LISTENS, Release.MISSING, Release.UNKNOWN))
                                .image(unique));
            case SET_IMAGE -> (random.chance(0.7) ? DEPLOY : BROKEN_DEPLOY).keys(schedule);
            case CONSTRAIN ->
                random.oneOf(List.of(
                        Map.of("pools", pool),
                        Map.of("pools", pool),
                        Map.of("pools", "cloud-a,cloud-b"),
                        Map.of("require.disk", "fast"),
                        Map.of("prefer", pool, "pools", ""),
                        Map.of("pools", "nowhere"),
                        Map.of("pools", "", "require.disk", "", "prefer", "")));
            case SET_ALWAYS_ON -> Map.of("always-on", random.chance(0.8) ? "on" : "");
            case SET_SCHEDULE -> Map.of("schedule", random.chance(0.8) ? "* * * * *" : "");
            default -> Map.of();
        };
    }
}
