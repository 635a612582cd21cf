package lamplighter.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.URI;
import java.time.Clock;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.SdkHttpMethod;

/** Builds requests and connects to nothing. */
class AddressTest {
    @ParameterizedTest
    @CsvSource({
        "fleet, , eu-west-1, fleet.s3.eu-west-1.amazonaws.com, /roster, 443",
        "fleet, , cn-north-1, fleet.s3.cn-north-1.amazonaws.com.cn, /roster, 443",
        "fleet, , eusc-de-east-1, fleet.s3.eusc-de-east-1.amazonaws.eu, /roster, 443",
        "fleet, , us-iso-east-1, fleet.s3.us-iso-east-1.c2s.ic.gov, /roster, 443",
        "my.fleet, , us-east-1, s3.us-east-1.amazonaws.com, /my.fleet/roster, 443",
        "fleet, https://Store.example/, auto, store.example, /fleet/roster, 443",
        "fleet, http://[::1]:9000, us-east-1, [::1]:9000, /fleet/roster, 9000"
    })
    void awsGetsTheBucketInTheHostAndOthersInThePath(
            String bucket, URI endpoint, String region, String host, String target, int port) {
        var address =
                endpoint == null ? Address.onAws(bucket, region, false, false) : Address.of(bucket, endpoint, false);
        var request = new SigV4(Client.KEYS.resolveCredentials(), region)
                .sign(new Request(SdkHttpMethod.GET, "roster", Map.of(), Map.of()), address, Clock.systemUTC());

        assertThat(request.headers().get("Host")).isEqualTo(host);
        assertThat(request.uri()).isEqualTo(target);
        assertThat(request.headers().get("Authorization")).contains("/" + region + "/s3/");
        assertThat(address.port()).isEqualTo(port);
    }

    @ParameterizedTest
    @CsvSource({"s3://abc, ''", "s3://abc/, ''", "s3://abc/x/y, x/y/", "s3://abc/x/, x/"})
    void aPrefixEndsInOneSlash(String text, String prefix) {
        assertThat(Location.parse(text)).isEqualTo(new Location(Location.Service.S3, "abc", prefix));
        assertThat(Location.parse(Location.parse(text).toString())).isEqualTo(Location.parse(text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"abc", "s3://", "s3://AB_C", "s3://a..b", "s3://abc//", "s3://abc/x/../y", "s3://abc/x y"})
    void aBadBucketIsRefused(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Location.parse(text));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "localhost:9000", "ftp://h", "http://", "http://h/fleet", "http://u:p@h", "http://h:99999"})
    void aBadEndpointIsRefused(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        StoreConfig.of(Client.LOCATION, StoreConfig.parseEndpoint(text), Dialect.PLAIN, Map.of()));
    }

    @Test
    void theVariablesForFipsAndIpv6ChooseTheirHosts() {
        var variables = Map.of(
                "AWS_REGION", "us-east-2", "AWS_USE_FIPS_ENDPOINT", "true", "AWS_USE_DUALSTACK_ENDPOINT", "true");
        assertThat(StoreConfig.of(Location.parse("s3://fleet"), null, Dialect.PLAIN, variables)
                        .address()
                        .host())
                .isEqualTo("fleet.s3-fips.dualstack.us-east-2.amazonaws.com");
    }

    @Test
    void aVirtualHostPutsTheBucketBeforeTheEndpointsName() {
        assertThat(Address.of("fleet", URI.create("https://store.example"), true))
                .isEqualTo(new Address(true, "fleet.store.example", 443, ""));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Address.of("fleet", URI.create("http://127.0.0.1:9000"), true));
    }

    @ParameterizedTest
    @CsvSource({
        "https://s3.store.example, '', true",
        "https://s3.store.example, 'ore.example,other.example', true",
        "https://s3.store.example, 'localhost, .Store.example', false",
        "https://s3.store.example:9000, s3.store.example:9000, false",
        "https://s3.store.example, *, false",
        "https://s3.store.example., '', true",
        "https://s3.store.example., store.example, false",
        "https://s3.store.example, store.example., false",
        "http://s3.store.example, '', false"
    })
    void theProxyIsForTlsToHostsThatAreNotExempt(URI endpoint, String noProxy, boolean proxied) {
        var variables = Map.of("HTTPS_PROXY", "http://u:p%40@proxy.example:3128", "NO_PROXY", noProxy);
        assertThat(StoreConfig.of(Client.LOCATION, endpoint, Dialect.PLAIN, variables)
                        .proxy())
                .isEqualTo(proxied ? new Proxy("proxy.example", 3128, "u:p@") : null);
    }

    @Test
    void aBadProxyIsRefusedWithoutShowingItsPassword() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Proxy.parse("socks5://u:hunter2@proxy.example"))
                .withMessageContaining("HTTPS_PROXY")
                .withMessageNotContaining("hunter2");
    }

    @Test
    void theMoreSpecificVariableWins() {
        var aws = new AwsEnvironment(new Variables(Map.of(
                "AWS_REGION", "eu-west-1",
                "AWS_DEFAULT_REGION", "us-west-2",
                "AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1",
                "AWS_ENDPOINT_URL", "http://127.0.0.1:2")));
        assertThat(aws.region()).isEqualTo("eu-west-1");
        assertThat(aws.endpoint()).contains(URI.create("http://127.0.0.1:1"));
    }
}
