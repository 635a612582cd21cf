package lamplighter.store.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client, served one request at a time: IDLE, HEAD, BODY, BUSY, and IDLE again. Every wait for the client has a
 * deadline, which progress does not extend. A client that pipelines gets its first reply and is then disconnected.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no failure worth handling.
final class Connection extends ChannelInboundHandlerAdapter {
    private static final System.Logger LOG = System.getLogger(Connection.class.getName());

    private enum State {
        IDLE,
        HEAD,
        BODY,
        BUSY,
        /** Whatever arrives is dropped, until the client leaves or the deadline passes. */
        DEAF
    }

    private final SocketChannel channel;
    private final Shared shared;
    private State state = State.IDLE;
    private @Nullable Request request;
    private @Nullable Future<?> deadline;
    private boolean isStraggler;

    private Connection(SocketChannel channel, Shared shared) {
        this.channel = channel;
        this.shared = shared;
    }

    static void serve(SocketChannel channel, Shared shared) {
        var connection = new Connection(channel, shared);
        channel.pipeline().addLast(connection.new Gate(), new RequestDecoder(), new HttpResponseEncoder(), connection);
        connection.awaitRequest();
    }

    /** Sees bytes before the decoder does: it starts the clock on a request, and drops what is out of turn. */
    private final class Gate extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            if (state == State.IDLE) {
                state = State.HEAD;
                allow(shared.limits().clientTimeout());
            }
            if (state == State.HEAD || state == State.BODY) {
                context.fireChannelRead(bytes);
            } else {
                outOfTurn();
                ReferenceCountUtil.release(bytes);
            }
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (state == State.HEAD && message instanceof HttpRequest head) {
                begin(head);
            } else if (state == State.BODY && request != null && message instanceof HttpContent content) {
                receive(request, content);
            } else if (message instanceof HttpObject) {
                outOfTurn();
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void begin(HttpRequest head) {
        stopStraggling();
        if (!shared.handler().hears(head)) {
            fallSilent();
            return;
        }
        state = State.BODY;
        request = new Request(this, channel, shared, head);
        request.begin(head);
    }

    private void receive(Request current, HttpContent content) {
        current.receive(content);
        if (state == State.BODY && content instanceof LastHttpContent) {
            state = State.BUSY;
            cancelDeadline();
            current.run();
        }
    }

    private void outOfTurn() {
        if (request != null) {
            request.makeLast();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        boolean unchecked = state == State.HEAD || (state == State.BODY && request != null && request.isRefused());
        if (unchecked && !isStraggler) {
            isStraggler = shared.stragglers().tryTake(1);
            if (!isStraggler) {
                channel.close();
            }
        }
    }

    /** The reply is being written, whether or not all of the request was read. */
    void replying() {
        state = State.BUSY;
        stopStraggling();
        allow(shared.limits().clientTimeout());
    }

    void awaitRequest() {
        state = State.IDLE;
        request = null;
        allow(shared.limits().idleTimeout());
    }

    /** Closing outright, with a body still arriving, would reset the connection and could take the reply with it. */
    void finish() {
        turnDeaf();
        channel.shutdownOutput();
    }

    void fallSilent() {
        turnDeaf();
        allow(shared.limits().idleTimeout());
    }

    private void turnDeaf() {
        state = State.DEAF;
        request = null;
        if (channel.pipeline().get(RequestDecoder.class) != null) {
            channel.pipeline().remove(RequestDecoder.class); // It may still hold a large head.
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (state == State.BODY && request != null) {
            request.release();
        }
        stopStraggling();
        cancelDeadline();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
            LOG.log(Level.WARNING, "closing the connection from " + channel.remoteAddress(), cause);
        }
        channel.close();
    }

    private void stopStraggling() {
        if (isStraggler) {
            isStraggler = false;
            shared.stragglers().giveBack(1);
        }
    }

    private void allow(Duration time) {
        cancelDeadline();
        if (channel.isOpen()) {
            deadline = channel.eventLoop().schedule(() -> channel.close(), time.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private void cancelDeadline() {
        if (deadline != null) {
            deadline.cancel(false);
            deadline = null;
        }
    }
}
