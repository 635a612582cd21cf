package lamplighter.transport.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.DuplexChannel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Either side of a relay. It writes, flushes and changes its reading with as few system calls as it can. */
abstract sealed class Connection extends ChannelInboundHandlerAdapter permits Inbound, Outbound {
    /** Linux's state for a socket that has been shut for writing, until the peer has acknowledged every byte. */
    private static final int FIN_WAIT1 = 4;

    final Channel channel;
    private boolean unflushed;

    Connection(Channel channel) {
        this.channel = channel;
    }

    final void write(Object piece) {
        unflushed = true;
        var _ = channel.write(piece, channel.voidPromise());
    }

    final void flush() {
        if (unflushed) {
            unflushed = false;
            channel.flush();
        }
    }

    /** Once the loop has read all of its ready sockets. Writes in a row are cheaper than writes between reads (journal/request-path.md). */
    final void flushSoon() {
        if (unflushed) {
            channel.eventLoop().execute(this::flush);
        }
    }

    /** Whether closing sends a reset, also when the process dies. */
    final void resetOnClose(boolean reset) {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, reset ? 0 : -1);
        }
    }

    /**
     * Whether the peer has taken bytes within this time. Only the kernel knows: it buffers megabytes, and asks us for more
     * only once a third of them have gone.
     */
    final boolean tookBytesWithin(Duration span) {
        EpollTcpInfo tcp = tcpInfo();
        return tcp != null && Math.max(tcp.lastDataSent(), tcp.lastAckRecv()) < span.toMillis();
    }

    /** Once output is shut: whether the kernel still holds bytes that the peer does not have. */
    final boolean isDelivering() {
        EpollTcpInfo tcp = tcpInfo();
        return tcp != null && tcp.state() == FIN_WAIT1;
    }

    private @Nullable EpollTcpInfo tcpInfo() {
        return channel instanceof EpollSocketChannel socket && socket.isOpen() ? socket.tcpInfo() : null;
    }

    /** Sends what has been written, and then the end of the stream. Input goes on. */
    final void shutOutput(Runnable then) {
        var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
            then.run();
            var _ = ((DuplexChannel) channel).shutdownOutput();
        });
    }

    final boolean isWritable() {
        return channel.isWritable();
    }

    final void setReading(boolean reading) {
        if (channel.config().isAutoRead() != reading) {
            channel.config().setAutoRead(reading);
        }
    }
}
