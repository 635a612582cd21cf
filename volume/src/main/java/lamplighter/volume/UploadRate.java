package lamplighter.volume;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;

/**
 * The rate at which a volume's uploads are known to be able to go. It is measured from the start of each busy time, so all the bytes that it
 * counts were sent within the time that it counts. A slow writer says nothing of the link, so it falls only while uploads queue.
 */
final class UploadRate {
    /** Before this, one late reply could make a fast link look slow. */
    private static final Duration LONG_ENOUGH = Duration.ofSeconds(1);

    private LocalTick busySince = LocalTick.LONG_AGO;
    private long busyBytes;
    private long bytesPerSecond;

    /** An upload begins, and no other is under way. */
    void began(LocalTick now) {
        busySince = now;
        busyBytes = 0;
    }

    /** @param othersQueue whether uploads are waiting for their turn */
    void landed(int bytes, boolean othersQueue, LocalTick now) {
        busyBytes += bytes;
        Duration busy = now.since(busySince);
        long measured = busyBytes * 1000 / (busy.toMillis() + 1);
        if (measured > bytesPerSecond || (othersQueue && busy.compareTo(LONG_ENOUGH) > 0)) {
            bytesPerSecond = measured;
        }
    }

    /** Zero until an upload has landed. */
    long bytesPerSecond() {
        return bytesPerSecond;
    }
}
