package lamplighter.cli.common;

import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import lamplighter.node.HostPort;
import lamplighter.node.Parsing;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.EdgeProfile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a command that needs a box. Only edges can reach boxes, so it calls an edge's API. */
public final class EdgeOptions {
    @Option(
            names = "--edge",
            paramLabel = "URL",
            converter = EdgeUrl.class,
            description = "An edge's --admin (default: any that the bucket lists).")
    private @Nullable URI edge;

    @Option(names = "--admin-token", paramLabel = "TOKEN", description = "One of the edges' tokens.")
    private @Nullable String token;

    /** The token alone, if a scope follows it as in an edge's own flag. */
    public @Nullable String token() {
        String word = token == null ? null : token.strip().split("\\s+", 2)[0];
        if (word != null && !word.matches("[!-~]+")) {
            throw new IllegalStateException("the admin token must be printable ASCII, and not empty");
        }
        return word;
    }

    public boolean namesAnEdge() {
        return edge != null;
    }

    /** The edges to try, in order. There is at least one. */
    public List<URI> edges(Supplier<EdgeDirectory.Listing> directory) {
        if (edge != null) {
            return List.of(edge);
        }
        // Those that have stopped stay listed, so the newest come first.
        List<URI> listed = directory.get().edges().reversed().stream()
                .map(EdgeProfile::admin)
                .filter(Objects::nonNull)
                .distinct()
                .map(address -> URI.create("http://" + address))
                .filter(url -> url.getHost() != null)
                .toList();
        if (listed.isEmpty()) {
            throw new IllegalStateException(
                    "only an edge can reach the app's box, and the bucket has no edge's address; give --edge");
        }
        return listed;
    }

    static final class EdgeUrl extends Parsing<URI> {
        EdgeUrl() {
            super(text -> URI.create(
                    text.matches("https?://[^/?#]+[^?#]*")
                            ? text.replaceFirst("/+$", "")
                            : "http://" + HostPort.parse(text)));
        }
    }
}
