package lamplighter.apps;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.Optional;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.agent.slots.NextRun;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.JobResult;
import org.jspecify.annotations.Nullable;

/**
 * Decides what follows from each start of an {@link App} and each end of a run: which wants that ends, whether the version, the box
 * or nobody is blamed, and how long the next start must wait. The app has changed its phase before it asks.
 */
final class Outcomes {
    private final App app;
    private final AppTenure tenure;
    private final AppHealth health;
    private final NextVersion versions;
    private final Wants wants;
    private final Job job;
    private final AppEvents events;
    private final Scheduler clock;

    /** Paces the starts that nobody waits for. */
    private final RestartBackoff unasked = new RestartBackoff();

    Outcomes(App app, AppHost host) {
        this.app = app;
        tenure = app.tenure;
        health = app.health;
        versions = app.versions;
        wants = app.wants;
        job = app.job;
        events = host.events();
        clock = host.traffic();
    }

    /** Whether a start that no request waits for must wait. */
    boolean isPausingUnasked() {
        return unasked.isWaiting(clock.now()) || job.isPausing();
    }

    void forgetFailures() {
        health.forgetFailures();
        unasked.reset();
    }

    /** @param checked whether the run has passed a check, which counts as an answer */
    void ready(WatchedRun run, boolean checked) {
        events.woke(name(), tenure.generation(), clock.now().since(run.launchedAt));
        wants.met();
        job.met(JobResult.Status.LISTENED, run);
        if (checked) {
            app.answering();
        }
        served(run);
    }

    /** As {@link App#gone}. */
    void ended(WatchedRun run, String why, @Nullable String fault, boolean asPlanned, AppRun.Exit exit) {
        if (!asPlanned) {
            unasked.failed(run.launchedAt, clock.now(), run.activity.hasBegun());
        }
        boolean triedInVain = job.isRunning() && exit != AppRun.Exit.CLEAN;
        String cause = requireNonNullElse(fault, why);
        Duration untilNextTry = triedInVain ? job.tryFailed(run, cause, fault == null, exit) : Duration.ZERO;
        if (triedInVain && (fault == null || (exit != AppRun.Exit.UNAVAILABLE && !app.visitors.areWaiting()))) {
            // A job that fails by itself says nothing against its box, so no other is asked for.
            events.failed(name(), cause, untilNextTry);
            wants.startFailed(versions.settled());
        } else if (fault == null) {
            events.fellAsleep(name(), why);
        } else if (exit == AppRun.Exit.CLEAN && job.mayFinish(run.definition())) {
            jobSucceeded(why, run);
        } else if (run.isOnTrial() && !run.activity.hasBegun()) {
            trialFailed(fault + app.volume.checkpoint.whatStays(), exit);
        } else if (blamesItsVersion(run, exit)
                && versions.fallBack(run.definition(), fault + app.volume.checkpoint.whatStays())) {
            fellBack(fault);
        } else {
            failed(fault, run.launchedAt, run.activity.hasBegun(), run.hasRequests());
        }
        job.review(wants, versions.settled());
    }

    /** Counts as a start that failed. */
    void foundNoImage(String why, LocalTick began) {
        health.foundNoImage(versions.next());
        unasked.failed(began, clock.now(), false);
        if (versions.hasTrial()) {
            trialFailed(why, AppRun.Exit.UNAVAILABLE);
        } else if (mayFallBackFrom(versions.next()) && versions.fallBackToAnotherImage(why)) {
            fellBack(why);
        } else {
            failed(why, began, false, false);
        }
    }

    /** Counts as a start that failed, and says nothing against its version. */
    void foundNoVolume(String why, LocalTick began) {
        unasked.failed(began, clock.now(), false);
        if (versions.hasTrial()) {
            trialFailed(why, AppRun.Exit.UNAVAILABLE);
        } else {
            failed(why, began, false, false);
        }
    }

    /** The app has waited for room in vain. Returns whether an earlier version is now next, which may fit. */
    boolean foundNoRoom(String why, boolean isTooLarge) {
        if (versions.hasTrial()) {
            failTrial(isTooLarge ? DeployFailure.ofVersion(why) : DeployFailure.ofBox(why));
        } else if (!isTooLarge || !versions.fallBack(versions.next(), why)) {
            giveUp(why);
            return false;
        }
        health.forgetLackOfRoom();
        return true;
    }

    /** No run is to be had now. */
    void giveUp(String why) {
        putOff(why);
        wants.startFailed(versions.settled());
    }

    /** The same, but its wants stay for later. */
    void putOff(String why) {
        failTrial(DeployFailure.ofBox(why));
        wants.setMadeWay(false);
        unasked.failed(clock.now(), clock.now(), false);
    }

    /** Does nothing if no version is on trial. */
    void failTrial(DeployFailure failure) {
        if (versions.hasTrial()) {
            endTrial(Optional.of(failure));
        }
    }

    /** The run has become ready, or has finished its job. */
    private void served(WatchedRun run) {
        boolean bringsFolders = versions.bringsFolders(run.definition());
        tenure.served(run.definition());
        versions.served(run.definition()).ifPresent(setback -> tenure.failed(setback.failed(), setback.cause()));
        if (run.isOnTrial()) {
            app.redefine(new NextRun(run.definition(), null));
            endTrial(Optional.empty());
        }
        if (bringsFolders) {
            app.volume.awaitVerdict(app::serveWaiting);
        }
    }

    /** It never listened, which fails only its visitors. No other box is asked for, since that would do the work again. */
    private void jobSucceeded(String why, WatchedRun run) {
        wants.met();
        job.met(JobResult.Status.SUCCEEDED, run);
        if (!run.activity.hasBegun()) {
            served(run);
        }
        unasked.reset();
        if (app.visitors.areWaiting()) {
            events.failed(name(), why, health.pauseAfter(why, run.launchedAt, false));
        } else {
            health.forgetFailures();
            health.answered();
            events.fellAsleep(name(), why);
        }
    }

    /** A version that the box could not start is at fault only if a new folder may be why. */
    private boolean blamesItsVersion(WatchedRun run, AppRun.Exit exit) {
        boolean mayBeAtFault = exit != AppRun.Exit.UNAVAILABLE || versions.bringsFolders(run.definition());
        return !run.activity.hasBegun() && mayBeAtFault && mayFallBackFrom(run.definition());
    }

    /** A job that fails may have done half its work, so an older build is no remedy. It is only tried again. */
    private boolean mayFallBackFrom(Definition version) {
        return app.visitors.areWaiting() || !job.mayBe(version);
    }

    /** As after a failed trial, nobody is blamed or refused, and the next start follows at once. */
    private void fellBack(String fault) {
        events.failed(
                name(),
                "%s, so version %d is tried".formatted(fault, versions.next().version()),
                Duration.ZERO);
        wants.setMadeWay(true);
    }

    private void failed(String fault, LocalTick began, boolean hadListened, boolean hadRequests) {
        String cause = versions.endFallback(fault);
        events.failed(name(), cause, health.failed(cause, began, hadListened, hadRequests));
        wants.startFailed(versions.settled());
    }

    /** That says nothing about the box, or about the version that returns. */
    private void trialFailed(String fault, AppRun.Exit exit) {
        events.failed(name(), fault, Duration.ZERO);
        failTrial(exit == AppRun.Exit.UNAVAILABLE ? DeployFailure.ofBox(fault) : DeployFailure.ofVersion(fault));
    }

    private void endTrial(Optional<DeployFailure> failure) {
        wants.deployEnded(failure.isEmpty());
        versions.endTrial(failure);
    }

    private String name() {
        return tenure.app().name();
    }
}
