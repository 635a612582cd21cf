package lamplighter.protocol.state.catalog;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A checksum of each part of a page as it was loaded, so that a lookup can check the few bytes that it reads. They add 0.8% to its memory. */
final class ChunkSums {
    private static final int CHUNK = 512;

    private final int[] sums;

    ChunkSums(ByteBuffer body) {
        sums = new int[Math.ceilDiv(body.limit(), CHUNK)];
        for (int chunk = 0; chunk < sums.length; chunk++) {
            sums[chunk] = sumOf(body, chunk);
        }
    }

    /** @param to the first byte beyond those in question */
    boolean hold(ByteBuffer body, int from, int to) {
        for (int chunk = from / CHUNK; chunk < Math.min(sums.length, Math.ceilDiv(to, CHUNK)); chunk++) {
            if (sums[chunk] != sumOf(body, chunk)) {
                return false;
            }
        }
        return true;
    }

    private static int sumOf(ByteBuffer body, int chunk) {
        var crc = new CRC32C();
        crc.update(body.slice(chunk * CHUNK, Math.min(CHUNK, body.limit() - chunk * CHUNK)));
        return (int) crc.getValue();
    }
}
