package lamplighter.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.netty.handler.codec.http.FullHttpRequest;
import java.time.Clock;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * AWS's keys, which sign with Signature Version 4. The signature covers the conditions and the body, so nothing on the way can drop or
 * change them. The SDK's signer gives the same bytes, for several times the CPU (journal/short-of-cpu.md).
 */
final class SigV4 implements Credentials {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final String HASH_OF_NOTHING =
            Hashing.sha256().hashBytes(new byte[0]).toString();
    private static final Pattern SPACES = Pattern.compile("\\s+");

    private record DaysKey(LocalDate day, String date, String scope, HashFunction mac) {}

    private final AwsCredentials keys;
    private final String region;
    private volatile @Nullable DaysKey latest;

    SigV4(AwsCredentials keys, String region) {
        this.keys = keys;
        this.region = region;
    }

    @Override
    public FullHttpRequest sign(Request request, Address address, Clock clock) {
        var now = clock.instant().atOffset(ZoneOffset.UTC);
        DaysKey key = keyFor(now.toLocalDate());
        String time = key.date() + "T"
                + Integer.toString(1_000_000 + 10_000 * now.getHour() + 100 * now.getMinute() + now.getSecond())
                        .substring(1)
                + "Z";
        String payload = request.body().length == 0
                ? HASH_OF_NOTHING
                : Hashing.sha256().hashBytes(request.body()).toString();
        var headers = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
        headers.putAll(request.allHeaders());
        headers.put("Host", address.authority());
        headers.put("X-Amz-Date", time);
        headers.put("x-amz-content-sha256", payload);
        if (keys instanceof AwsSessionCredentials session) {
            headers.put("X-Amz-Security-Token", session.sessionToken().strip());
        }

        var parameters = new TreeMap<String, String>();
        request.query()
                .forEach((name, value) -> parameters.put(SdkHttpUtils.urlEncode(name), SdkHttpUtils.urlEncode(value)));
        var query = new StringJoiner("&");
        parameters.forEach((name, value) -> query.add(name + "=" + value));
        String path = request.path(address);
        var canonical = new StringBuilder(512).append(request.method()).append('\n');
        canonical.append(path).append('\n').append(query).append('\n');
        var names = new StringJoiner(";");
        headers.forEach((name, value) -> {
            String lower = name.toLowerCase(Locale.ROOT);
            names.add(lower);
            String trimmed = value.indexOf(' ') < 0
                    ? value
                    : SPACES.matcher(value.strip()).replaceAll(" ");
            canonical.append(lower).append(':').append(trimmed).append('\n');
        });
        canonical.append('\n').append(names).append('\n').append(payload);

        String text = ALGORITHM + "\n" + time + "\n" + key.scope() + "\n"
                + Hashing.sha256().hashString(canonical, UTF_8);
        FullHttpRequest http = request.toHttp(parameters.isEmpty() ? path : path + "?" + query);
        headers.forEach(http.headers()::add);
        http.headers()
                .add(
                        "Authorization",
                        ALGORITHM + " Credential=" + keys.accessKeyId().strip() + "/" + key.scope() + ", SignedHeaders="
                                + names + ", Signature=" + key.mac().hashString(text, UTF_8));
        return http;
    }

    private DaysKey keyFor(LocalDate day) {
        DaysKey known = latest;
        if (known == null || !known.day().equals(day)) {
            String date = day.toString().replace("-", "");
            List<String> scope = List.of(date, region, "s3", "aws4_request");
            byte[] secret = ("AWS4" + keys.secretAccessKey().strip()).getBytes(UTF_8);
            for (String part : scope) {
                secret = Hashing.hmacSha256(secret).hashString(part, UTF_8).asBytes();
            }
            known = new DaysKey(day, date, String.join("/", scope), Hashing.hmacSha256(secret));
            latest = known;
        }
        return known;
    }

    @Override
    public Optional<Instant> expiry() {
        return keys.expirationTime();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SigV4 same && keys.equals(same.keys) && region.equals(same.region);
    }

    @Override
    public int hashCode() {
        return keys.hashCode();
    }
}
