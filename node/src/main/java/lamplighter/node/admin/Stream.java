package lamplighter.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;

/** An endless answer, for any thread. A reader that falls {@link Limits#STREAM_BACKLOG_BYTES} behind is cut off. */
public final class Stream {
    private final Channel channel;

    Stream(Channel channel) {
        this.channel = channel;
    }

    /** False if the stream has ended, in which case nothing was sent. */
    public boolean send(String text) {
        if (!channel.isWritable()) {
            var _ = channel.close();
            return false;
        }
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
        return true;
    }
}
