package lamplighter.volume;

import lamplighter.protocol.kernel.time.StoreTime;

/**
 * An earlier version of a volume, whose objects are kept for as long as the head lists it.
 *
 * @param id chosen by whoever asks for it, so that asking twice takes one
 * @param object holds its root and the ids of its objects, all of which sort before this one
 */
public record Snapshot(String id, StoreTime at, ObjectId object) {
    /** A volume's head lists no more than this. */
    public static final int MOST = 64;

    static boolean isId(String text) {
        return text.matches("[A-Za-z0-9._-]{1,48}");
    }
}
