package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONNECTION;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpHeaderNames.PROXY_AUTHENTICATE;
import static io.netty.handler.codec.http.HttpHeaderNames.PROXY_AUTHORIZATION;
import static io.netty.handler.codec.http.HttpHeaderNames.TE;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.UPGRADE;
import static io.netty.handler.codec.http.HttpHeaderNames.VIA;
import static io.netty.handler.codec.http.HttpHeaderValues.CHUNKED;
import static io.netty.handler.codec.http.HttpHeaderValues.KEEP_ALIVE;
import static io.netty.handler.codec.http.HttpHeaderValues.WEBSOCKET;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/** What the relay reads in headers, and which of them stop at this hop. */
public final class Headers {
    private static final List<AsciiString> HOP_BY_HOP = List.of(
            CONNECTION,
            KEEP_ALIVE,
            UPGRADE,
            TE,
            PROXY_AUTHENTICATE,
            PROXY_AUTHORIZATION,
            AsciiString.cached("proxy-connection"));

    private static final AsciiString VIA_1_0 = AsciiString.cached("1.0 lamplighter");
    private static final AsciiString VIA_1_1 = AsciiString.cached("1.1 lamplighter");

    private Headers() {}

    public static boolean isEventStream(HttpHeaders headers) {
        return headers.get(CONTENT_TYPE, "").startsWith("text/event-stream");
    }

    /**
     * Removes the standard hop-by-hop headers and those that Connection names, but never the framing, the host or an account
     * of the client: a proxy in front may pass its visitor's Connection on beside its own X-Forwarded-For.
     */
    static void dropHopByHop(HttpHeaders headers) {
        if (headers.contains(CONNECTION)) {
            for (String value : headers.getAll(CONNECTION)) {
                for (String token : value.split(",", -1)) {
                    String name = token.strip();
                    if (!CONTENT_LENGTH.contentEqualsIgnoreCase(name)
                            && !TRANSFER_ENCODING.contentEqualsIgnoreCase(name)
                            && !HOST.contentEqualsIgnoreCase(name)
                            && !describesClient(name)) {
                        headers.remove(name);
                    }
                }
            }
        }
        for (AsciiString name : HOP_BY_HOP) {
            headers.remove(name);
        }
    }

    static void dropOurs(HttpHeaders headers) {
        dropIf(headers, name -> startsWith(name, "lamplighter-"));
    }

    /** Drops what stops here, and what a CGI-style server could take for the framing: names with other punctuation for '-'. */
    static void prepareForNextHop(HttpRequest request, boolean upgrade, boolean fromClient) {
        HttpHeaders headers = request.headers();
        dropHopByHop(headers);
        dropIf(
                headers,
                name -> startsWith(name, "lamplighter-")
                        || isMisspelling(name, CONTENT_LENGTH)
                        || isMisspelling(name, TRANSFER_ENCODING));
        if (fromClient) {
            headers.add(VIA, request.protocolVersion().equals(HttpVersion.HTTP_1_0) ? VIA_1_0 : VIA_1_1);
        }
        request.setProtocolVersion(HttpVersion.HTTP_1_1);
        if (upgrade) {
            upgradeToWebSocket(headers);
        }
    }

    private static boolean isMisspelling(CharSequence name, AsciiString proper) {
        return name.length() == proper.length()
                && startsWith(name, proper.toString())
                && !proper.contentEqualsIgnoreCase(name);
    }

    /** Content-Length, or 0. */
    static long statedLength(HttpHeaders headers) {
        String length = headers.get(CONTENT_LENGTH);
        return length == null ? 0 : Long.parseLong(length);
    }

    /** Whether some server would take this name for one of the headers in which a proxy says who its client is. */
    public static boolean describesClient(CharSequence name) {
        return startsWith(name, "x-forwarded-")
                || startsWith(name, "x-real-ip")
                || AsciiString.contentEqualsIgnoreCase(name, "forwarded");
    }

    /** Whether '-' is the name's only punctuation, so that no server can confuse it with another such name. */
    public static boolean isPlain(CharSequence name) {
        return name.chars().allMatch(c -> c == '-' || Character.isLetterOrDigit(c));
    }

    /** Ignores the name's case, and takes all its punctuation for '-', as CGI-style servers do. The prefix is in lower case. */
    private static boolean startsWith(CharSequence name, String prefix) {
        if (name.length() < prefix.length()) {
            return false;
        }
        for (int i = 0; i < prefix.length(); i++) {
            char c = name.charAt(i);
            if ((Character.isLetterOrDigit(c) ? AsciiString.toLowerCase(c) : '-') != prefix.charAt(i)) {
                return false;
            }
        }
        return true;
    }

    /** On an edge: whether Via names a proxy before this one. */
    public static boolean cameVia(HttpHeaders headers) {
        return headers.getAll(VIA).size() > 1;
    }

    /** Removes each header whose name passes the test, and returns whether there was one. */
    public static boolean dropIf(HttpHeaders headers, Predicate<CharSequence> unwanted) {
        List<CharSequence> found = null;
        for (var each = headers.iteratorCharSequence(); each.hasNext(); ) {
            CharSequence name = each.next().getKey();
            if (unwanted.test(name)) {
                found = found == null ? new ArrayList<>() : found;
                found.add(name);
            }
        }
        if (found != null) {
            found.forEach(headers::remove);
        }
        return found != null;
    }

    /** WebSocket is the one upgrade that is passed on: a tunnel of HTTP/2 would carry requests that nobody checked. */
    static boolean upgradesToWebSocket(HttpHeaders headers) {
        return headers.contains(UPGRADE, WEBSOCKET, true) && headers.containsValue(CONNECTION, UPGRADE, true);
    }

    static void upgradeToWebSocket(HttpHeaders headers) {
        headers.set(CONNECTION, "Upgrade").set(UPGRADE, WEBSOCKET);
    }

    /** True if Transfer-Encoding is absent, or says "chunked" once and nothing else. */
    static boolean hasPlainFraming(HttpHeaders headers) {
        if (!headers.contains(TRANSFER_ENCODING)) {
            return true;
        }
        Iterator<String> codings = headers.valueStringIterator(TRANSFER_ENCODING);
        return CHUNKED.contentEqualsIgnoreCase(codings.next()) && !codings.hasNext();
    }
}
