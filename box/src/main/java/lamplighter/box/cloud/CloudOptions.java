package lamplighter.box.cloud;

import java.net.URI;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags for a cloud's notices. */
public final class CloudOptions {
    private static final URI USUAL_ADDRESS = URI.create("http://169.254.169.254");

    // It saves a reclaimed machine's apps a lease of dark time. It is off because elsewhere that address may be
    // anybody's: set it on spot machines. See journal/reclaim-notices.md.
    @Option(
            names = "--cloud",
            paramLabel = "aws|azure|google",
            description = "Hands the apps over when that cloud says that it will take the machine away.")
    private @Nullable Cloud cloud;

    @Option(
            names = "--cloud-metadata",
            paramLabel = "URL",
            description = "Where it asks for that (default: http://169.254.169.254).")
    private @Nullable URI address;

    public void check() {
        if (address != null && cloud == null) {
            throw new IllegalArgumentException("--cloud-metadata needs --cloud");
        } else if (address != null && (!"http".equals(address.getScheme()) || address.getHost() == null)) {
            throw new IllegalArgumentException("--cloud-metadata must be a URL such as http://[fd00:ec2::254]");
        }
    }

    /** As {@link ReclaimWatch#start}. With no cloud named, nobody is asked. */
    public CompletableFuture<Void> watch(boolean hasJoined, Runnable stop) {
        return cloud == null
                ? CompletableFuture.completedFuture(null)
                : ReclaimWatch.start(cloud, Objects.requireNonNullElse(address, USUAL_ADDRESS), hasJoined, stop);
    }
}
