package lamplighter.protocol.kernel;

import com.google.common.hash.Hashing;
import java.util.List;

/**
 * A caller's request id, as it is stored beside the change that it made. Storing one needs format 4.
 *
 * @param id a digest of the caller's text
 * @param command a digest of what was asked, by which a repeat is told from another use of the same id. The caller's text goes into it, and
 *     is stored nowhere. So only one who has that can test a guess at a secret in the command.
 */
public record RequestId(String id, String command) {
    static RequestId of(String text, Object... command) {
        return new RequestId(
                digest(text).substring(0, 32), digest(List.of(text, command)).substring(0, 12));
    }

    private static String digest(Object value) {
        return Hashing.sha256().hashBytes(Json.encode(value)).toString();
    }
}
