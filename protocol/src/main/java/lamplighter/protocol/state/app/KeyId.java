package lamplighter.protocol.state.app;

/** Names a key for secrets, by the last characters of its public half. */
public record KeyId(String text) {
    private static final String LABEL = "secret-key.";

    /** The key that the secret says it was sealed to. */
    public static KeyId of(String sealedSecret) {
        return new KeyId(sealedSecret.substring(0, Math.max(0, sealedSecret.indexOf(':'))));
    }

    /** A box that has the private half says so with this label. */
    public String label() {
        return LABEL + text;
    }

    public static boolean isLabel(String label) {
        return label.startsWith(LABEL);
    }

    @Override
    public String toString() {
        return "age1..." + text;
    }
}
