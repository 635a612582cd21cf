package lamplighter.transport.tunnel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** What a control connection carries. From the box, any byte is a ping. From the edge, a frame is its type and a ticket's worth of bytes. */
final class ControlFrames {
    static final int BYTES = 1 + Tickets.BYTES;

    private static final byte CALL = 1;
    private static final byte PONG = 2;

    private ControlFrames() {}

    static ByteBuf ping() {
        return Unpooled.wrappedBuffer(new byte[1]);
    }

    static ByteBuf call(UUID ticket) {
        return Unpooled.buffer(BYTES).writeByte(CALL).writeBytes(Tickets.encode(ticket));
    }

    /** @param addresses the digest of the edges' addresses, as this edge last read them */
    static ByteBuf pong(long addresses) {
        return Unpooled.buffer(BYTES).writeByte(PONG).writeLong(addresses).writeLong(0);
    }

    /** A type that this release does not know is skipped. */
    static void read(ByteBuf frame, Consumer<UUID> call, LongConsumer pong) {
        switch (frame.readByte()) {
            case CALL -> call.accept(Tickets.read(frame));
            case PONG -> pong.accept(frame.readLong());
            default -> {}
        }
    }
}
