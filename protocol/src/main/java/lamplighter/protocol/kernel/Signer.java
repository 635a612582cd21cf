package lamplighter.protocol.kernel;

/** A box's private key, and the means to check what other boxes have signed with theirs. */
public interface Signer {
    /** For a box with no key. It believes no edge, and reads everything from the bucket. */
    Signer NONE = new Signer() {
        @Override
        public String sign(String text) {
            return "";
        }

        @Override
        public boolean verifies(String fingerprint, String text, String signature) {
            return false;
        }
    };

    String sign(String text);

    /** Whether the key with that fingerprint signed the text. False for a signature that is malformed. */
    boolean verifies(String fingerprint, String text, String signature);
}
