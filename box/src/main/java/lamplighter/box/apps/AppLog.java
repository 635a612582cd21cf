package lamplighter.box.apps;

import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import lamplighter.apps.AppEvents;
import lamplighter.apps.AppRun;
import lamplighter.apps.RunTenure;
import lamplighter.box.usage.UsageMeter;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.beat.VolumeUse;

/**
 * Logs and counts what happens to a box's apps.
 *
 * @param routine the level at which wakes and sleeps are logged
 */
public record AppLog(AppMetrics metrics, System.Logger.Level routine) implements AppEvents {
    private static final System.Logger LOG = System.getLogger("lamplighter.app");

    public AppLog(AppMetrics metrics) {
        this(metrics, INFO);
    }

    @Override
    public void woke(String app, long generation, Duration took) {
        metrics.woke(took.toNanos());
        LOG.log(routine, () -> "app " + app + " woke in " + took.toMillis() + " ms, at generation " + generation);
    }

    @Override
    public void running(RunTenure tenure, AppRun run, LocalTick launchedAt) {
        usage().ifPresent(usage -> usage.running(tenure, run, launchedAt));
    }

    @Override
    public void gone(AppRun run) {
        usage().ifPresent(usage -> usage.gone(run));
    }

    @Override
    public void usedVolume(AppRef app, OptionalLong bytes, long saves) {
        usage().ifPresent(usage -> usage.usedVolume(app, bytes, saves));
    }

    private Optional<UsageMeter> usage() {
        return Optional.ofNullable(metrics.usage());
    }

    @Override
    public void fellAsleep(String app, String why) {
        LOG.log(routine, () -> "app " + app + " is asleep: " + why);
    }

    @Override
    public void leftQueue(String app, Duration after) {
        LOG.log(routine, () -> "app " + app + " left the start queue after " + after.toMillis() + " ms");
    }

    @Override
    public void loadedVolume(String app, Duration took) {
        LOG.log(routine, () -> "app " + app + " loaded its volume in " + took.toMillis() + " ms");
    }

    @Override
    public void openedVolume(String app, Duration took) {
        LOG.log(routine, () -> "app " + app + " opened its volume in " + took.toMillis() + " ms");
    }

    @Override
    public void surveyedVolumes(VolumeUse use, long saves) {
        metrics.surveyed(use, saves);
    }

    @Override
    public void volumeEnded(String app, String why) {
        metrics.volumeEnded();
        LOG.log(WARNING, () -> "app " + app + " cannot go on with its volume: " + why);
    }

    @Override
    public void lostWrites(String app, String why) {
        LOG.log(ERROR, () -> VolumeUse.Loss.text(app, why));
    }

    @Override
    public void gaveWay(String app) {
        metrics.gaveWay();
        LOG.log(routine, () -> "app " + app + " gives way, since the box is short of room");
    }

    @Override
    public void failed(String app, String why, Duration pause) {
        metrics.crashed();
        LOG.log(WARNING, "app " + app + " failed: " + why + "; no new start for " + pause.toMillis() + " ms");
    }

    @Override
    public void startedEarly(String app) {
        LOG.log(INFO, "app " + app + " started early, and cannot act yet");
    }

    @Override
    public void adopted(String app) {
        LOG.log(INFO, "app " + app + " was adopted");
    }

    @Override
    public void lostEarlyRun(String app, String why) {
        LOG.log(INFO, "app " + app + " lost its early run: " + why);
    }

    @Override
    public void hung() {
        metrics.hung();
    }

    @Override
    public void noticed(String app) {
        LOG.log(INFO, "app " + app + " was noticed");
    }

    @Override
    public void standsBy(String app, Optional<String> failure) {
        failure.ifPresentOrElse(
                why -> LOG.log(WARNING, "could not fetch the image of app " + app + " as its standing heir: " + why),
                () -> LOG.log(INFO, "keeping the image of app " + app + " as its standing heir"));
    }

    @Override
    public void prepared(String app, Duration took) {
        LOG.log(INFO, "app " + app + " was prepared in " + took.toMillis() + " ms");
    }

    @Override
    public void notPrepared(String app, String why) {
        LOG.log(WARNING, "app " + app + " was not prepared: " + why);
    }

    @Override
    public void slotHandedOver() {
        metrics.handedOver();
    }

    @Override
    public void slotLost() {
        metrics.lost();
    }
}
