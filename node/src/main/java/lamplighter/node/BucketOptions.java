package lamplighter.node;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.s3.Dialect;
import lamplighter.s3.Location;
import lamplighter.s3.StoreConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The flags that name the bucket. What they leave out comes from the usual AWS or Azure variables and files. */
public final class BucketOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--bucket",
            required = true,
            paramLabel = "s3://NAME[/PREFIX]",
            converter = LocationConverter.class,
            description = "The cluster's bucket. On Azure: az://CONTAINER[/PREFIX].")
    private Location location;

    @Option(
            names = "--endpoint",
            paramLabel = "URL",
            converter = EndpointConverter.class,
            description = "The store's address, unless it is AWS or Azure.")
    private @Nullable URI endpoint;

    @Option(
            names = "--bare-etags",
            hidden = true,
            description = "Sends entity tags without quotes, as some releases of Ceph need.")
    private boolean bareTags;

    @Option(
            names = "--virtual-host",
            hidden = true,
            description = "Names the bucket in the endpoint's host, not in the path.")
    private boolean virtualHost;

    @Option(
            names = "--sse",
            hidden = true,
            paramLabel = "KIND",
            description = "Asks for server-side encryption: AES256, aws:kms or aws:kms:dsse.")
    private @Nullable String encryption;

    @Option(names = "--sse-kms-key-id", hidden = true, paramLabel = "KEY", description = "The key for --sse aws:kms.")
    private @Nullable String kmsKey;

    public Location location() {
        return location;
    }

    /** The cluster has moved since the flags were given. */
    public void moveTo(BucketAddress address) {
        location = Location.parse(address.bucket());
        endpoint = address.endpoint() == null ? null : StoreConfig.parseEndpoint(address.endpoint());
    }

    public StoreConfig config() {
        try {
            return StoreConfig.of(
                    location, endpoint, new Dialect(bareTags, virtualHost, encryption, kmsKey), System.getenv());
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), "In the store's settings: " + e.getMessage(), e);
        }
    }

    /** The same flags, for a child process. */
    public List<String> arguments() {
        List<String> arguments = new ArrayList<>(List.of("--bucket=" + location));
        if (endpoint != null) {
            arguments.add("--endpoint=" + endpoint);
        }
        if (bareTags) {
            arguments.add("--bare-etags");
        }
        if (virtualHost) {
            arguments.add("--virtual-host");
        }
        if (encryption != null) {
            arguments.add("--sse=" + encryption);
        }
        if (kmsKey != null) {
            arguments.add("--sse-kms-key-id=" + kmsKey);
        }
        return arguments;
    }

    public static final class LocationConverter extends Parsing<Location> {
        LocationConverter() {
            super(Location::parse);
        }
    }

    public static final class EndpointConverter extends Parsing<URI> {
        EndpointConverter() {
            super(StoreConfig::parseEndpoint);
        }
    }
}
