package lamplighter.volume;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lamplighter.protocol.state.app.AppVolume;

/**
 * Names a volume for good. It is random and never used again, so a deletion's late sweep cannot reach a volume that was restored
 * for the same app.
 */
public record VolumeId(String value) {
    private static final Pattern KEY = Pattern.compile(AppVolume.KEYS + "([a-z0-9-]{1,64})/[^/]+");

    public VolumeId {
        if (!isValid(value)) {
            throw new IllegalArgumentException("not a volume's id: " + value);
        }
    }

    public static boolean isValid(String value) {
        return value.matches("[a-z0-9-]{1,64}");
    }

    /** The start of every key of this volume. */
    public String prefix() {
        return AppVolume.KEYS + value + "/";
    }

    /** The volume that a key under {@link AppVolume#KEYS} belongs to, if any. */
    public static Optional<VolumeId> ofKey(String key) {
        Matcher parts = KEY.matcher(key);
        return parts.matches() ? Optional.of(new VolumeId(parts.group(1))) : Optional.empty();
    }

    public String headKey() {
        return prefix() + "head";
    }

    public static boolean isHeadKey(String key) {
        return key.endsWith("/head");
    }

    public String key(ObjectId object) {
        return prefix() + object;
    }

    @Override
    public String toString() {
        return value;
    }
}
