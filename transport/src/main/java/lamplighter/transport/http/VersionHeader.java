package lamplighter.transport.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import lamplighter.protocol.state.app.VolumeMark;
import lamplighter.protocol.state.link.BindingVersion;
import org.jspecify.annotations.Nullable;

/** {@code Lamplighter-Binding: GENERATION SEQUENCE [VOLUME MARK]}, on a reply from a box to an edge. Apps cannot send it, and visitors never see it. */
public final class VersionHeader {
    private static final AsciiString NAME = AsciiString.cached("lamplighter-binding");

    private VersionHeader() {}

    public static void write(BindingVersion version, HttpHeaders headers) {
        VolumeMark saved = version.saved();
        String binding = version.generation() + " " + version.sequence();
        headers.set(NAME, saved == null ? binding : binding + " " + saved.volume() + " " + saved.mark());
    }

    /** Removes the header. Null if there is none. */
    public static @Nullable BindingVersion takeFrom(HttpHeaders headers) {
        String value = headers.get(NAME);
        if (value == null) {
            return null;
        }
        headers.remove(NAME);
        int space = value.indexOf(' ');
        int second = value.indexOf(' ', space + 1);
        int last = value.lastIndexOf(' ');
        return new BindingVersion(
                Long.parseLong(value, 0, space, 10),
                Long.parseLong(value, space + 1, second < 0 ? value.length() : second, 10),
                second < 0
                        ? null
                        : new VolumeMark(
                                value.substring(second + 1, last),
                                Long.parseLong(value, last + 1, value.length(), 10)));
    }
}
