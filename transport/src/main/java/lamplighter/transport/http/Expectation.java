package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpHeaderNames.EXPECT;
import static io.netty.handler.codec.http.HttpHeaderValues.CONTINUE;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import java.time.Duration;

/**
 * One request's {@code Expect: 100-continue}, which has two uses. A client's goes on to the app, whose answer it is.
 * An edge adds one of its own to a body that is too large to keep, and the box answers that once an app has the request.
 */
final class Expectation {
    /** How long a box waits for an app's answer. An HTTP/1.0 server gives none, and a client may wait for ever. */
    static final Duration APP_TIMEOUT = Duration.ofSeconds(1);

    /** From an edge to a box: the expectation is the client's. */
    private static final AsciiString CLIENT_EXPECTS = AsciiString.cached("lamplighter-client-expects");

    private final HttpHeaders headers;
    private final boolean forApp;
    private boolean open;

    /** Leaves the header in place only if it is for an app. */
    Expectation(HttpRequest request, boolean onBox) {
        headers = request.headers();
        open = HttpUtil.is100ContinueExpected(request);
        forApp = open && onBox && headers.contains(CLIENT_EXPECTS);
        if (!forApp) {
            headers.remove(EXPECT);
        }
    }

    void writeForBox(boolean bodyIsKept) {
        if (open || !bodyIsKept) {
            headers.set(EXPECT, CONTINUE);
        }
        if (open) {
            headers.setInt(CLIENT_EXPECTS, 1);
        }
    }

    /** Whether the sender is still owed a 100. */
    boolean isOpen() {
        return open;
    }

    boolean awaitsApp() {
        return open && forApp;
    }

    void answered() {
        open = false;
        headers.remove(EXPECT);
    }
}
