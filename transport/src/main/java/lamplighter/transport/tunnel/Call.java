package lamplighter.transport.tunnel;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Promise;
import java.util.UUID;
import lamplighter.transport.net.Sockets;

/** A call-back that is awaited from the box with that key. It is forgotten once its result is done. */
record Call(UUID ticket, String key, Promise<Channel> result) {
    void answer(Channel connection) {
        if (!result.trySuccess(connection)) {
            Sockets.closeNow(connection);
        }
    }
}
