package lamplighter.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.util.ReferenceCountUtil;
import lamplighter.transport.net.Sockets;
import org.jspecify.annotations.Nullable;

/** One connection to an upstream: idle in its loop's pool, or lent to one {@link Attempt}. */
final class Outbound extends Connection {
    /** A box has checked each header of a reply already. */
    private static final HttpHeadersFactory UNCHECKED =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);

    private final Pool pool;
    private final Upstream upstream;
    private @Nullable Attempt attempt;
    private boolean expectsNoBody;
    private long idleSince;

    Outbound(Channel channel, Upstream upstream, Pool pool, Limits limits) {
        super(channel);
        this.upstream = upstream;
        this.pool = pool;
        var decoder =
                new HttpResponseDecoder(
                        upstream.isBox() ? limits.decoding().setHeadersFactory(UNCHECKED) : limits.decoding()) {
                    @Override
                    protected boolean isContentAlwaysEmpty(HttpMessage reply) {
                        return expectsNoBody || super.isContentAlwaysEmpty(reply);
                    }
                };
        channel.pipeline().addLast(new HttpRequestEncoder(), decoder, this);
    }

    Upstream upstream() {
        return upstream;
    }

    long idleSince() {
        return idleSince;
    }

    void lendTo(Attempt borrower, boolean headRequest) {
        attempt = borrower;
        expectsNoBody = headRequest;
    }

    void giveBack(long now) {
        flush();
        attempt = null;
        idleSince = now;
        setReading(true);
        pool.put(this);
    }

    /** From here on, bytes pass as they are. The decoder knows that from the 101. */
    void becomeTunnel() {
        channel.pipeline().remove(HttpRequestEncoder.class);
    }

    boolean isOpen() {
        return channel.isActive();
    }

    void close() {
        attempt = null;
        Sockets.closeNow(channel);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object piece) {
        if (attempt != null) {
            attempt.received(piece);
        } else {
            // Nothing was asked: a box's farewell, or an app's stray bytes.
            ReferenceCountUtil.release(piece);
            close();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (attempt != null) {
            attempt.receivedAllForNow();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (attempt != null) {
            attempt.writabilityChanged();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        pool.remove(this);
        if (attempt != null) {
            attempt.fail("the connection closed");
        }
    }

    /** Fails the attempt first: on closing, the decoder would take a reset for the end of an unframed body. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (attempt != null) {
            attempt.fail("the connection broke");
        }
        close();
    }
}
