package lamplighter.protocol.warden.detection;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;

/**
 * Gives the boxes of a pool that has lost the bucket their turns to be stopped, no faster than their slots can be claimed. A box
 * serves until its turn, where its slots would otherwise be dark in a queue. Every warden finds about the same turns.
 */
final class RideEnds {
    /** The lease and this leave a third of the 45 s for wardens that die meanwhile. */
    private static final Duration LONGEST_DELAY = Duration.ofSeconds(10);

    /** The claim, and the read before it. A seal takes as many. */
    private static final int REQUESTS_PER_SLOT = 2;

    private LocalTick free = LocalTick.LONG_AGO;

    /**
     * @param leaseEnds by this warden's watch
     * @param seemsOver the same by the store's stamp, from which the deadline counts
     * @param earliest when it would stop if its witnesses were asked now
     */
    LocalTick book(LocalTick leaseEnds, LocalTick seemsOver, LocalTick earliest, int slots, double spareRate) {
        LocalTick turn =
                free.orLater(earliest).orEarlier(seemsOver.plus(LONGEST_DELAY)).orLater(leaseEnds);
        free = turn.plus(Spans.ofSeconds(REQUESTS_PER_SLOT * (slots + 1) / spareRate));
        return turn;
    }
}
