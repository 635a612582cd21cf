package lamplighter.node.admin;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.OutputStream;

/** An answer of any size, for one thread, which waits for the client. Unless it is {@linkplain #finish finished}, its client sees it cut short. */
public final class Download extends OutputStream {
    private final Channel channel;
    private boolean isWhole;

    Download(Channel channel) {
        this.channel = channel;
    }

    @Override
    public void write(int octet) throws IOException {
        write(new byte[] {(byte) octet});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        // In pieces, since each must be taken within the port's timeout.
        for (int done = 0; done < length; done += Limits.BODY_BYTES) {
            send(Unpooled.copiedBuffer(bytes, offset + done, Math.min(Limits.BODY_BYTES, length - done)));
        }
    }

    public void finish() throws IOException {
        send(LastHttpContent.EMPTY_LAST_CONTENT);
        isWhole = true;
    }

    private void send(Object piece) throws IOException {
        if (!channel.writeAndFlush(piece).awaitUninterruptibly().isSuccess()) {
            throw new IOException("the client has gone, or stalled");
        }
    }

    @Override
    public void close() {
        if (!isWhole) {
            var _ = channel.close();
        }
    }
}
