package lamplighter.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Errors;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NotYetConnectedException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import lamplighter.transport.net.Sockets;
import org.jspecify.annotations.Nullable;

/** One connection to an upstream: idle in its loop's pool, or lent to one {@link Attempt} . */
final class Outbound extends Connection {
    /** How long a tunnel's last bytes have to arrive. */
    private static final Duration LINGER = Duration.ofSeconds(5);

    /** When a peer closes, all that the kernel holds is read at once, whether or not the client takes any. */
    private static final int APP_RECEIVE_BYTES = 128 * 1024;

    private final Pool pool;
    private final Upstream upstream;
    private final ReplyDecoder decoder;
    private @Nullable Attempt attempt;

    private boolean broken;
    private boolean inputIntact = true;
    private boolean lingering;
    private boolean peerWrote;
    private long bytesWritten;
    private boolean hasEndedOutput;
    private boolean wasKept;
    private boolean isClosed;
    private @Nullable Future<?> nextLook;
    private @Nullable UnwantedReply unwanted;
    private @Nullable Pace discarding;
    private @Nullable LastBytes lastBytes;
    private String app = "";
    private long idleSince;
    private long pausedAt;
    private long pausedNanos;

    Outbound(Channel channel, Upstream upstream, Pool pool, Limits limits) {
        super(channel);
        this.upstream = upstream;
        this.pool = pool;
        decoder = new ReplyDecoder(upstream, limits);
        // A failed write must not close the socket: the reply that explains it may be waiting there.
        channel.config().setAutoClose(false);
        if (!upstream.isBox()) {
            channel.config().setOption(ChannelOption.SO_RCVBUF, APP_RECEIVE_BYTES);
        }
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
        pausedNanos = 0;
        decoder.expectReply(headRequest);
    }

    void giveBack() {
        flush();
        attempt = null;
        wasKept = true;
        decoder.expectNothing();
        setPaused(false);
        // An app's idle timer began when it wrote the reply's end, which may then have waited in the kernel through
        // every pause.
        idleSince = System.nanoTime() - (upstream.isBox() ? 0 : pausedNanos);
        pool.put(this);
    }

    void setPaused(boolean paused) {
        if (paused == channel.config().isAutoRead()) {
            long now = System.nanoTime();
            pausedNanos += paused ? 0 : now - pausedAt;
            pausedAt = now;
            setReading(!paused);
        }
        resumeLastBytes();
    }

    /** From here on, bytes pass as they are. The decoder knows that from the 101. */
    void becomeTunnel() {
        channel.pipeline().remove(HttpRequestEncoder.class);
    }

    boolean isOpen() {
        return channel.isActive();
    }

    boolean isBroken() {
        return broken;
    }

    /** Whether it broke before the peer had ended its side in order. */
    boolean mayHaveLostInput() {
        return !inputIntact;
    }

    /**
     * While a reply's last piece is being handled: whether the connection holds nothing but that reply. An app may answer before it has
     * been sent all of a {@link Spool}. That file is closed with the exchange, and its descriptor may then be another upload's.
     */
    boolean isClean() {
        return isOpen() && !broken && !decoder.hasLeftovers() && (upstream.isBox() || hasSentAll());
    }

    /** While a reply's last piece is being handled: whether more was read behind it. */
    boolean hasLeftovers() {
        return decoder.hasLeftovers();
    }

    /** Whether it has carried an earlier request. */
    boolean wasKept() {
        return wasKept;
    }

    /** Whether the kernel has taken all that was written. */
    boolean hasSentAll() {
        ChannelOutboundBuffer waiting = channel.unsafe().outboundBuffer();
        return waiting != null && waiting.totalPendingWriteBytes() == 0 && !broken;
    }

    int unsentBytes() {
        ChannelOutboundBuffer waiting = channel.unsafe().outboundBuffer();
        return waiting == null ? 0 : Math.toIntExact(waiting.totalPendingWriteBytes());
    }

    /**
     * Tells an app that its client has gone, and listens for a while for the reply that it may write all the same.
     *
     * @param finished runs if all of one comes
     */
    void hangUp(Runnable finished, Runnable closed) {
        unwanted = new UnwantedReply(finished);
        var _ = channel.closeFuture().addListener(_ -> closed.run());
        closeGently();
    }

    /** Closes after a whole reply. Only on loopback does Linux reuse the ports that a gentle close leaves waiting. */
    void retire() {
        if (channel.remoteAddress() instanceof InetSocketAddress peer
                && !peer.getAddress().isLoopbackAddress()) {
            resetOnClose(true);
        }
        close();
    }

    /** Discards input until the peer closes too, since a reset could destroy what it has yet to read. */
    void closeGently() {
        linger();
        endOutput();
        lookAgain(LINGER, this::close);
    }

    /** It belongs to no attempt from here on. Input is discarded, and the end of a reply ends the output. */
    void linger() {
        if (attempt != null) {
            app = attempt.app();
            discarding = new Pace(attempt.bandwidth(), this::discardInTurn);
            // Or visitors who leave together would give each of their transfers a turn at once.
            discarding.moved(app, attempt.awaitsTurn() ? BandwidthScheduler.QUANTUM_BYTES : 0);
        }
        attempt = null;
        lingering = true;
        discardInTurn();
        flush();
        var _ = channel.closeFuture().addListener(_ -> {
            if (nextLook != null) {
                nextLook.cancel(false);
            }
        });
    }

    private void discardInTurn() {
        setReading(!awaitsTurn());
        resumeLastBytes();
    }

    private boolean awaitsTurn() {
        return attempt != null ? attempt.awaitsTurn() : discarding != null && discarding.awaitsTurn();
    }

    private void resumeLastBytes() {
        if (lastBytes != null) {
            lastBytes.resume();
        }
    }

    /** Tells the peer that no more will come, behind all that has been written. */
    void endOutput() {
        if (!hasEndedOutput) {
            hasEndedOutput = true;
            shutOutput(() -> {});
        }
    }

    boolean hasEndedOutput() {
        return hasEndedOutput;
    }

    /** While it lingers, since {@link #forgetWrites}. */
    boolean peerWrote() {
        return peerWrote;
    }

    /** How much that was, without heads. */
    long bytesWritten() {
        return bytesWritten;
    }

    void forgetWrites() {
        bytesWritten = 0;
        peerWrote = false;
    }

    void lookAgain(Duration after, Runnable look) {
        if (channel.isOpen()) {
            nextLook = channel.eventLoop().schedule(look, after.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    void close() {
        isClosed = true;
        attempt = null;
        unwanted = null;
        if (lastBytes != null) {
            lastBytes.drop();
        }
        Sockets.closeNow(channel);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object piece) {
        boolean isTiny = piece instanceof SmallChunks || (piece instanceof HttpResponse head && Reply.isInterim(head));
        take(piece);
        // Other bytes cost too little to be worth holding back, and a box sends no tiny pieces.
        if (isTiny && lastBytes == null && awaitsTurn() && !upstream.isBox() && channel.isOpen()) {
            lastBytes = new LastBytes(channel, this::awaitsTurn);
            channel.pipeline().addFirst(lastBytes);
        }
    }

    private void take(Object piece) {
        if (attempt != null) {
            attempt.received(piece);
        } else if (isClosed) {
            ReferenceCountUtil.release(piece);
        } else {
            peerWrote = true;
            bytesWritten += switch (piece) {
                case HttpContent part -> part.content().readableBytes();
                case ByteBuf bytes -> bytes.readableBytes();
                default -> 0;
            };
            if (discarding != null) {
                discarding.moved(app, BandwidthScheduler.costOf(piece));
            }
            // If nothing was asked, it is a box's farewell or an app's stray bytes.
            boolean readsOn = unwanted == null ? lingering : unwanted.received(piece);
            ReferenceCountUtil.release(piece);
            if (!lingering) {
                upstream.reuse().strayBytesCame();
            }
            if (!readsOn) {
                close();
            } else if (piece instanceof LastHttpContent) {
                endOutput();
            }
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

    /** After an error of the socket, what it has received is still read, and the close follows by itself. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!broken) {
            broken = true;
            // The peer's FIN closes the channel, which fails the writes that still wait.
            inputIntact = cause instanceof ClosedChannelException || isBrokenPipe(cause);
        }
        if (attempt != null && (cause instanceof IOException || cause instanceof NotYetConnectedException)) {
            attempt.stoppedListening();
            return;
        }
        if (attempt != null) {
            attempt.fail("the connection broke");
        }
        close();
    }

    /** Linux reports a reset as EPIPE only if the peer's FIN, and so all of its bytes, came first. */
    private static boolean isBrokenPipe(@Nullable Throwable error) {
        return error instanceof Errors.NativeIoException failure
                ? failure.expectedErr() == Errors.ERRNO_EPIPE_NEGATIVE
                : error != null && isBrokenPipe(error.getCause());
    }
}
