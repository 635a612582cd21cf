package lamplighter.protocol.state.move;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What {@code --bucket} and {@code --endpoint} say. */
public record BucketAddress(String bucket, @Nullable String endpoint) {

    public boolean sharesItsStoreWith(BucketAddress other) {
        return bucket.split(":", 2)[0].equals(other.bucket.split(":", 2)[0])
                && Objects.equals(endpoint, other.endpoint);
    }

    /** Whether that URL is in the same bucket of the store, under any prefix. */
    public boolean sharesItsNameWith(String url) {
        return withoutPrefix(url).equals(withoutPrefix(bucket));
    }

    /** Whether that URL is this bucket, or lies under its prefix. */
    public boolean holds(String url) {
        return (url + "/").startsWith(bucket + "/");
    }

    private static String withoutPrefix(String url) {
        return url.replaceFirst("(://[^/]*)/.*", "$1");
    }

    public String flags() {
        return "--bucket " + bucket + (endpoint == null ? "" : " --endpoint " + endpoint);
    }

    @Override
    public String toString() {
        return endpoint == null ? bucket : bucket + " at " + endpoint;
    }
}
