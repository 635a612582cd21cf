package lamplighter.transport.tunnel;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import lamplighter.transport.net.Sockets;

/**
 * Keeps a NAT from forgetting a call-back, and closes one that it has forgotten. A NAT tells neither end, and the box's other
 * connections may work, so nothing else would end the request or stream.
 */
final class KeepAlive {
    private static final int PROBE_SECONDS = 5;

    /** They span the longest lease, after which an edge gives up a silent box's connections in any case. */
    private static final int PROBES = 4;

    private KeepAlive() {}

    static void watch(Channel connection) {
        if (connection instanceof EpollSocketChannel socket && socket.isOpen()) {
            socket.config()
                    .setTcpKeepIdle(PROBE_SECONDS)
                    .setTcpKeepIntvl(PROBE_SECONDS)
                    .setTcpKeepCnt(PROBES);
            var checks = socket.eventLoop()
                    .scheduleWithFixedDelay(() -> check(socket), PROBE_SECONDS, PROBE_SECONDS, SECONDS);
            var _ = socket.closeFuture().addListener(_ -> checks.cancel(false));
        }
    }

    /** The kernel sends no probes while it retransmits. TCP_USER_TIMEOUT would also cut off a peer that is only slow to read. */
    private static void check(EpollSocketChannel socket) {
        EpollTcpInfo tcp = socket.tcpInfo();
        if (tcp.retransmits() >= PROBES && tcp.lastAckRecv() > SECONDS.toMillis((1 + PROBES) * PROBE_SECONDS)) {
            Sockets.closeNow(socket);
        }
    }
}
