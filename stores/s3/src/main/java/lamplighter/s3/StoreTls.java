package lamplighter.s3;

import com.google.common.base.Suppliers;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Speaks TLS to one store. The JDK's ciphers are fast only under the optimising compiler, which agents and commands do not run, so it uses
 * BoringSSL (journal/lost-site.md). That cannot be made to accept a certificate with a P-521 or Ed25519 key, so a store that
 * finds nothing in common with it gets the JDK's TLS. Both check the certificate with the same trust manager.
 */
final class StoreTls {
    private final Address address;
    private final Supplier<SslContext> jdk;
    private final SslContext usual;
    private boolean needsJdk;

    StoreTls(Address address, @Nullable Path caBundle) {
        this.address = address;
        jdk = Suppliers.memoize(() -> context(SslProvider.JDK, jdkCiphers(), caBundle));
        // Each engine is freed by its handler when the channel closes.
        usual = OpenSsl.isAvailable() ? context(SslProvider.OPENSSL_REFCNT, null, caBundle) : jdk.get();
    }

    SslHandler newHandler(ByteBufAllocator allocator) {
        return (needsJdk ? jdk.get() : usual).newHandler(allocator, address.peerName(), address.port());
    }

    /** Takes a handshake that has ended, and says whether it failed in a way that the next handler may not. */
    boolean deservesAnotherTry(SslHandler tried) {
        Throwable failure = tried.handshakeFuture().cause();
        if (!(failure instanceof SSLHandshakeException)
                || failure instanceof SslHandshakeTimeoutException
                || failure.getCause() instanceof CertificateException) {
            return false;
        }
        // If the JDK's is refused too, the fault is the store's, and must not leave this node on the slow path.
        needsJdk = tried.engine() instanceof ReferenceCountedOpenSslEngine;
        return needsJdk;
    }

    private static SslContext context(SslProvider provider, @Nullable List<String> ciphers, @Nullable Path caBundle) {
        try {
            var builder = SslContextBuilder.forClient()
                    .sslProvider(provider)
                    .ciphers(ciphers)
                    .endpointIdentificationAlgorithm("HTTPS");
            return (caBundle == null ? builder : builder.trustManager(caBundle.toFile())).build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException("cannot read certificates from AWS_CA_BUNDLE " + caBundle, e);
        }
    }

    /** Netty's own list lacks ChaCha20. The JDK's default context would read every trusted certificate once more. */
    private static List<String> jdkCiphers() {
        try {
            var context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[0], null);
            return List.of(context.getDefaultSSLParameters().getCipherSuites());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK has no TLS", e);
        }
    }
}
