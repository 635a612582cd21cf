package lamplighter.runner.volumes;

import java.time.Duration;
import lamplighter.keeper.ToKeeper;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.LiveRun;
import lamplighter.runner.run.RunVolume;
import lamplighter.runner.run.VolumeMount;

/** Ties a run to its mount, so that each ends with the other. */
public final class MountedVolume implements RunVolume {
    /** A mount that takes longer waits for the bucket or copies from the image, and that time is not the app's. */
    private static final Duration USUAL_MOUNT = Duration.ofMillis(100);

    /**
     * A killed process writes its mapped pages back as it exits, as it would to a disk. One that waits for the keeper cannot die, and is
     * freed after so long. It runs no code meanwhile.
     */
    private static final Duration TO_EXIT = Duration.ofMillis(250);

    private final VolumeMount wanted;
    private final LiveRun live;
    private final Volumes volumes;
    private final Scheduler thread;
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
    public void mount(ToKeeper.Mount order, Runnable release, Runnable then) {
        var mount = new Volumes.Mount() {
            @Override
            public void mounted() {
                answered(release, () -> {
                    if (!live.isEnding()) {
                        then.run();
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
        live.whenKilled(() -> thread.after(TO_EXIT, unmount));
        live.whenGone(unmount);
        thread.after(USUAL_MOUNT, () -> setHeldBack(!isAnswered));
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
