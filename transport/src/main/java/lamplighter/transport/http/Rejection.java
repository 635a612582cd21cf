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
import java.util.HexFormat;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Requests that the relay refuses by itself: anything that two servers might read differently, or that is too big. */
enum Rejection {
    MALFORMED(400, Answers.BAD_REQUEST, "The request is malformed, or its length is ambiguous."),
    BAD_BODY(400, Answers.BAD_REQUEST, "The request's chunked body is malformed."),
    BAD_HOST(400, Answers.BAD_REQUEST, "The request needs exactly one Host header."),
    BAD_TARGET(400, Answers.BAD_REQUEST, "The target must be a path, or an http URL that agrees with Host."),
    CONNECT(405, Answers.BAD_REQUEST, "CONNECT is not served."),
    EXPECTATION(417, Answers.BAD_REQUEST, "The only expectation understood is 100-continue."),
    VERSION(505, Answers.BAD_REQUEST, "Only HTTP/1.0 and HTTP/1.1 are served."),
    SLOW_HEAD(408, "too-slow", "The request's headers took too long to arrive."),
    LARGE_BODY(413, "too-large", "The request's body is too large."),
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
        if (!Headers.hasPlainFraming(headers)) {
            return MALFORMED;
        }
        if (HttpUtil.getContentLength(request, 0L) > limits.bodyBytes()) {
            return LARGE_BODY;
        }
        if (headers.contains(EXPECT) && !headers.contains(EXPECT, HttpHeaderValues.CONTINUE, true)) {
            return EXPECTATION;
        }
        Iterator<String> hosts = headers.valueStringIterator(HOST);
        String host = hosts.hasNext() ? hosts.next() : null;
        if (host == null || hosts.hasNext()) {
            return BAD_HOST;
        }
        if (!acceptTarget(request, host)) {
            return BAD_TARGET;
        }
        // Escaping can triple a target, and the next server measures the line as it is sent on.
        int lineBytes = request.method().name().length() + request.uri().length() + "  HTTP/1.1".length();
        return lineBytes > limits.lineBytes() ? LONG_LINE : null;
    }

    private static boolean acceptTarget(HttpRequest request, String host) {
        String target = request.uri();
        for (int i = 0; i < target.length(); i++) {
            if (target.charAt(i) > 0x7f) {
                request.setUri(percentEncoded(target));
                return acceptTarget(request, host);
            }
        }
        if (target.startsWith("/") || (target.equals("*") && request.method().equals(HttpMethod.OPTIONS))) {
            return true;
        }
        String origin = "http://" + host;
        if (!target.regionMatches(true, 0, origin, 0, origin.length())) {
            return false;
        }
        String rest = target.substring(origin.length());
        request.setUri(rest.startsWith("/") ? rest : "/" + rest);
        return rest.isEmpty() || rest.startsWith("/") || rest.startsWith("?");
    }

    /** The decoder gives one character for each byte. Sent on as they are, those above 127 would be mangled. */
    private static String percentEncoded(String target) {
        var encoded = new StringBuilder();
        for (int i = 0; i < target.length(); i++) {
            char c = target.charAt(i);
            if (c > 0x7f) {
                encoded.append('%').append(HexFormat.of().withUpperCase().toHexDigits((byte) c));
            } else {
                encoded.append(c);
            }
        }
        return encoded.toString();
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
