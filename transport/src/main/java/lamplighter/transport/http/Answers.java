package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CACHE_CONTROL;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderNames.RETRY_AFTER;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * Our own replies. {@code Lamplighter-Refused} promises that no app saw the request: only this class writes it, and a
 * box removes it from whatever an app says.
 */
public final class Answers {
    /** No connection could be made to the next hop. */
    public static final String UNREACHABLE = "unreachable";
    /** A bound on connections, held requests or memory was reached. */
    public static final String OVERLOADED = "overloaded";
    /** The box is closing this connection, and reads no more from it. */
    public static final String CLOSING = "closing";
    /** The box does not know the edge's key. */
    public static final String UNTRUSTED = "untrusted";
    /** The request is malformed or ambiguous. */
    public static final String BAD_REQUEST = "bad-request";

    private static final AsciiString REFUSED = AsciiString.cached("Lamplighter-Refused");
    private static final AsciiString FROM_BOX = AsciiString.cached("Lamplighter-From-Box");

    private Answers() {}

    static FullHttpResponse refusal(HttpResponseStatus status, String reason, String detail) {
        FullHttpResponse response = text(status, detail);
        response.headers().set(REFUSED, reason);
        if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
            response.headers().set(RETRY_AFTER, "1");
        }
        return response;
    }

    /** Marks a refusal or a 102 as a box's own, for its edge. A box of 0.7.0 marks nothing, and no app's mark gets through. */
    static FullHttpResponse fromBox(FullHttpResponse response) {
        response.headers().set(FROM_BOX, "1");
        return response;
    }

    static boolean isFromBox(HttpResponse head) {
        return head.headers().contains(FROM_BOX);
    }

    static @Nullable String refusalIn(HttpResponse head) {
        return head.headers().get(REFUSED);
    }

    static FullHttpResponse text(HttpResponseStatus status, String detail) {
        byte[] body = (detail + "\n").getBytes(UTF_8);
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(CONTENT_TYPE, "text/plain; charset=utf-8")
                .set(CACHE_CONTROL, "no-store")
                .setInt(CONTENT_LENGTH, body.length);
        return response;
    }
}
