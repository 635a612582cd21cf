package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpHeaderNames.HOST;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Puts a request's target in the one form that every server reads alike: a path of printable ASCII. */
final class Target {
    private static final Pattern ABSOLUTE = Pattern.compile("(?i:https?)://([^/?#@]+)([/?].*)?");

    private Target() {}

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
            target = percentEncoded(target);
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
}
