package lamplighter.transport.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import lamplighter.protocol.kernel.Signer;

/** Signs with a box's TLS key. The roster has only the key's fingerprint, so each signature begins with the public key. */
public final class KeySigner implements Signer {
    private static final String ALGORITHM = "SHA256withECDSA";

    /** What TLS 1.3 signs begins with 64 spaces, so neither kind of signature can pass for the other. */
    private static final String PURPOSE = "lamplighter receipt\n";

    private final Identity identity;

    public KeySigner(Identity identity) {
        this.identity = identity;
    }

    @Override
    public String sign(String text) {
        try {
            var signing = Signature.getInstance(ALGORITHM);
            signing.initSign(identity.privateKey());
            signing.update((PURPOSE + text).getBytes(UTF_8));
            Base64.Encoder base64 = Base64.getEncoder();
            return base64.encodeToString(identity.certificate().getPublicKey().getEncoded()) + "."
                    + base64.encodeToString(signing.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK cannot sign with a P-256 key", e);
        }
    }

    @Override
    public boolean verifies(String fingerprint, String text, String signature) {
        String[] parts = signature.split("\\.", -1);
        if (parts.length != 2) {
            return false;
        }
        try {
            Base64.Decoder base64 = Base64.getDecoder();
            PublicKey key =
                    KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(base64.decode(parts[0])));
            if (!Identity.fingerprint(key).equals(fingerprint)) {
                return false;
            }
            var verifying = Signature.getInstance(ALGORITHM);
            verifying.initVerify(key);
            verifying.update((PURPOSE + text).getBytes(UTF_8));
            return verifying.verify(base64.decode(parts[1]));
        } catch (GeneralSecurityException | IllegalArgumentException _) {
            return false;
        }
    }
}
