package lamplighter.transport.tunnel;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import lamplighter.transport.net.Sockets;

/** A ticket is the first bytes of every connection to an edge's {@code --box-listen}, and says what it is for. */
final class Tickets {
    static final int BYTES = 16;

    /** Opens a control connection. Every other ticket is random, and is good for one call-back. */
    static final UUID CONTROL = read(Unpooled.copiedBuffer("lamplighter-box1", US_ASCII));

    private Tickets() {}

    static UUID read(ByteBuf bytes) {
        return new UUID(bytes.readLong(), bytes.readLong());
    }

    static ByteBuf encode(UUID ticket) {
        return Unpooled.copyLong(ticket.getMostSignificantBits(), ticket.getLeastSignificantBits());
    }

    /** Reads one ticket and leaves the pipeline. The edge speaks next, so a peer that says more is no box. */
    static ByteToMessageDecoder reader(Consumer<UUID> presented) {
        return new ByteToMessageDecoder() {
            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> unused) {
                if (bytes.readableBytes() > BYTES) {
                    bytes.skipBytes(bytes.readableBytes());
                    Sockets.closeNow(context.channel());
                } else if (bytes.readableBytes() == BYTES) {
                    UUID ticket = read(bytes);
                    context.pipeline().remove(this);
                    presented.accept(ticket);
                }
            }
        };
    }
}
