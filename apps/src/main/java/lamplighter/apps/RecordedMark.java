package lamplighter.apps;

import java.time.Duration;
import java.util.OptionalLong;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.AppVolume;

/**
 * How far an app's record says that its volume has been saved. The record has the first mark before the app runs, the last before the app
 * leaves, and one now and then in between. So a head that the bucket has lost is never taken for a new volume.
 */
final class RecordedMark {
    /** Each costs a write of the binding. It bounds what a head can lose unseen when no beat or edge tells the heir. */
    private static final Duration RECORD_EVERY = Duration.ofMinutes(10);

    private final AppTenure tenure;
    private final Scheduler clock;
    private boolean hasFirst;

    /** The record has at least this mark, or will have with the slot's next write. */
    private long mark;

    private LocalTick recordedAt = LocalTick.LONG_AGO;
    private boolean owesLast;
    private long quotaBytes = Long.MAX_VALUE;

    RecordedMark(AppTenure tenure, Scheduler clock) {
        this.tenure = tenure;
        this.clock = clock;
    }

    /** No run may have the volume until then. */
    boolean hasFirst() {
        return hasFirst;
    }

    /** @param stored what the record has just been found to say */
    void wasRead(AppVolume stored) {
        mark = stored.mark();
        hasFirst = mark > 0;
        recordedAt = clock.now();
    }

    /** An earlier agent passes a volume on only once its first mark is stored. */
    void wasInherited() {
        hasFirst = true;
        recordedAt = LocalTick.LONG_AGO; // The last agent's next record may have been due.
    }

    /** About once a second, while the volume is open. */
    void tend(LoadedVolume volume) {
        if (!clock.now().isBefore(recordedAt.plus(RECORD_EVERY))
                && volume.hasChanged()
                && volume.volume().mark() > mark) {
            recordedAt = clock.now();
            // Should this mark turn out to be the run's last, no later write would say that the volume is full.
            volume.measureThen(() -> record(volume));
        }
    }

    /** A run has ended, so its last save is to be recorded. */
    void expectLast() {
        owesLast = true;
    }

    /** Records the last mark once the save that is expected has landed, or the volume has ended. */
    void review(LoadedVolume volume) {
        LoadedVolume.End end = volume.end();
        if (end != null || (owesLast && (volume.isSettled() || !volume.isOpen()))) {
            owesLast = false;
            // A loss may have shown only by a mark that this box was told of, and the next box must see it too.
            if (volume.hasChanged() || (end != null && end.cause() == Keeper.Cause.STATE_LOST)) {
                record(volume);
            }
        }
    }

    void setQuota(long bytes) {
        quotaBytes = bytes;
    }

    /** That news causes no write, but goes with the next. */
    void tellFullness(LoadedVolume volume) {
        if (volume.bytes().isPresent()) {
            tenure.volumeIsNearlyFull(
                    volume.isNearlyFull(quotaBytes) ? OptionalLong.of(volume.roomAt()) : OptionalLong.empty());
        }
    }

    private void record(LoadedVolume volume) {
        if (hasFirst && volume.volume().mark() > mark) {
            mark = volume.volume().mark();
            recordedAt = clock.now();
            tellFullness(volume);
            tenure.volumeSaved(volume.volume(), _ -> {});
        }
    }
}
