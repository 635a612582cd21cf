package lamplighter.s3;

import java.net.URI;
import java.util.Locale;
import software.amazon.awssdk.regions.PartitionMetadata;
import software.amazon.awssdk.regions.Region;

/**
 * The server that holds a bucket, and how requests name the bucket there.
 *
 * @param host as in a URL: an IPv6 address keeps its brackets
 * @param bucketPath ends in {@code /NAME} in path style, and empty when the host names the bucket
 */
record Address(boolean tls, String host, int port, String bucketPath) {
    static Address onAws(String bucket, String region, boolean fips, boolean dualStack) {
        String host = (fips ? "s3-fips." : "s3.") + (dualStack ? "dualstack." : "") + region + "."
                + PartitionMetadata.of(Region.of(region)).dnsSuffix();
        // AWS's wildcard certificate covers one label, so a name with dots must stay in the path.
        return bucket.contains(".")
                ? new Address(true, host, 443, "/" + bucket)
                : new Address(true, bucket + "." + host, 443, "");
    }

    static Address of(String bucket, URI endpoint, boolean virtualHost) {
        String host = endpoint.getHost();
        if (endpoint.getPath().length() > 1) {
            throw StoreConfig.notAnEndpoint(endpoint.toString());
        } else if (virtualHost && (host.startsWith("[") || host.matches("[0-9.]+"))) {
            throw new IllegalArgumentException("--virtual-host needs an endpoint with a name, not " + host);
        }
        return virtualHost ? at(endpoint, bucket + ".", "") : at(endpoint, "", "/" + bucket);
    }

    static Address at(URI endpoint, String subdomain, String bucketPath) {
        boolean tls = endpoint.getScheme().equalsIgnoreCase("https");
        int port = endpoint.getPort() != -1 ? endpoint.getPort() : defaultPort(tls);
        return new Address(tls, subdomain + endpoint.getHost().toLowerCase(Locale.ROOT), port, bucketPath);
    }

    private static int defaultPort(boolean tls) {
        return tls ? 443 : 80;
    }

    String scheme() {
        return tls ? "https" : "http";
    }

    /** What the certificate must name. */
    String peerName() {
        return host.startsWith("[") ? host.substring(1, host.length() - 1) : host;
    }

    String authority() {
        return host + (port == defaultPort(tls) ? "" : ":" + port);
    }

    @Override
    public String toString() {
        return scheme() + "://" + authority();
    }
}
