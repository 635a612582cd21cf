package lamplighter.s3;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ProgressivePromise;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection, carrying one call at a time. It is used again only after a whole, well-formed reply. */
final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    /** A server that has lost its drives throttles everything, and a front that has lost its route rejects everything. */
    private static final int MOST_WITHOUT_VERDICT = 3;

    /** A call moves in steps of this size. So a small one never does, and nor does a server that only drips. */
    private static final int STEP_BYTES = 16 << 10;

    /** The kernel doubles it. Left to itself it would take a whole body at once, and nobody could see that move. */
    private static final int SEND_BUFFER_BYTES = 128 << 10;

    private final Channel channel;
    private final InetAddress address;
    private final Consumer<Connection> whenIdle;
    private final Runnable whenUseless;
    private final long openedNanos = System.nanoTime();

    /** Replies in a row, by method, since a server may fail only its writes. */
    private final Map<HttpMethod, Integer> withoutVerdict = new HashMap<>();

    private HttpMethod method = HttpMethod.GET;
    private @Nullable Promise<Reply> call;
    private long movedBytes;

    /** @param whenUseless runs if it is closed because call after call got no verdict */
    Connection(Channel channel, InetAddress address, Consumer<Connection> whenIdle, Runnable whenUseless) {
        this.whenUseless = whenUseless;
        this.channel = channel;
        this.address = address;
        this.whenIdle = whenIdle;
    }

    /** The handshake goes on if its call ends first, since the store may have done its part, and the next copy would need another. */
    void sendAfter(Future<Channel> handshake, FullHttpRequest request, Promise<Reply> reply) {
        call = reply;
        var _ = handshake.addListener(_ -> {
            if (handshake.isSuccess() && reply.isDone()) {
                call = null;
                whenIdle.accept(this);
            } else if (handshake.isSuccess()) {
                send(request.retainedDuplicate(), reply);
            } else if (!(handshake.cause() instanceof ClosedChannelException)) {
                fail(handshake.cause());
            }
        });
    }

    /** Headers and body leave in one flush: MinIO locks a key for as long as its writer is stuck between them. */
    void send(FullHttpRequest request, Promise<Reply> reply) {
        call = reply;
        method = request.method();
        movedBytes = 0;
        if (request.content().readableBytes() > SEND_BUFFER_BYTES && channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
        }
        var _ = reply.addListener(_ -> {
            if (!reply.isSuccess()) {
                close();
            }
        });
        var _ = channel.writeAndFlush(request).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
        if (!channel.isOpen()) {
            fail(new IOException("the connection had closed"));
        }
    }

    /** The socket has taken or given that many bytes. */
    void moved(long bytes) {
        long steps = movedBytes / STEP_BYTES;
        movedBytes += bytes;
        if (movedBytes / STEP_BYTES > steps && call instanceof ProgressivePromise<Reply> watched) {
            watched.tryProgress(movedBytes, -1);
        }
    }

    /** Closes it, and leaves its call to another connection. */
    void abandon() {
        call = null;
        close();
    }

    InetAddress address() {
        return address;
    }

    Duration age() {
        return Duration.ofNanos(System.nanoTime() - openedNanos);
    }

    boolean isOpen() {
        return channel.isActive();
    }

    void close() {
        var _ = channel.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        Promise<Reply> waiting = call;
        if (waiting == null || response.decoderResult().isFailure()) {
            fail(new IOException("the reply is not valid HTTP, or was cut short"));
        } else if (response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            call = null;
            var reply =
                    new Reply(response.status().code(), response.headers(), ByteBufUtil.getBytes(response.content()));
            int fruitless = reply.isVerdict() ? 0 : withoutVerdict.getOrDefault(method, 0) + 1;
            withoutVerdict.put(method, fruitless);
            // Behind a load balancer, only a new connection can get away from a server that fails.
            if (fruitless == MOST_WITHOUT_VERDICT) {
                close();
                whenUseless.run();
            } else if (HttpUtil.isKeepAlive(response) && !hangsUpAfter(reply) && !reply.isServerFault()) {
                whenIdle.accept(this);
            } else {
                close();
            }
            waiting.trySuccess(reply);
        }
    }

    /** MinIO does not say that it will, and the next call would be lost. */
    private static boolean hangsUpAfter(Reply reply) {
        return reply.status() == 412
                && reply.headers().get(HttpHeaderNames.SERVER, "").startsWith("MinIO");
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(new IOException("the connection closed before the reply"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }

    private void fail(Throwable cause) {
        if (call != null) {
            call.tryFailure(cause);
        }
        close();
    }
}
