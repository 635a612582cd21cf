package lamplighter.simulator.fault;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.Optional;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.DefinitionCommand.Verb;
import lamplighter.simulator.store.ObjectTable;
import lamplighter.simulator.store.StoredObject;
import lamplighter.volume.VolumeId;

/** What befalls the volumes of a fleet's apps. */
public enum KeeperFault implements Fault {
    KEEPER_DIES,
    KEEPER_STALLS,
    /** One box's saves and openings land late. */
    SAVES_ARE_LATE,
    /** As its box goes away. The bucket then finds it again. */
    HEAD_GOES_MISSING,
    /** By a deploy or for its next run, as its box goes away. */
    APP_GETS_A_VOLUME;

    public static final Map<String, String> KEYS = Map.of("volume", "/data");

    @Override
    public void strike(FaultSchedule schedule) {
        var random = schedule.random;
        BoxMachine box = schedule.box();
        switch (this) {
            case KEEPER_DIES -> box.agent().keeper().crash();
            case KEEPER_STALLS -> box.agent().keeper().process().pause(schedule.faultLength(1, 30));
            case SAVES_ARE_LATE ->
                box.uplink().delayRequests("put volumes/", random.seconds(1, 30), schedule.faultLength(2, 40));
            case HEAD_GOES_MISSING -> hideAHead(schedule);
            case APP_GETS_A_VOLUME -> {
                String app = AppChange.contested(schedule);
                var changes = new Changes(schedule);
                changes.send(new DefinitionCommand(random.nextBoolean() ? Verb.DEPLOY : Verb.SET, app, KEYS));
                schedule.during(random.seconds(0.5, 5), () -> changes.upsetOwnerOf(app));
            }
        }
    }

    private static void hideAHead(FaultSchedule schedule) {
        var apps = schedule.history.catalog().apps().stream()
                .filter(app ->
                        Optional.ofNullable(schedule.history.versionsOf(app).volume())
                                        .map(AppVolume::mark)
                                        .orElse(0L)
                                > 0)
                .toList();
        if (apps.isEmpty()) {
            return;
        }
        var app = schedule.random.oneOf(apps);
        String key = new VolumeId(
                        requireNonNull(schedule.history.versionsOf(app).volume())
                                .id())
                .headKey();
        ObjectTable table = schedule.fleet.store().table();
        StoredObject head = table.peek(key);
        if (head != null) {
            table.lose(key);
            new Changes(schedule).upsetOwnerOf(app.name());
            schedule.later(schedule.faultLength(15, 40), () -> {
                if (table.peek(key) == null) { // A late save may have made the key again, and must not be taken back.
                    table.putBack(key, head);
                }
            });
        }
    }
}
