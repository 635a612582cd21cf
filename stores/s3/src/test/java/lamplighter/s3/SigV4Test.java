package lamplighter.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.FullHttpRequest;
import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/** AWS's own signer is the judge. */
class SigV4Test {
    private static final String REGION = "eu-north-1";

    private final Random random = new Random(1);

    @Test
    void itSignsAsTheSdkDoes() {
        for (AwsCredentials keys : List.of(
                AwsBasicCredentials.create("id", "se/cr+et"),
                AwsSessionCredentials.create(" id ", "secret\n", " to/ken+= "))) {
            var signer = new SigV4(keys, REGION);
            for (int i = 0; i < 2000; i++) {
                Request request = anyRequest();
                Address address = oneOf(
                        Address.onAws("fleet", REGION, false, false),
                        Address.onAws("my.fleet", REGION, false, true),
                        Address.of("fleet", URI.create("http://[::1]:9000"), false),
                        Address.of("fleet", URI.create("http://store.test"), true));
                var clock = Clock.fixed(Instant.ofEpochSecond(1_800_000_000 + random.nextInt(200_000)), ZoneOffset.UTC);

                FullHttpRequest ours = signer.sign(request, address, clock);

                SdkHttpRequest theirs = bySdk(keys, request, address, clock);
                theirs.forEachHeader((name, values) -> assertThat(ours.headers().getAll(name))
                        .as("%s of %s", name, request)
                        .isEqualTo(values));
                URI target = URI.create("http://host" + ours.uri());
                assertThat(target.getRawPath()).isEqualTo(theirs.encodedPath());
                assertThat(parametersOf(target.getRawQuery()))
                        .isEqualTo(parametersOf(theirs.encodedQueryParameters().orElse(null)));
            }
        }
    }

    private static List<String> parametersOf(String query) {
        return query == null
                ? List.of()
                : Stream.of(query.split("&", -1)).sorted().toList();
    }

    private Request anyRequest() {
        SdkHttpMethod method = oneOf(SdkHttpMethod.GET, SdkHttpMethod.PUT, SdkHttpMethod.DELETE);
        var body = new byte[method == SdkHttpMethod.PUT ? random.nextInt(100) : 0];
        random.nextBytes(body);
        return new Request(
                method,
                anyText(),
                oneOf(
                        Map.of(),
                        Map.of("versioning", ""),
                        Map.of("list-type", "2", "prefix", anyText(), "continuation-token", anyText())),
                oneOf(
                        Map.of(),
                        Map.of("If-None-Match", "*", "x-amz-meta-generation", "7"),
                        Map.of("If-Match", "\"a  b\"", "Content-MD5", "AAAA"),
                        Map.of(
                                "x-amz-server-side-encryption",
                                "aws:kms",
                                "x-amz-server-side-encryption-aws-kms-key-id",
                                "a/b")),
                body);
    }

    private String anyText() {
        return Stream.generate(
                        () -> oneOf("a", "Z", "/", "/", ".", "..", " ", "+", "*", "~", "%", "=", "&", "?", "é", "😀"))
                .limit(random.nextInt(8))
                .collect(Collectors.joining());
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static SdkHttpRequest bySdk(AwsCredentials keys, Request request, Address address, Clock clock) {
        return AwsV4HttpSigner.create()
                .sign(signing -> signing.identity(keys)
                        .request(request.head(address).build())
                        .payload(ContentStreamProvider.fromByteArrayUnsafe(request.body()))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, REGION)
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, clock))
                .request();
    }
}
