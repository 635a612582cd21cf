package lamplighter.protocol.kernel;

import com.google.common.hash.Hashing;

/**
 * A caller's request id, as it is stored beside the change that it made. Storing one needs format 4.
 *
 * @param id a digest of the caller's text
 * @param command a digest of what was asked, by which a repeat is told from another use of the same id
 */
public record RequestId(String id, String command) {
    static RequestId of(String text, Object... command) {
        return new RequestId(digest(text).substring(0, 32), digest(command).substring(0, 12));
    }

    private static String digest(Object value) {
        return Hashing.sha256().hashBytes(Json.encode(value)).toString();
    }
}
