package lamplighter.transport.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.util.concurrent.Future;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.link.Wire;
import lamplighter.transport.net.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * Either end of a link: messages, each behind its four-byte length. Both directions are bounded. A link closes when too
 * much waits to be sent, and is not read while too much waits for the protocol thread. The listener hears
 * {@code closed} exactly once, whichever end closed, and nothing after this end's own {@code close}.
 */
public final class LinkChannel<I, O> implements Link<O> {
    private static final System.Logger LOG = System.getLogger(LinkChannel.class.getName());
    private static final int MAX_UNSENT_BYTES_TO_EDGE = 2 * Wire.MAX_MESSAGE_BYTES;
    private static final int MAX_UNSENT_BYTES_TO_BOX = 1 << 20;
    private static final int MAX_UNDELIVERED = 64;

    private final EventLoop loop;
    private final Executor protocol;
    private final Function<byte[], Optional<I>> decoder;
    private final Function<O, byte[]> encoder;
    private final int maxUnsentBytes;
    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicLong undelivered = new AtomicLong();

    // On the protocol thread.
    private @Nullable LinkListener<I> listener;
    private boolean closed;

    // On the event loop.
    private final List<byte[]> early = new ArrayList<>();
    private @Nullable Future<Channel> dial;
    private @Nullable Channel channel;

    private LinkChannel(
            EventLoop loop,
            Executor protocol,
            Function<byte[], Optional<I>> decoder,
            Function<O, byte[]> encoder,
            int maxUnsentBytes) {
        this.loop = loop;
        this.protocol = protocol;
        this.decoder = decoder;
        this.encoder = encoder;
        this.maxUnsentBytes = maxUnsentBytes;
    }

    /** A box's end. Call it on the channel's event loop. */
    public static void accept(Channel channel, Executor protocol, Function<Link<ToEdge>, LinkListener<ToBox>> taker) {
        var link = new LinkChannel<ToBox, ToEdge>(
                channel.eventLoop(), protocol, Wire::toBox, Wire::encode, MAX_UNSENT_BYTES_TO_EDGE);
        protocol.execute(() -> link.listener = taker.apply(link));
        link.attach(channel);
    }

    /** An edge's end. Call it on the protocol thread. */
    static Link<ToBox> open(
            EventLoop loop,
            Executor protocol,
            Function<EventLoop, Future<Channel>> dialer,
            Function<ToBox, byte[]> encoder,
            LinkListener<ToEdge> listener) {
        var link = new LinkChannel<ToEdge, ToBox>(loop, protocol, Wire::toEdge, encoder, MAX_UNSENT_BYTES_TO_BOX);
        link.listener = listener;
        loop.execute(() -> link.await(dialer.apply(loop)));
        return link;
    }

    @Override
    public void send(O message) {
        if (closed) {
            return;
        }
        byte[] bytes = encoder.apply(message);
        if (unsentBytes.addAndGet(bytes.length) > maxUnsentBytes) {
            close();
        } else {
            loop.execute(() -> write(bytes));
        }
    }

    @Override
    public void close() {
        closed = true;
        loop.execute(() -> {
            if (channel != null) {
                Sockets.closeNow(channel);
            } else if (dial != null) {
                dial.cancel(false);
            }
        });
    }

    private void await(Future<Channel> dialing) {
        dial = dialing;
        dialing.addListener(_ -> {
            if (dialing.isSuccess()) {
                attach(dialing.getNow());
            } else {
                LOG.log(Level.DEBUG, () -> "cannot open a link: " + dialing.cause());
                protocol.execute(this::ended);
            }
        });
    }

    private void attach(Channel open) {
        channel = open;
        open.pipeline()
                .addLast(
                        new LengthFieldBasedFrameDecoder(
                                Wire.MAX_MESSAGE_BYTES + Integer.BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
                        new Reader());
        var _ = open.closeFuture().addListener(_ -> protocol.execute(this::ended));
        early.forEach(this::write);
        early.clear();
    }

    private void write(byte[] bytes) {
        if (channel == null) {
            early.add(bytes);
            return;
        }
        ByteBuf frame = channel.alloc().ioBuffer(Integer.BYTES + bytes.length);
        frame.writeInt(bytes.length).writeBytes(bytes);
        var _ = channel.writeAndFlush(frame).addListener(_ -> unsentBytes.addAndGet(-bytes.length));
    }

    private void deliver(Channel from, I message) {
        if (undelivered.decrementAndGet() == MAX_UNDELIVERED / 2) {
            loop.execute(() -> updateReading(from));
        }
        if (!closed && listener != null) {
            listener.received(message);
        }
    }

    private void updateReading(Channel from) {
        from.config().setAutoRead(undelivered.get() < MAX_UNDELIVERED);
    }

    private void ended() {
        closed = true;
        if (listener != null) {
            listener.closed();
        }
    }

    private final class Reader extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            decoder.apply(ByteBufUtil.getBytes(frame)).ifPresent(message -> {
                if (undelivered.incrementAndGet() >= MAX_UNDELIVERED) {
                    context.channel().config().setAutoRead(false);
                }
                protocol.execute(() -> deliver(context.channel(), message));
            });
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.log(
                    Level.DEBUG,
                    () -> "closing the link with " + context.channel().remoteAddress() + ": " + cause);
            Sockets.closeNow(context.channel());
        }
    }
}
