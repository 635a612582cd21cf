package lamplighter.simulator.fault;

import java.time.Duration;
import java.util.List;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.simulator.check.IncarnationHistory;
import lamplighter.simulator.fleet.JobSpec;
import lamplighter.simulator.fleet.Release;

/** Makes a scheduled job that is due once, within a minute. It may succeed, fail or never end, and is upset up to three times. */
public enum JobFault implements Fault {
    JOB_LOSES_ITS_BOX,
    JOB_IS_MOVED,
    JOB_IS_RESTARTED,
    JOBS_BOX_IS_UPGRADED;

    @Override
    public void strike(FaultSchedule schedule) {
        var random = schedule.random;
        var changes = new Changes(schedule);
        String app = "job-" + random.nextInt(1_000_000);
        var job = new JobSpec(
                random.oneOf(List.of(Release.JOB, Release.JOB, Release.FAILING_JOB, Release.NEVER_LISTENS)),
                random.between(1, 70),
                random.oneOf(List.of(10, 45, 80)),
                random.between(1, 3));
        changes.send(job.create(app, schedule.fleet));
        for (int left = random.between(0, 3); left > 0; left--) {
            schedule.during(Duration.ofSeconds(random.between(1, 150)), () -> {
                switch (this) {
                    case JOB_LOSES_ITS_BOX -> changes.upsetOwnerOf(app);
                    case JOB_IS_MOVED -> changes.move(app);
                    case JOB_IS_RESTARTED -> changes.restart(app);
                    case JOBS_BOX_IS_UPGRADED -> upgradeOwnerOf(schedule, app);
                }
            });
        }
    }

    private static void upgradeOwnerOf(FaultSchedule schedule, String app) {
        AppRow row = schedule.history.catalog().app(app);
        IncarnationHistory owner = row == null ? null : schedule.history.owner(row.slot());
        if (owner != null) {
            owner.agent().upgrade();
        }
    }
}
