package lamplighter.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;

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

    final boolean isWritable() {
        return channel.isWritable();
    }

    final void setReading(boolean reading) {
        if (channel.config().isAutoRead() != reading) {
            channel.config().setAutoRead(reading);
        }
    }
}
