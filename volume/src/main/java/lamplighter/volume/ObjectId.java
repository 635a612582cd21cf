package lamplighter.volume;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of an immutable object, which has one body for ever. Ids sort in the order in which they were made.
 *
 * @param opening which opening of the volume made it
 * @param token that opening's random number, since a bucket that went backwards repeats the other two
 * @param length the bytes of its content, without checksums
 */
public record ObjectId(int opening, int serial, long token, int length) implements Comparable<ObjectId> {
    /** What {@link #writeTo} takes. */
    public static final int BYTES = 20;

    private static final Pattern NAME = Pattern.compile("[0-7][0-9a-f]{7}-[0-7][0-9a-f]{7}-[0-9a-f]{16}-[0-9]{1,9}");
    private static final Comparator<ObjectId> ORDER = Comparator.comparingInt(ObjectId::opening)
            .thenComparingInt(ObjectId::serial)
            .thenComparingLong(ObjectId::token)
            .thenComparingInt(ObjectId::length);

    public static ObjectId readFrom(ByteBuffer in) {
        return new ObjectId(in.getInt(), in.getInt(), in.getLong(), in.getInt());
    }

    /** The reverse of {@link #toString}, or null for any other text. */
    public static @Nullable ObjectId parse(String name) {
        if (!NAME.matcher(name).matches()) {
            return null;
        }
        return new ObjectId(
                HexFormat.fromHexDigits(name, 0, 8),
                HexFormat.fromHexDigits(name, 9, 17),
                HexFormat.fromHexDigitsToLong(name, 18, 34),
                Integer.parseInt(name.substring(35)));
    }

    public ByteBuffer writeTo(ByteBuffer out) {
        return out.putInt(opening).putInt(serial).putLong(token).putInt(length);
    }

    @Override
    public int compareTo(ObjectId other) {
        return ORDER.compare(this, other);
    }

    /** The end of its key, and a fit name for a file. */
    @Override
    public String toString() {
        var hex = HexFormat.of();
        return hex.toHexDigits(opening) + "-" + hex.toHexDigits(serial) + "-" + hex.toHexDigits(token) + "-" + length;
    }
}
