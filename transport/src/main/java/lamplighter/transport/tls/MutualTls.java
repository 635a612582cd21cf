package lamplighter.transport.tls;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * TLS 1.3 in which a peer is its key. The handshake accepts any certificate and proves only that the peer holds the
 * key in it; the caller then judges that key's fingerprint before it sends or acts on a byte. No issuer, name or date
 * plays a part, so a skewed clock changes nothing.
 */
public final class MutualTls {
    /** The protocol names that ask a box for the link, and for a call. Any other connection speaks HTTP/1.1. */
    public static final String LINK = "lamplighter-link/1";

    public static final String CALL = "lamplighter-call/1";

    public static final String HTTP = "http/1.1";

    private final SslContext context;

    private MutualTls(SslContextBuilder builder, String... protocols) {
        try {
            // Each engine is freed by its handler when the channel closes; the context lasts as long as the process.
            context = builder.sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
                    .protocols("TLSv1.3")
                    .trustManager(InsecureTrustManagerFactory.INSTANCE)
                    .endpointIdentificationAlgorithm(null)
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            SelectorFailureBehavior.NO_ADVERTISE,
                            SelectedListenerFailureBehavior.ACCEPT,
                            protocols))
                    .build();
        } catch (SSLException e) {
            throw new IllegalStateException("cannot set up TLS", e);
        }
    }

    public static MutualTls server(Identity own) {
        return new MutualTls(
                SslContextBuilder.forServer(own.privateKey(), own.certificate()).clientAuth(ClientAuth.REQUIRE),
                LINK,
                CALL,
                HTTP);
    }

    public static MutualTls client(Identity own, String protocol) {
        return new MutualTls(SslContextBuilder.forClient().keyManager(own.privateKey(), own.certificate()), protocol);
    }

    /** Starts TLS on the channel. The result is the peer's fingerprint; a handshake gets ten seconds. */
    public Future<String> handshake(Channel channel) {
        SslHandler tls = context.newHandler(channel.alloc());
        Promise<String> peer = channel.eventLoop().newPromise();
        tls.handshakeFuture().addListener(done -> {
            if (!done.isSuccess()) {
                peer.setFailure(done.cause());
                return;
            }
            try {
                peer.setSuccess(Identity.peerFingerprint(tls));
            } catch (SSLPeerUnverifiedException e) {
                peer.setFailure(e);
            }
        });
        channel.pipeline().addFirst(tls);
        return peer;
    }

    /** Whether the finished handshake agreed on the link. */
    public static boolean isLink(Channel channel) {
        return LINK.equals(channel.pipeline().get(SslHandler.class).applicationProtocol());
    }

    public static boolean isCall(Channel channel) {
        return CALL.equals(channel.pipeline().get(SslHandler.class).applicationProtocol());
    }
}
