package lamplighter.transport.tls;

import io.netty.handler.ssl.SslHandler;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.util.Base64;
import javax.net.ssl.SSLPeerUnverifiedException;

/** A process's own key. It lives in memory only; the bucket carries its fingerprint to the peers. */
public final class Identity {
    private final PrivateKey privateKey;
    private final X509Certificate certificate;

    private Identity(KeyPair keys) throws GeneralSecurityException {
        privateKey = keys.getPrivate();
        certificate = SelfSigned.certificate(keys);
    }

    public static Identity generate() {
        try {
            var generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return new Identity(generator.generateKeyPair());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK cannot make a P-256 key", e);
        }
    }

    /** SHA-256 of the encoded public key, in URL-safe Base64 without padding. */
    public String fingerprint() {
        return fingerprint(certificate.getPublicKey());
    }

    /** The fingerprint of the key that the peer of a finished handshake proved it holds. */
    static String peerFingerprint(SslHandler tls) throws SSLPeerUnverifiedException {
        return fingerprint(tls.engine().getSession().getPeerCertificates()[0].getPublicKey());
    }

    private static String fingerprint(PublicKey key) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(key.getEncoded());
            return Base64.getUrlEncoder().withoutPadding().encodeToString(digest);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("this JDK has no SHA-256", e);
        }
    }

    PrivateKey privateKey() {
        return privateKey;
    }

    X509Certificate certificate() {
        return certificate;
    }
}
