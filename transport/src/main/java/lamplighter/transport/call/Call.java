package lamplighter.transport.call;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import lamplighter.protocol.kernel.Json;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.net.Sockets;

/**
 * Either end of a call: frames, each behind its four-byte length. Its methods block, so use it from a virtual thread. The socket is not read
 * while a frame waits to be received, and a sender waits for the socket, so a slow end slows the other and costs no memory.
 */
public final class Call implements AutoCloseable {
    public static final int MAX_FRAME_BYTES = 1 << 20;

    private static final Frame END = new Frame(new byte[0], true);
    private static final EventLoop LOOP = EventLoops.create("call", 1).next();

    private final Channel channel;
    private final BlockingQueue<Frame> received = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    private record Frame(byte[] bytes, boolean isEnd) {}

    /** On the channel's event loop. */
    Call(Channel channel) {
        this.channel = channel;
        channel.pipeline()
                .addLast(
                        new LengthFieldBasedFrameDecoder(
                                MAX_FRAME_BYTES + Integer.BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
                        new Reader());
    }

    /** The one thread that carries a process's calls. */
    public static EventLoop loop() {
        return LOOP;
    }

    /** Returns once the socket has the frame. A timeout closes the call. */
    public void send(byte[] frame, Duration timeout) throws IOException {
        if (frame.length > MAX_FRAME_BYTES) {
            throw new IOException("a frame of " + frame.length + " bytes is too long");
        }
        ByteBuf bytes = channel.alloc().ioBuffer(Integer.BYTES + frame.length);
        var written = new CompletableFuture<Boolean>();
        ChannelFuture write = channel.writeAndFlush(bytes.writeInt(frame.length).writeBytes(frame));
        var _ = write.addListener(_ -> written.complete(write.isSuccess()));
        if (!written.completeOnTimeout(false, timeout.toNanos(), NANOSECONDS).join()) {
            close();
            throw new IOException("the call has ended, or its other end does not read", write.cause());
        }
    }

    /** As JSON. */
    public void send(Record message, Duration timeout) throws IOException {
        send(Json.encode(message), timeout);
    }

    /**
     * @throws EOFException once the call has ended, and all its frames have been received
     * @throws SocketTimeoutException if no frame came in time. The call goes on.
     */
    public byte[] receive(Duration timeout) throws IOException {
        Frame frame;
        try {
            frame = received.poll(timeout.toNanos(), NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        if (frame == null) {
            throw new SocketTimeoutException("the call's other end does not answer");
        } else if (frame.isEnd()) {
            received.add(END);
            throw new EOFException("the call has ended");
        }
        channel.eventLoop().execute(() -> channel.config().setAutoRead(received.isEmpty()));
        return frame.bytes();
    }

    public <T> T receive(Class<T> type, Duration timeout) throws IOException {
        return Json.decode(receive(timeout), type)
                .orElseThrow(() -> new IOException("the call's other end sent no " + type.getSimpleName()));
    }

    /** Completes, on the event loop, when either end has closed the call. */
    public CompletableFuture<Void> closed() {
        return closed;
    }

    /** The other end still gets what was sent, if this end has received all that it was sent. Any thread may call it. */
    @Override
    public void close() {
        channel.eventLoop().execute(() -> Sockets.closeNow(channel));
    }

    private final class Reader extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            received.add(new Frame(ByteBufUtil.getBytes(frame), false));
            channel.config().setAutoRead(false);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            received.add(END);
            closed.complete(null);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Sockets.closeNow(channel);
        }
    }
}
