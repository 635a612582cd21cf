package lamplighter.simulator.fault;

import java.util.List;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.simulator.check.IncarnationHistory;

/** An operator takes a snapshot of an app's volume. */
public enum EditFault implements Fault {
    SNAPSHOT_IS_TAKEN,
    /** Its owner's saves take longer than a reply would wait for. */
    SNAPSHOT_MEETS_SLOW_SAVES,
    SNAPSHOT_MEETS_A_TAKEOVER;

    @Override
    public void strike(FaultSchedule schedule) {
        List<AppRow> apps = schedule.history.catalog().apps().stream()
                .filter(app -> schedule.history.versionsOf(app).volume() != null)
                .toList();
        if (apps.isEmpty()) {
            return;
        }
        AppRow app = schedule.random.oneOf(apps);
        IncarnationHistory owner = schedule.history.owner(app.slot());
        if (this == SNAPSHOT_MEETS_A_TAKEOVER) {
            new Changes(schedule).upsetOwnerOf(app.name());
            schedule.during(schedule.random.seconds(0.5, 30), () -> snapshot(schedule, app));
            return;
        } else if (this == SNAPSHOT_MEETS_SLOW_SAVES && owner != null) {
            schedule.named(owner.agent().machine()).uplink().throttle("put volumes/", schedule.faultLength(25, 60));
        }
        snapshot(schedule, app);
    }

    private static void snapshot(FaultSchedule schedule, AppRow chosen) {
        AppRow app = schedule.history.catalog().app(chosen.id());
        AppVolume volume = app == null ? null : schedule.history.versionsOf(app).volume();
        if (app != null && volume != null) {
            OperatorAct.meddle(schedule, schedule.fleet.operator().editVolume(app.name(), volume.id(), null));
        }
    }
}
