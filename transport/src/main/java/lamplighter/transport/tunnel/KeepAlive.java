package lamplighter.transport.tunnel;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import lamplighter.transport.net.Sockets;

/**
 * Keeps a NAT from forgetting a call-back, and closes one that it has forgotten. A NAT tells neither end, and the box's other
 * connections may work, so nothing else would end the request or stream.
 */
final class KeepAlive {
    private static final int PROBE_SECONDS = 5;

    /** They span the longest lease, after which an edge gives up a silent box's connections in any case. */
    private static final int PROBES = 4;

    /** Offsets in {@code struct tcp_info}. Netty's own view of that lacks the last. */
    private static final int RETRANSMITS = 2;

    private static final int UNANSWERED_PROBES = 3;
    private static final int LAST_ACK_RECV = 56;
    private static final int SEGS_IN = 140;
    private static final RawUnixChannelOption TCP_INFO = new RawUnixChannelOption("tcp_info", 6, 11, SEGS_IN + 4);

    private KeepAlive() {}

    static void watch(Channel connection) {
        if (connection instanceof EpollSocketChannel socket && socket.isOpen()) {
            socket.config()
                    .setTcpKeepIdle(PROBE_SECONDS)
                    .setTcpKeepIntvl(PROBE_SECONDS)
                    .setTcpKeepCnt(PROBES);
            var silence = new Silence();
            var checks = socket.eventLoop()
                    .scheduleWithFixedDelay(
                            () -> check(socket, silence), Silence.GAP_SECONDS, Silence.GAP_SECONDS, SECONDS);
            var _ = socket.closeFuture().addListener(_ -> checks.cancel(false));
        }
    }

    /** The kernel sends no keepalive while it has data to send. TCP_USER_TIMEOUT would also cut off a peer that is only slow to read. */
    private static void check(EpollSocketChannel socket, Silence silence) {
        ByteBuffer tcp = socket.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
        var reading = new Silence.Reading(
                tcp.getInt(SEGS_IN),
                Integer.toUnsignedLong(tcp.getInt(LAST_ACK_RECV)),
                tcp.get(RETRANSMITS) != 0 || tcp.get(UNANSWERED_PROBES) != 0,
                socket.config().isAutoRead());
        if (silence.isLostAfter(reading)) {
            Sockets.closeNow(socket);
        }
    }
}
