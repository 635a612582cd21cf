package lamplighter.simulator.store;

import java.util.Arrays;
import java.util.zip.CRC32C;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.time.StoreTime;

/** One version of an object. */
public record StoredObject(byte[] body, ETag tag, StoreTime modified) {
    /** The tag follows the content, as an MD5 does, so a body that is written twice lets a stale condition through. */
    static StoredObject of(byte[] body, StoreTime modified) {
        var checksum = new CRC32C();
        checksum.update(body);
        long hash = checksum.getValue() << 32 | Integer.toUnsignedLong(Arrays.hashCode(body));
        return new StoredObject(body, new ETag(Long.toHexString(hash)), modified);
    }
}
