package lamplighter.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufHolder;
import io.netty.handler.codec.http.HttpResponse;
import org.jspecify.annotations.Nullable;

/** What has passed between one {@link Exchange} and its client. Bytes are those of bodies and of a WebSocket's frames. */
public final class Tally {
    private long bytesIn;
    private long bytesOut;
    private int status;
    private @Nullable String refusal;
    private boolean complete;

    public long bytesIn() {
        return bytesIn;
    }

    public long bytesOut() {
        return bytesOut;
    }

    /** 0 until a reply has begun. */
    public int status() {
        return status;
    }

    /** Why no app saw the request, if the reply says so. */
    public @Nullable String refusal() {
        return refusal;
    }

    /** Whether all of the reply was handed to the socket. */
    public boolean isComplete() {
        return complete;
    }

    void received(int bytes) {
        bytesIn += bytes;
    }

    void sent(Object piece) {
        if (piece instanceof ByteBufHolder part) {
            bytesOut += part.content().readableBytes();
        } else if (piece instanceof ByteBuf bytes) {
            bytesOut += bytes.readableBytes();
        }
    }

    void replying(HttpResponse head) {
        status = head.status().code();
        refusal = status < 400 ? null : Answers.refusalIn(head);
    }

    void completed() {
        complete = true;
    }
}
