package lamplighter.runner.volumes;

import java.io.IOException;
import java.time.Duration;
import lamplighter.keeper.Counters;
import lamplighter.keeper.ToKeeper;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.LiveRun;
import lamplighter.runner.run.RunVolume;
import lamplighter.runner.run.VolumeMount;
import lamplighter.volume.Excuse;

/**
 * Ties a run to its mount, so that each ends with the other. A killed process writes its mapped pages back as it exits, as it would to a
 * disk, so the mount stays until no process is left (rule 28). They run no code meanwhile, and have only so many pages.
 */
public final class MountedVolume implements RunVolume {
    /** A mount that takes longer waits for the bucket or copies from the image, and that time is not the app's. */
    private static final Duration USUAL_MOUNT = Duration.ofMillis(100);

    /** By then every process of a killed run has its signal, so none can see a call fail. */
    private static final Duration AFTER_A_KILL = Duration.ofMillis(250);

    private final VolumeMount wanted;
    private final LiveRun live;
    private final Volumes volumes;
    private final Scheduler thread;
    private volatile Counters counters = Counters.FAILED;
    private boolean isAnswered;
    private boolean isHeldBack;

    public MountedVolume(VolumeMount wanted, LiveRun live, Volumes volumes, Scheduler thread) {
        this.wanted = wanted;
        this.live = live;
        this.volumes = volumes;
        this.thread = thread;
    }

    @Override
    public VolumeMount wanted() {
        return wanted;
    }

    @Override
    public Excuse excuseFromNow() {
        return Excuse.fromNow(counters::waits, wanted.quotaBytes());
    }

    @Override
    public void mount(ToKeeper.Mount order, Runnable release, Runnable then) {
        var mount = new Volumes.Mount() {
            @Override
            public void mounted(Counters ofVolume) {
                counters = ofVolume;
                answered(release, () -> {
                    if (!live.isEnding()) {
                        begin(then);
                    }
                });
            }

            @Override
            public void refused(String why) {
                answered(release, () -> live.ended(Ending.unavailable("its volume cannot be mounted: " + why)));
            }

            @Override
            public void ended(String why) {
                answered(release, () -> live.ended(Ending.interrupted("its volume has ended: " + why)));
            }
        };
        volumes.mount(order, mount);
        Runnable unmount = () -> volumes.unmount(order.handle(), mount);
        live.whenKilled(() -> thread.after(AFTER_A_KILL, () -> {
            // An early run's volume saves nothing, so a process that waits for room in it would never die.
            if (counters.saved() < 0) {
                unmount.run();
            } else {
                volumes.failReads(order.handle(), mount);
            }
        }));
        live.whenGone(unmount);
        thread.after(USUAL_MOUNT, () -> setHeldBack(!isAnswered));
    }

    private void begin(Runnable app) {
        try {
            live.enclosure().mayWaitForKeeper();
            app.run();
        } catch (IOException e) {
            live.ended(Ending.notStarted(e.getMessage()));
        }
    }

    private void answered(Runnable release, Runnable next) {
        thread.execute(() -> {
            if (!isAnswered) {
                isAnswered = true;
                release.run();
                setHeldBack(false);
            }
            next.run();
        });
    }

    private void setHeldBack(boolean isHeld) {
        if (isHeld != isHeldBack && !live.isEnding()) {
            isHeldBack = isHeld;
            live.heldBack(isHeld);
        }
    }
}
