package lamplighter.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;

/** Either side of a relay. It writes, flushes and changes its reading with as few system calls as it can. */
abstract sealed class Connection extends ChannelInboundHandlerAdapter permits Inbound, Outbound {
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

    /** Whether closing sends a reset, also when the process dies. */
    final void resetOnClose(boolean reset) {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, reset ? 0 : -1);
        }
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
