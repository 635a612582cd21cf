package lamplighter.s3;

import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/**
 * How to reach a bucket.
 *
 * @param endpoint null for AWS itself
 * @param credentials may block: it is never called on the protocol thread
 * @param caBundle PEM certificates to trust in place of the JDK's
 * @param bareTags sends entity tags without their quotes, as some releases of Ceph need
 */
public record S3Config(
        Location location,
        @Nullable URI endpoint,
        String region,
        AwsCredentialsProvider credentials,
        @Nullable Path caBundle,
        boolean bareTags) {}
