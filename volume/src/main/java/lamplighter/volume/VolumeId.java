package lamplighter.volume;

/**
 * Names a volume for good. It is random and never used again, so a deletion's late sweep cannot reach a volume that was restored
 * for the same app.
 */
public record VolumeId(String value) {
    public VolumeId {
        if (!value.matches("[a-z0-9-]{1,64}")) {
            throw new IllegalArgumentException("not a volume's id: " + value);
        }
    }

    /** The start of every key of this volume. */
    public String prefix() {
        return "volumes/" + value + "/";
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
