package lamplighter.edge.proxy;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrustedProxiesTest {
    private static Map<String, String> forwardedFrom(String peer) {
        HttpHeaders headers = new DefaultHttpHeaders()
                .add("X-Forwarded-For", "192.0.2.1")
                .add("x-forwarded-for", "192.0.2.2")
                .add("X-Forwarded-Proto", "https")
                .add("X_Forwarded_Host", "other.example")
                .add("X.Forwarded.Port", "1")
                .add("X-Real~IP", "192.0.2.9")
                .add("X-Real-IP", "192.0.2.1")
                .add("Forwarded", "for=192.0.2.1");
        TrustedProxies.parse("10.0.0.0/8, fd00::1")
                .describeClient(headers, new InetSocketAddress(InetAddress.ofLiteral(peer), 1), "shop.example:80");
        return headers.entries().stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    @ParameterizedTest
    @ValueSource(strings = {"11.0.0.1", "fd00::2"})
    void aStrangersClaimsAreReplaced(String peer) {
        assertThat(forwardedFrom(peer))
                .containsOnly(
                        entry("X-Forwarded-For", peer),
                        entry("X-Forwarded-Host", "shop.example:80"),
                        entry("X-Forwarded-Proto", "http"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"10.9.9.9", "fd00::1"})
    void aTrustedProxysAccountIsKeptAndExtended(String peer) {
        assertThat(forwardedFrom(peer))
                .containsOnly(
                        entry("X-Forwarded-For", "192.0.2.1, 192.0.2.2, " + peer),
                        entry("X-Forwarded-Host", "shop.example:80"),
                        entry("X-Forwarded-Proto", "https"),
                        entry("X-Real-IP", "192.0.2.1"),
                        entry("Forwarded", "for=192.0.2.1"));
    }

    /** A proxy that does not know that header passes a visitor's on. */
    @Test
    void aListOfHeadersCannotHideTheVisitorsAddressOrScheme() {
        HttpHeaders headers = new DefaultHttpHeaders()
                .add("X-Forwarded-Only", "nothing")
                .add("X-Forwarded-For", "192.0.2.1")
                .add("x-forwarded-host", "shop.example")
                .add("X-Forwarded-Proto", "https")
                .add("X-Forwarded-User", "root");

        TrustedProxies.parse("127.0.0.1")
                .describeClient(headers, new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 1), "a");

        assertThat(headers.entries())
                .map(header -> header.getKey() + ": " + header.getValue())
                .containsOnly(
                        "X-Forwarded-For: 192.0.2.1, 127.0.0.1",
                        "x-forwarded-host: shop.example",
                        "X-Forwarded-Proto: https");
    }

    @ParameterizedTest
    @ValueSource(strings = {"proxy.example", "10/8", "10.0.0.0/33", "10.0.0.0/", "10.0.0.0/8,", "::/129"})
    void aBadNetworkIsNamed(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> TrustedProxies.parse(text))
                .withMessageContaining("is not a network");
    }

    @Test
    void anEmptyListTrustsNobody() {
        var headers = new DefaultHttpHeaders().add("X-Forwarded-Proto", "https");
        TrustedProxies.parse("")
                .describeClient(headers, new InetSocketAddress(InetAddress.getLoopbackAddress(), 1), "a");
        assertThat(headers.get("X-Forwarded-Proto")).isEqualTo("http");
    }
}
