package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpHeaderNames.HOST;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Puts a request's target in the one form that every server reads alike: a path of printable ASCII. */
public final class Target {
    private static final Pattern ABSOLUTE = Pattern.compile("(?i:https?)://([^/?#@]+)([/?].*)?");

    private static final Pattern BEYOND_ASCII = Pattern.compile("[^\\x00-\\x7f]");

    /** Browsers send all of these as they are. Brackets are allowed in a query. */
    private static final String BEYOND_URI = "[\"#<>\\\\^`{|}]|%(?!\\p{XDigit}{2})";

    private static final Pattern BEYOND_QUERY = Pattern.compile(BEYOND_URI);
    private static final Pattern BEYOND_PATH = Pattern.compile(BEYOND_URI + "|[\\[\\]]");

    private Target() {}

    /**
     * For a server that reads the target as a {@link java.net.URI}, which refuses some characters, and takes what follows
     * two slashes for a host. Decoded, the path and the query are the same as before.
     */
    public static void fitToJavaUri(HttpRequest request) {
        String target = request.uri();
        int query = target.contains("?") ? target.indexOf('?') : target.length();
        request.setUri((target.startsWith("//") ? "http://localhost" : "")
                + percentEncoded(target.substring(0, query), BEYOND_PATH)
                + percentEncoded(target.substring(query), BEYOND_QUERY));
    }

    /** False if the target is no path or URL. A URL's authority replaces Host (RFC 9112, 3.2.2). */
    static boolean normalise(HttpRequest request) {
        String target = request.uri();
        boolean ascii = true;
        for (int i = 0; i < target.length(); i++) {
            char c = target.charAt(i);
            if (c <= ' ' || c == 0x7f) {
                return false;
            }
            ascii &= c < 0x7f;
        }
        if (!ascii) {
            target = percentEncoded(target, BEYOND_ASCII);
            request.setUri(target);
        }
        boolean options = request.method().equals(HttpMethod.OPTIONS);
        if (target.startsWith("/") || (options && target.equals("*"))) {
            return true;
        }
        Matcher url = ABSOLUTE.matcher(target);
        if (!url.matches()) {
            return false;
        }
        request.headers().set(HOST, url.group(1));
        String rest = url.group(2);
        request.setUri(rest == null ? (options ? "*" : "/") : rest.startsWith("/") ? rest : "/" + rest);
        return true;
    }

    /** The decoder gives one character for each byte. Sent on as they are, those above 127 would be mangled. */
    private static String percentEncoded(String text, Pattern unfit) {
        return unfit.matcher(text)
                .replaceAll(found -> "%"
                        + HexFormat.of().withUpperCase().toHexDigits((byte)
                                found.group().charAt(0)));
    }
}
