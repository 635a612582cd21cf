package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpHeaderNames.EXPECT;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Requests that the relay refuses by itself: anything that two servers might read differently, or that is too big. */
enum Rejection {
    MALFORMED(400, Answers.BAD_REQUEST, "The request is malformed, or its length is ambiguous."),
    BAD_BODY(400, Answers.BAD_REQUEST, "The request's chunked body is malformed."),
    BAD_HOST(400, Answers.BAD_REQUEST, "The request needs exactly one Host header."),
    BAD_TARGET(400, Answers.BAD_REQUEST, "The target must be a path, or an http or https URL."),
    CONNECT(405, Answers.BAD_REQUEST, "CONNECT is not served."),
    EXPECTATION(417, Answers.BAD_REQUEST, "The only expectation understood is 100-continue."),
    VERSION(505, Answers.BAD_REQUEST, "Only HTTP/1.0 and HTTP/1.1 are served."),
    SLOW_HEAD(408, "too-slow", "The request's headers took too long to arrive."),
    LARGE_BODY(413, "too-large", "The request's body is too large."),
    LARGE_CHUNKED_BODY(413, "too-large", "The request's body is too large to be sent without Content-Length."),
    NO_ROOM_FOR_BODY(503, Answers.OVERLOADED, "The box has no room for a body without Content-Length."),
    LONG_LINE(414, "too-large", "The request line is too long."),
    LARGE_HEAD(431, "too-large", "The request's headers are too large or too many.");

    private final int status;
    private final String reason;
    private final String detail;

    Rejection(int status, String reason, String detail) {
        this.status = status;
        this.reason = reason;
        this.detail = detail;
    }

    /** Judges a head, and turns an acceptable absolute target into a path. */
    static @Nullable Rejection of(HttpRequest request, Limits limits) {
        if (request.decoderResult().isFailure()) {
            return switch (request.decoderResult().cause()) {
                case TooLongHttpLineException _ -> LONG_LINE;
                case TooLongHttpHeaderException _ -> LARGE_HEAD;
                default -> MALFORMED;
            };
        }
        HttpHeaders headers = request.headers();
        HttpVersion version = request.protocolVersion();
        if (!version.equals(HttpVersion.HTTP_1_1) && !version.equals(HttpVersion.HTTP_1_0)) {
            return VERSION;
        }
        if (request.method().equals(HttpMethod.CONNECT)) {
            return CONNECT;
        }
        // Netty gives some requests a body that no header states, which the next server would take for a request.
        long length = Headers.statedLength(headers);
        if (!Headers.hasPlainFraming(headers) || HttpUtil.getContentLength(request, 0L) != length) {
            return MALFORMED;
        }
        if (length > limits.bodyBytes()) {
            return LARGE_BODY;
        }
        if (headers.contains(EXPECT) && !headers.contains(EXPECT, HttpHeaderValues.CONTINUE, true)) {
            return EXPECTATION;
        }
        Iterator<String> hosts = headers.valueStringIterator(HOST);
        boolean hasHost = hosts.hasNext() && hosts.next() != null;
        if (hosts.hasNext() || (!hasHost && version.equals(HttpVersion.HTTP_1_1))) {
            return BAD_HOST;
        }
        if (!Target.normalise(request)) {
            return BAD_TARGET;
        }
        if (!headers.contains(HOST)) {
            return BAD_HOST;
        }
        // Escaping can triple a target, and the next server measures the line as it is sent on.
        int lineBytes = request.method().name().length() + request.uri().length() + "  HTTP/1.1".length();
        return lineBytes > limits.lineBytes() ? LONG_LINE : null;
    }

    HttpResponseStatus status() {
        return HttpResponseStatus.valueOf(status);
    }

    String reason() {
        return reason;
    }

    String detail() {
        return detail;
    }
}
