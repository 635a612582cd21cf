package lamplighter.runner.registry;

import java.io.IOException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a request goes. A registry chooses some, so only a plain form is taken, which curl cannot read in another way.
 *
 * @param server its host, and any port
 */
record Address(boolean hasTls, String server, String url) {
    private static final Pattern URL = Pattern.compile("(?is)http(s?)://([\\w.:\\[\\]-]+)(?:[/?#].*)?");

    static Address of(String url) throws IOException {
        Matcher parts = URL.matcher(url);
        if (!parts.matches()) {
            throw new IOException("its registry names an address that is not of the form https://HOST/PATH");
        }
        boolean hasTls = !parts.group(1).isEmpty();
        return new Address(
                hasTls, parts.group(2).toLowerCase(Locale.ROOT).replaceFirst(hasTls ? ":443$" : ":80$", ""), url);
    }

    boolean isOnLoopback() {
        return Endpoint.isLoopback(server);
    }

    boolean hasSameServerAs(Address other) {
        return hasTls == other.hasTls && server.equals(other.server);
    }
}
