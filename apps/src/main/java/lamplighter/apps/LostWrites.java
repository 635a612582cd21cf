package lamplighter.apps;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.beat.VolumeUse.Loss;
import org.jspecify.annotations.Nullable;

/** The writes that a box has been forced to give up. It says so in its log and in its beats, where commands look (rule 28). */
final class LostWrites {
    private static final Duration LOOK_GAP = Duration.ofMillis(100);

    /** The first beat to land after a survey may have been sent before it. */
    private static final int BEATS = 2;

    private final BoxContext box;
    private final Scheduler traffic;
    private final AppEvents events;
    private final AtomicReference<List<Loss>> losses = new AtomicReference<>(List.of());
    private boolean isSurveyed = true;

    LostWrites(BoxContext box, AppHost host) {
        this.box = box;
        traffic = host.traffic();
        events = host.events();
    }

    void note(AppRef app, String why) {
        events.lostWrites(app.name(), why);
        var loss = new Loss(app.name(), AppHealth.shortened(why), traffic.now().nanos(), null);
        losses.updateAndGet(earlier -> Loss.join(earlier, List.of(loss)));
        isSurveyed = false;
    }

    /** From an earlier agent, which had the same clock. Any thread may call. */
    void inherit(List<Loss> earlier) {
        losses.updateAndGet(later -> Loss.join(earlier, later));
    }

    /** Any thread may ask. */
    List<Loss> latest() {
        return requireNonNull(losses.get());
    }

    /** For the next beats. */
    List<Loss> survey() {
        isSurveyed = true;
        return losses.updateAndGet(all -> all.stream()
                .filter(loss -> traffic.now().isBefore(new LocalTick(loss.at()).plus(Loss.TOLD_FOR)))
                .toList());
    }

    /** Goes on once the bucket has a beat with every loss so far, or nobody waits for an answer any more. */
    void onceTold(BooleanSupplier isMoot, Runnable then) {
        awaitBeats(BEATS, box.leaseEnd, isMoot, then);
    }

    private void awaitBeats(int beats, @Nullable LocalTick seen, BooleanSupplier isMoot, Runnable then) {
        LocalTick leaseEnd = box.leaseEnd;
        int left = !isSurveyed ? BEATS : leaseEnd == null ? 0 : leaseEnd.equals(seen) ? beats : beats - 1;
        if (left == 0 || isMoot.getAsBoolean()) {
            then.run();
        } else {
            traffic.after(LOOK_GAP, () -> awaitBeats(left, leaseEnd, isMoot, then));
        }
    }
}
