package lamplighter.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static software.amazon.awssdk.http.SdkHttpMethod.GET;
import static software.amazon.awssdk.http.SdkHttpMethod.PUT;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Write;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/** @param source makes a provider with nothing cached */
record S3Api(String region, Supplier<AwsCredentialsProvider> source, Dialect dialect) implements Api {
    @Override
    public Credentials.Provider credentials() {
        AwsCredentialsProvider provider = orMissing(source);
        return new Credentials.Provider() {
            @Override
            public Credentials resolve() {
                return new SigV4(orMissing(provider::resolveCredentials), region);
            }

            @Override
            public void close() {
                if (provider instanceof SdkAutoCloseable closeable) {
                    closeable.close();
                }
            }
        };
    }

    private static <T> T orMissing(Supplier<T> step) {
        try {
            return step.get();
        } catch (SdkException e) {
            throw new Request.Unsendable(
                    "no AWS credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE ("
                            + e.getMessage() + ")");
        }
    }

    @Override
    public String quote(ETag tag) {
        return dialect.bareTags() ? tag.value() : Api.super.quote(tag);
    }

    @Override
    public Map<String, String> putHeaders(Write write) {
        Map<String, String> headers = new HashMap<>(dialect.encryptionHeaders());
        write.generation().ifPresent(generation -> headers.put("x-amz-meta-generation", Long.toString(generation)));
        return headers;
    }

    @Override
    public int applied() {
        return 200;
    }

    @Override
    public Request list(String prefix, @Nullable String continuation) {
        Map<String, String> query = new HashMap<>(Map.of("list-type", "2", "prefix", prefix));
        if (continuation != null) {
            query.put("continuation-token", continuation);
        }
        return new Request(GET, "", query, Map.of());
    }

    @Override
    public Listing.Format listing() {
        return Listing.Format.S3;
    }

    @Override
    public Request createBucket() {
        // AWS refuses its default region as a constraint, and R2's "auto" is no place.
        String body = region.equals(AwsEnvironment.DEFAULT_REGION) || region.equals("auto")
                ? ""
                : "<CreateBucketConfiguration xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"><LocationConstraint>"
                        + region + "</LocationConstraint></CreateBucketConfiguration>";
        return new Request(PUT, "", Map.of(), Map.of(), body.getBytes(UTF_8));
    }
}
