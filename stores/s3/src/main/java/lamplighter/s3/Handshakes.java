package lamplighter.s3;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import org.jspecify.annotations.Nullable;

/**
 * Gives TLS handshakes at most a third of the thread that also beats and claims (rule 27). They begin two at a time, and the next
 * two wait until the thread has had twice as long for other work as two handshakes take it.
 *
 * <p>Only the thread's own time counts. A limit on handshakes in flight would be used up by a store that is silent or far away.
 *
 * <p>A handshake is also the dearest thing that a store does, so each one puts a store that is short of CPU further behind. One that has
 * been {@linkplain #isStoreSlow slow} with them gets one at a time. One that accepts connections and answers no handshake gets them ever more seldom.
 *
 * <p>Neither may cost a lease. An outage looks the same from here, and may have taken every connection with it. So each of a
 * beat's last copies may open one at once, whatever the store has seemed to be.
 */
final class Handshakes {
    private static final int PARTS_OF_THREAD = 3;

    /** A longer one was paused, or was loading classes, and says nothing of the next. */
    private static final Duration LONGEST_COST = Duration.ofMillis(250);

    private static final Duration SLOWNESS_REMEMBERED = Duration.ofSeconds(10);

    /** A front may have lost those connections, so a beat tries new ones for as long as a usual lease can be saved. */
    private static final Duration LEASE_IS_LOST_AFTER = Duration.ofMillis(5500);
    /** From then on. It is less than the grace that a warden gives once the store is back. */
    private static final Duration GAP_FOR_A_BEAT = Duration.ofSeconds(2);

    /** Counted from a beat's first copy. An outage that a usual lease outlasts has ended before the last one is sent. */
    private static final Duration LAST_COPIES_FROM = Duration.ofSeconds(4);

    private static final Duration LAST_COPIES_UNTIL = Duration.ofSeconds(6);

    private static final Duration LONGEST_GAP = Duration.ofSeconds(8);
    /** Longer than a call lasts. The store does the work of one that was given up, too. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Ticker ticker;
    private final Runnable measured;
    private long costNanos = Duration.ofMillis(10).toNanos();
    private long lastBegan;
    private long lastButOneBegan;
    /** When the store accepted the first connection since it last answered a handshake. */
    private @Nullable Long unansweredSince;

    /** When the first urgent call was made since the store last answered one. */
    private @Nullable Long beatingSince;
    /** One of a beat's last copies has been sent, and no connection has been opened since. */
    private boolean owedToBeat;

    private long lastAccepted;
    private long quickestNanos = Copies.STALLED.toNanos();
    private long lastTookNanos;
    private long lastEnded;

    /** @param measured runs when {@link #nanosUntilTurn} may have changed */
    Handshakes(Ticker ticker, Runnable measured) {
        this.ticker = ticker;
        this.measured = measured;
        lastBegan = ticker.nanoTime() - Duration.ofHours(1).toNanos();
        lastButOneBegan = lastBegan;
        lastEnded = lastBegan;
    }

    /** Not above zero if one may begin now. An urgent one does not wait for the thread. */
    long nanosUntilTurn(boolean urgent) {
        long now = ticker.nanoTime();
        long forThread = urgent ? 0 : lastButOneBegan + 2 * PARTS_OF_THREAD * costNanos - now;
        long gap = isStoreSlow() ? lastTookNanos : 0;
        long silent = unansweredSince == null ? 0 : lastAccepted - unansweredSince;
        if (!urgent && silent > BucketHealth.OUTAGE.toNanos()) {
            gap = Math.max(gap, silent);
        } else if (silent > LEASE_IS_LOST_AFTER.toNanos()) {
            gap = Math.max(gap, GAP_FOR_A_BEAT.toNanos());
        }
        Duration longest = urgent && beatOverdueNanos() >= LAST_COPIES_UNTIL.toNanos() ? GAP_FOR_A_BEAT : LONGEST_GAP;
        return gap == 0 || (urgent && owedToBeat)
                ? forThread
                : Math.max(forThread, lastAccepted + Math.min(gap, longest.toNanos()) - now);
    }

    /** Also for each copy. */
    void beatSent() {
        beatingSince = beatingSince == null ? ticker.nanoTime() : beatingSince;
        long overdue = beatOverdueNanos();
        owedToBeat = overdue >= LAST_COPIES_FROM.toNanos() && overdue < LAST_COPIES_UNTIL.toNanos();
    }

    void beatAnswered() {
        beatingSince = null;
        owedToBeat = false;
    }

    private long beatOverdueNanos() {
        return beatingSince == null ? 0 : ticker.nanoTime() - beatingSince;
    }

    /** Whether the last handshake took as long as a stall, and yet was answered. A late reply is then no sign that its connection is dead. */
    boolean isStoreSlow() {
        return wasLastSlow() && ticker.nanoTime() - lastEnded < SLOWNESS_REMEMBERED.toNanos();
    }

    private boolean wasLastSlow() {
        return lastTookNanos > Copies.STALLED.toNanos() + 2 * quickestNanos;
    }

    /** Returns the time. */
    long accepted() {
        lastAccepted = ticker.nanoTime();
        unansweredSince = unansweredSince == null ? lastAccepted : unansweredSince;
        return lastAccepted;
    }

    /** The store has finished the handshake that it accepted then. If it was prompt with another meanwhile, any delay was that connection's own. */
    void finished(long acceptedAt) {
        if (wasLastSlow() || lastEnded - acceptedAt <= 0) {
            lastEnded = ticker.nanoTime();
            lastTookNanos = lastEnded - acceptedAt;
            quickestNanos = Math.min(quickestNanos, lastTookNanos);
        }
        answered();
    }

    private void answered() {
        unansweredSince = null;
        measured.run();
    }

    /** Also for one that did not wait for its turn. */
    void began() {
        owedToBeat = false;
        lastButOneBegan = lastBegan;
        lastBegan = ticker.nanoTime();
    }

    /** Adds the handler, and before it one that times its handshake. */
    void addTimed(ChannelPipeline pipeline, SslHandler tls) {
        tls.setHandshakeTimeoutMillis(PATIENCE.toMillis());
        pipeline.addLast(new Stopwatch(tls), tls);
    }

    private final class Stopwatch extends ChannelInboundHandlerAdapter {
        private final SslHandler tls;
        private long spentNanos;

        Stopwatch(SslHandler tls) {
            this.tls = tls;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            if (context.channel().isActive()) {
                long acceptedAt = accepted();
                var _ = tls.handshakeFuture().addListener(ended -> {
                    if (ended.isSuccess()) {
                        finished(acceptedAt);
                    } else if (!(ended.cause() instanceof SslHandshakeTimeoutException)) {
                        answered();
                    }
                });
            }
            time(context, context::fireChannelActive);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            time(context, () -> context.fireChannelRead(bytes));
        }

        private void time(ChannelHandlerContext context, Runnable step) {
            long began = ticker.nanoTime();
            step.run();
            spentNanos += ticker.nanoTime() - began;
            if (tls.handshakeFuture().isSuccess() && !context.isRemoved()) {
                context.pipeline().remove(this);
                costNanos = Math.min(spentNanos, LONGEST_COST.toNanos());
                measured.run();
            }
        }
    }
}
