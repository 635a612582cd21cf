package lamplighter.s3;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Ticker;
import java.time.Duration;

/**
 * Gives TLS handshakes at most a third of the thread that also beats and claims (rule 27). They begin two at a time, and the next
 * two wait until the thread has had twice as long for other work as two handshakes take it.
 *
 * <p>Only the thread's own time counts. A limit on handshakes in flight would be used up by a store that is silent or far away.
 */
final class Handshakes {
    private static final int PARTS_OF_THREAD = 3;

    /** A longer one was paused, or was loading classes, and says nothing of the next. */
    private static final Duration LONGEST_COST = Duration.ofMillis(250);

    private final Ticker ticker;
    private final Runnable measured;
    private long costNanos = Duration.ofMillis(10).toNanos();
    private long lastBegan;
    private long lastButOneBegan;

    /** @param measured runs when {@link #nanosUntilTurn} may have changed */
    Handshakes(Ticker ticker, Runnable measured) {
        this.ticker = ticker;
        this.measured = measured;
        lastBegan = ticker.nanoTime() - Duration.ofHours(1).toNanos();
        lastButOneBegan = lastBegan;
    }

    /** Not above zero if one may begin now. */
    long nanosUntilTurn() {
        return lastButOneBegan + 2 * PARTS_OF_THREAD * costNanos - ticker.nanoTime();
    }

    /** Also for one that did not wait for its turn. */
    void began() {
        lastButOneBegan = lastBegan;
        lastBegan = ticker.nanoTime();
    }

    /** Adds the handler, and before it one that times its handshake. */
    void addTimed(ChannelPipeline pipeline, SslHandler tls) {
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
