package lamplighter.box.apps;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.io.ByteArrayOutputStream;

/**
 * Keeps what has been read from an HTTP connection since its last answer. Given that and the socket, another process can go on
 * from the middle of a request.
 */
final class UnansweredBytes extends ChannelDuplexHandler {
    private static final String INTERIM = "HTTP/1.1 100";

    private final int most;
    private ByteArrayOutputStream kept = new ByteArrayOutputStream();

    /** @param most a longer request will be refused, so the rest of it is not kept */
    UnansweredBytes(int most) {
        this.most = most;
    }

    byte[] bytes() {
        return kept.toByteArray();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (kept.size() < most) {
            kept.writeBytes(ByteBufUtil.getBytes((ByteBuf) bytes));
        }
        context.fireChannelRead(bytes);
    }

    @Override
    public void write(ChannelHandlerContext context, Object piece, ChannelPromise written) {
        if (piece instanceof ByteBuf bytes
                && bytes.readableBytes() >= INTERIM.length()
                && !bytes.toString(bytes.readerIndex(), INTERIM.length(), UTF_8).equals(INTERIM)) {
            kept = new ByteArrayOutputStream();
        }
        var _ = context.write(piece, written);
    }
}
