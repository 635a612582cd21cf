package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppImage;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.protocol.state.app.VolumeMark;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.protocol.state.cluster.Profile;

/**
 * The apps on a box, as the protocol commands them. Calls come on the protocol thread; callbacks may run on any. The
 * defaults suit apps that have no process and answer at once.
 */
public interface Apps {
    /**
     * The incarnation may serve until then, which is never earlier than last time. The apps must be frozen by
     * {@code until + Lease.STOP_MARGIN} even if the agent is not running, so the guard needs to know.
     */
    void leaseExtended(String incarnation, LocalTick until);

    /** Comes before an extension: the length of the lease that is being renewed, however little of it is left. */
    default void leaseLasts(Duration length) {}

    /** How long before the end of serving the apps are closed, if they cannot be frozen. */
    default Duration closingLead() {
        return Duration.ZERO;
    }

    /** Before anything else. No app is started whose constraint this box does not meet. */
    default void runOn(Profile profile) {}

    /** The newest bucket format whose apps it can run. An upgrade in place keeps the old guard. */
    default int newestFormat() {
        return Format.NEWEST;
    }

    /** The cluster's format, after each read of the roster. */
    default void setFormat(int format) {}

    /** Whether its apps can be run so that they reach nothing, as a rehearsal needs. Any thread may ask. */
    default boolean canShutOff() {
        return false;
    }

    /** Whether its apps can have volumes. */
    default boolean keepsVolumes() {
        return false;
    }

    /** Whether the lease that was last extended runs with no bucket. */
    default void setRidingOut(boolean isRiding) {}

    /**
     * The slot is this box's, and no earlier owner can still serve it. Its apps may not run before a beat has told of that.
     *
     * @param sequence of the binding that claimed it
     */
    default void claimed(int slot, long sequence) {}

    /** The lease has lapsed. */
    void freeze();

    /** The box is cut off during a lapse, so heirs may be waiting for locks that its frozen apps' connections hold. */
    default void endSessions() {}

    /** The lease runs again, and nothing was lost. */
    void thaw();

    /** While edges cannot reach the box, its apps are dark, so a handover waits neither for long requests nor for the heir. */
    default void setUnreachable(boolean unreachable) {}

    /**
     * Goes on serving until the tenure could close with no request cut and none kept waiting for long, and answers true.
     * If that takes too long, an urgent wait cuts what it must, and any other answers false. It replaces an earlier wait.
     */
    default void awaitQuiet(Tenure tenure, boolean urgent, Consumer<Boolean> quiet) {
        quiet.accept(true);
    }

    /** As {@link #awaitQuiet}, for one app. After true its new requests wait for {@link #evict}, for a few seconds at most. */
    default void awaitLull(AppTenure app, boolean urgent, Consumer<Boolean> quiet) {
        quiet.accept(true);
    }

    /** The tenure stays open after all. */
    default void cancelQuiet(Tenure tenure) {}

    /** Closes the app's volume if it was opened when the slot was {@link #claimed}, and the app has not asked for it since. */
    default void closeUntakenVolume(AppId app, Runnable done) {
        done.run();
    }

    /**
     * Done once the edit is made, or the app does not have that volume open. An edit that replaces the volume ends the app's run first,
     * as {@link #restart} does.
     */
    default void editVolume(AppTenure app, String volume, VolumeEdit edit, Runnable done) {
        done.run();
    }

    /** What the app's volume holds since an operator replaced it. An app that has the volume loaded knows better. */
    default void recordVolumeSize(Tenure tenure, AppRef app, long bytes, Runnable done) {
        done.run();
    }

    /** Ends the app's run, if it has one, and no other app's. Done once no run from before this call can serve. */
    default void endRun(AppTenure app, Runnable done) {
        done.run();
    }

    /** The same, but the run serves until the box has fetched an image that was set for the next. */
    default void restart(AppTenure app, Runnable done) {
        endRun(app, done);
    }

    /** The app {@linkplain AppTenure#isSuspended is suspended}. Refuses those who wait for it, and then does as {@link #endRun} does. */
    default void suspend(AppTenure app, Runnable done) {
        endRun(app, done);
    }

    /**
     * Ends the app's admitted requests of these routes, and leaves its run and its other requests alone. Those that it has not
     * seen go back to their edges. The others get the drain timeout. Done once none is left.
     */
    default void endRequests(AppTenure app, Predicate<Route> routes, Runnable done) {
        done.run();
    }

    /**
     * As {@link #retire}, for one app that admits no more requests. Its neighbours are left alone. It may be asked for twice.
     * None of these three need answer once the tenure has closed.
     */
    default void evict(AppTenure app, Runnable done) {
        done.run();
    }

    /**
     * Starts the app with no visitor, unless it is awake. While the apps are frozen, it waits for the thaw.
     *
     * @param perMinute the requests that it is expected to get, by which it takes its turn
     */
    default void wake(AppTenure app, Want reason, int perMinute) {}

    /** The same, for a time of its schedule. The app knows if that time has been dealt with. */
    default void wakeFor(AppTenure app, StoreTime due, int perMinute) {}

    /** The app's definition has changed, for its next run. A run that may no longer be on this box has ended once this is done. */
    default void redefine(AppTenure app, NextRun next, Runnable done) {
        done.run();
    }

    /**
     * Fetches the image of a version that is about to be set, if the box has that of the last. A wake is then no slower than it was. Done
     * even if the fetch fails.
     *
     * @param isWanted is asked on any thread
     */
    default void fetchAhead(AppRef app, Definition last, Definition next, BooleanSupplier isWanted, Runnable done) {
        done.run();
    }

    /**
     * Fetches what that version needs, ends the app's run at a quiet moment, and starts one of that version. Answers with nothing
     * once that is ready. Otherwise it answers with why not, once no run of that version is left, and the app goes on as its state then says.
     */
    default void deploy(AppTenure app, Definition next, Consumer<Optional<DeployFailure>> failure) {

        restart(app, () -> failure.accept(Optional.empty()));
    }

    /** Asks which build that definition's image names now, and fetches nothing. It answers within a time limit. */
    default void lookUpImage(AppRef app, Definition definition, Consumer<ImageLookup> answer) {
        answer.accept(new ImageLookup.Found(null));
    }

    /** Whether the secrets of both open on this box, with the same keys and to the same values. */
    default boolean haveSameSecrets(AppId app, Definition one, Definition other) {
        return false;
    }

    /** Whether {@link #prepare} does anything. */
    default boolean prepares() {
        return false;
    }

    /**
     * Fetches the app's code and data. Nothing of the app may act. A later notice for the same app takes this one's place.
     *
     * @param prepared gets any failure. To end first is one.
     */
    default void prepare(Notice notice, Consumer<Optional<String>> prepared) {
        prepared.accept(Optional.empty());
    }

    /** @param claimed true once the slot is this box's, after the wakes of its apps. False calls the slot's notices off. */
    default void endNotices(int slot, boolean claimed) {}

    /** Ends that notice alone, unless it has ended. */
    default void callOff(Notice notice) {}

    /** The longest that the box waits for takers to prepare its apps, once it has been asked to stop. If zero, no slot ever waits. */
    default Duration prepareLead() {
        return Duration.ZERO;
    }

    /** Fetches those images with what is idle, and keeps them, as far as their share of the disk allows. It replaces the last list. */
    default void keepImages(List<AppImage> mostWantedFirst) {}

    /** For the digest of each of those that has been tried, whether this box has the image. */
    default Map<String, Boolean> keptImages() {
        return Map.of();
    }

    /** About a second ago, the busiest first. Empty if nothing is ever fetched for them. */
    default List<AwakeApp> awake() {
        return List.of();
    }

    /** What its last owner said of an app that may come here. It orders preparations and starts, and reserves their memory. */
    default void expect(AppRef app, int perMinute, Cost cost) {}

    /** An earlier owner has saved that volume so far. It comes before the opening, or is of no use. */
    default void volumeWasSaved(VolumeMark mark) {}

    /** The same for a save of another incarnation than this one. So it counts against an opening that has been made, too. */
    default void anotherOwnerSaved(String incarnation, VolumeMark mark) {}

    /** Those of the last hour, up to this instant. Its {@link #usage} has them only after the next survey. */
    default List<VolumeUse.Loss> lostWrites() {
        return List.of();
    }

    /** From the agent that this one replaces. Its {@link #usage} goes on telling of them. */
    default void inheritLostWrites(List<VolumeUse.Loss> losses) {}

    /** All the apps that have a {@linkplain AppLoad#saved mark} to tell of, whether or not they are worth listing. */
    default List<AppLoad> savingApps() {
        return List.of();
    }

    /** Whether an app that was woken for a {@linkplain Want#FAILOVER failover} may not have started yet. */
    default boolean hasOrphansToStart() {
        return false;
    }

    /** Of every app that is awake or wanted, about a second ago. */
    default Usage usage() {
        return Usage.NONE;
    }

    /** The apps that are in trouble or awake, and {@linkplain AppLoad#worthListing worth listing}. */
    default List<AppLoad> load() {
        return List.of();
    }

    /** Lets admitted requests finish and stops the tenure's apps, which may still commit. Done once confirmed. */
    void retire(Tenure tenure, Runnable done);

    /**
     * The same, unless an app's last save is slow to land (rule 28). Then {@code calledOff} is run in place of {@code done}, and the tenure
     * is to open again. That app goes on stopping, and {@link #awaitQuiet} waits for it.
     */
    default void retire(Tenure tenure, Runnable done, Runnable calledOff) {
        retire(tenure, done);
    }

    /** Whether a run has a volume, or has yet to see its last save land. */
    default boolean useVolumes() {
        return false;
    }

    /** Kills the tenure's apps without thawing them. Done once confirmed. It may overtake {@link #retire}. */
    void kill(Tenure tenure, Runnable done);

    /** The incarnation is over: kills every app without thawing it. Done once confirmed. */
    void killAll(Runnable done);

    /** Whether an app of the slot is awake. */
    boolean isBusy(int slot);
}
