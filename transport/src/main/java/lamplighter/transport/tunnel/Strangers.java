package lamplighter.transport.tunnel;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.function.BooleanSupplier;
import lamplighter.transport.net.Sockets;

/**
 * Bounds the connections to {@code --box-listen} that are not known to be a member's, in number and in time. The oldest gives way
 * to a newcomer, so idle ones cannot keep a box out. One loop uses it.
 */
final class Strangers {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final class Stranger {
        final Runnable cancelDeadline;
        BooleanSupplier isMember = () -> false;

        Stranger(Runnable cancelDeadline) {
            this.cancelDeadline = cancelDeadline;
        }
    }

    private final EventLoop loop;
    private final int most;
    private final LinkedHashMap<Channel, Stranger> oldestFirst = new LinkedHashMap<>();

    Strangers(EventLoop loop, int most) {
        this.loop = loop;
        this.most = most;
    }

    /** @param awaited call-backs, for which there is room besides: a burst is accepted before any of its tickets is read */
    void add(Channel channel, int awaited) {
        while (oldestFirst.size() >= most + awaited) {
            judge(oldestFirst.firstEntry().getKey());
        }
        var deadline = loop.schedule(() -> judge(channel), PATIENCE.toMillis(), MILLISECONDS);
        oldestFirst.put(channel, new Stranger(() -> deadline.cancel(false)));
        var _ = channel.closeFuture().addListener(_ -> loop.execute(() -> remove(channel)));
    }

    /** It has proved a key. A box may call before the edge has read of its admission, so a "no" is asked again when its time is up. */
    void identified(Channel channel, BooleanSupplier isMember) {
        Stranger stranger = oldestFirst.get(channel);
        if (isMember.getAsBoolean()) {
            remove(channel);
        } else if (stranger != null) {
            stranger.isMember = isMember;
        }
    }

    void remove(Channel channel) {
        Stranger stranger = oldestFirst.remove(channel);
        if (stranger != null) {
            stranger.cancelDeadline.run();
        }
    }

    private void judge(Channel channel) {
        Stranger stranger = oldestFirst.get(channel);
        remove(channel);
        if (stranger != null && !stranger.isMember.getAsBoolean()) {
            Sockets.closeNow(channel);
        }
    }
}
