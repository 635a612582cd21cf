package lamplighter.volume;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * An object as the bucket and a cache hold it. Each page of its content is followed by a CRC-32C of the object's id, the page's
 * number and its bytes. So one page can be checked alone, and none passes in another's place.
 *
 * @param bytes never to be changed
 */
public record StoredObject(ObjectId id, byte[] bytes) {
    public static final int PAGE = 4096;

    /** Page {@code n} begins at {@code n * STORED_PAGE}. The last page may be short. */
    public static final int STORED_PAGE = PAGE + Integer.BYTES;

    static StoredObject of(ObjectId id, byte[] content) {
        var out = ByteBuffer.allocate(storedLength(id));
        for (int page = 0; page < pages(id); page++) {
            int length = pageLength(id, page);
            out.put(content, page * PAGE, length)
                    .putInt(checksum(id, page, ByteBuffer.wrap(content, page * PAGE, length)));
        }
        return new StoredObject(id, out.array());
    }

    public static int pages(ObjectId id) {
        return Math.ceilDiv(id.length(), PAGE);
    }

    public static int storedLength(ObjectId id) {
        return id.length() + pages(id) * Integer.BYTES;
    }

    /** Whether the buffer, from its position on, begins with that page as it was stored. The position is left alone. */
    public static boolean holdsPage(ObjectId id, int page, ByteBuffer stored) {
        int length = pageLength(id, page);
        return length > 0
                && stored.remaining() >= length + Integer.BYTES
                && checksum(id, page, stored.slice(stored.position(), length))
                        == stored.slice().getInt(length);
    }

    public boolean isIntact() {
        boolean intact = bytes.length == storedLength(id);
        for (int page = 0; intact && page < pages(id); page++) {
            intact = holdsPage(id, page, ByteBuffer.wrap(bytes).position(page * STORED_PAGE));
        }
        return intact;
    }

    /** One page of the content, unchecked and not copied. */
    public ByteBuffer page(int page) {
        return ByteBuffer.wrap(bytes).slice(page * STORED_PAGE, pageLength(id, page));
    }

    /** A copy of the whole content, unchecked. */
    public byte[] content() {
        var content = ByteBuffer.allocate(id.length());
        for (int page = 0; page < pages(id); page++) {
            content.put(page(page));
        }
        return content.array();
    }

    private static int pageLength(ObjectId id, int page) {
        return Math.min(PAGE, id.length() - page * PAGE);
    }

    private static int checksum(ObjectId id, int page, ByteBuffer content) {
        var crc = new CRC32C();
        crc.update(id.writeTo(ByteBuffer.allocate(ObjectId.BYTES + Integer.BYTES))
                .putInt(page)
                .flip());
        crc.update(content);
        return (int) crc.getValue();
    }
}
