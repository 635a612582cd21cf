package lamplighter.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Route;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;

/** The two things that the relay parses itself. */
class ParsingTest {
    @Property
    void anEnvelopeSurvivesItsHeader(
            @ForAll @AlphaChars @StringLength(min = 1) String app,
            @ForAll int slot,
            @ForAll long generation,
            @ForAll long catalog,
            @ForAll int proof) {
        var ref = new AppRef(new AppId("a".repeat(32)), app);
        var sent = new Envelope(new Route("shop.example", ref, slot, generation, generation, catalog, proof), false);
        var headers = new DefaultHttpHeaders().set("Lamplighter-Proof", "7"); // From an earlier try.
        sent.writeTo(headers);
        assertThat(Envelope.of(headers)).isEqualTo(sent);
    }

    @Property
    void onlyFourNumbersAnIdAndTwoNamesAreAnEnvelope(
            @ForAll @Chars({'1', ' ', 'a'}) @StringLength(max = 5) String numbers,
            @ForAll @IntRange(min = 31, max = 32) int idLength,
            @ForAll @Chars({' ', 'a'}) @StringLength(max = 4) String names) {
        String text = ("1 1 " + numbers + " " + "a".repeat(idLength) + " " + names).strip();
        var headers = new DefaultHttpHeaders().set("Lamplighter-Route", text);

        assertThat(Envelope.of(headers) != null).isEqualTo(text.matches("(1+ ){4}a{32} a* a+"));
    }

    @Property
    void anAcceptedTargetIsAPrintablePath(
            @ForAll boolean absolute,
            @ForAll @Chars({'/', '?', 'b', '.', '@', ':', '\u00e9'}) @StringLength(max = 5) String rest) {
        var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, (absolute ? "http://a" : "") + rest);
        request.headers().set("Host", "a");
        boolean accepted = Rejection.of(request, Limits.BOX) == null;
        assertThat(accepted).isEqualTo(rest.matches(absolute ? "[^/?@]*([/?].*)?" : "/.*"));
        if (accepted) {
            assertThat(request.uri()).matches("/[!-~]*");
        }
    }
}
