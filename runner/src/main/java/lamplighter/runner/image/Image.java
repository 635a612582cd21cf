package lamplighter.runner.image;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.FolderPaths;
import lamplighter.runner.linux.StopSignal;
import lamplighter.runner.run.Packed;
import org.jspecify.annotations.Nullable;

/**
 * An unpacked image, and the only things that its author may choose about a container. Each run has one, so it must stay small.
 *
 * @param bundle the folder with its configuration; null for a root folder
 * @param port the one for visitors, if its {@link ExposedPorts} tell
 * @param stopSignal SIGTERM, unless it names another signal
 * @param volumes the folders that it declares as such, in its author's words, and the places to which links lead any out of another
 */
public record Image(
        Layers files, @Nullable Path bundle, User user, OptionalInt port, StopSignal stopSignal, List<String> volumes) {
    /** Stands for the ids that a container lacks, as owners of files and as further groups. */
    static final long NOBODY = 65_534;

    /** Holds the image's own HOME, if it sets one, since umoci puts the user's in its place. */
    static final String HOME_FILE = "home";

    /** Lists what {@link FolderPlaces#ledOut} has found. An image that 0.7.0 unpacked has no such file. */
    static final String LINKED_FILE = "linked";

    public record User(long uid, long gid) {}

    public Image {
        volumes = Packed.list(volumes);
    }

    /** Only while it is held. Blocks. */
    public <T> T withProcess(ImageProcess.Use<ImageProcess, T> use) throws IOException {
        return bundle == null ? use.of(ImageProcess.NONE) : ImageProcess.read(bundle, use);
    }

    static Image ofFolder(Path root) throws IOException {
        if (!Files.isDirectory(root)) {
            throw new IOException("there is no such folder");
        }
        var files = new Layers(root, List.of(Path.of(".")));
        return new Image(files, null, new User(0, 0), OptionalInt.empty(), StopSignal.TERM, List.of());
    }

    /** For an image without its {@link #LINKED_FILE}. Only one with nested folders is mounted for this. Blocks. */
    Image withFoldersLedOut() throws IOException {
        if (FolderPaths.outermost(volumes).size() == volumes.size()) {
            return this;
        }
        List<String> ledOut = files.read(root -> new FolderPlaces(root).ledOut(volumes));
        List<String> all = Stream.concat(ledOut.stream(), volumes.stream())
                .sorted()
                .filter(ImageRoot::canBeKept)
                .toList();
        return new Image(files, bundle, user, port, stopSignal, all);
    }

    /** Blocks. */
    static Image ofBundle(Path bundle, Layers files) throws IOException {
        return ImageProcess.withConfig(bundle, config -> of(config, bundle, files));
    }

    private static Image of(JsonNode config, Path bundle, Layers files) throws IOException {
        Path linked = bundle.resolve(LINKED_FILE);
        Stream<String> ledOut = Files.exists(linked)
                ? Stream.of(Json.decode(Files.readAllBytes(linked), String[].class)
                        .orElseThrow(() -> new IOException(linked + " is not JSON")))
                : Stream.empty();
        JsonNode user = config.at("/process/user");
        JsonNode notes = config.path("annotations");
        return new Image(
                files,
                bundle,
                new User(user.path("uid").asLong(), user.path("gid").asLong()),
                ExposedPorts.forVisitors(List.of(notes.path("org.opencontainers.image.exposedPorts")
                        .asText()
                        .split(","))),
                StopSignal.parse(notes.path("org.opencontainers.image.stopSignal")
                                .asText())
                        .orElse(StopSignal.TERM),
                // umoci adds a mount from "none" for each.
                Stream.concat(
                                ledOut,
                                config.path("mounts")
                                        .valueStream()
                                        .filter(mount ->
                                                mount.path("source").asText().equals("none"))
                                        .map(mount -> mount.path("destination").asText()))
                        .sorted()
                        .filter(ImageRoot::canBeKept)
                        .toList());
    }
}
