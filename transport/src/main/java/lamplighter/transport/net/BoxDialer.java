package lamplighter.transport.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import lamplighter.transport.tls.MutualTls;

/** How an edge gets a connection to a box, whichever of the two opens it. */
@FunctionalInterface
public interface BoxDialer {
    /** Reaches only boxes that listen. */
    BoxDialer DIRECT = Sockets::dialPinned;

    /** Succeeds, on that loop, once the box has proved that it holds the key. Cancelling closes the socket. */
    Future<Channel> dial(EventLoop loop, String address, Duration connectTimeout, MutualTls tls, String key);
}
