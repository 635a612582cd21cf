package lamplighter.protocol.state.app;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HexFormat;
import lamplighter.protocol.kernel.Context;

/**
 * An app is its id (rule 16): 128 bits, as 32 hex digits. State, users, files, tokens and routes go by it, so a new
 * app that takes a former one's name gets nothing else of it.
 */
public record AppId(@JsonValue String text) implements Comparable<AppId> {
    private static final int DIGITS = 32;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public AppId {
        if (!isValid(text)) {
            throw new IllegalArgumentException("an app's id is 32 of the characters 0-9 and a-f");
        }
    }

    public static boolean isValid(String text) {
        boolean valid = text.length() == DIGITS;
        for (int i = 0; valid && i < DIGITS; i++) {
            valid = HexFormat.isHexDigit(text.charAt(i)) && !Character.isUpperCase(text.charAt(i));
        }
        return valid;
    }

    /** Its first bit is set, so that it is never taken for the id of a {@link FormerLife}. */
    public static AppId random(Context context) {
        return new AppId(Long.toHexString(context.random().nextLong() | Long.MIN_VALUE) + context.uniqueId());
    }

    @Override
    public int compareTo(AppId other) {
        return text.compareTo(other.text);
    }

    @Override
    public String toString() {
        return text;
    }
}
