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
import lamplighter.runner.tools.IdRange;

/**
 * An unpacked image, and the only things that its author may choose about a container.
 *
 * @param environment as {@code NAME=VALUE}. Of two with one name, the later counts.
 * @param port the one for visitors, if its {@link ExposedPorts} tell
 * @param stopSignal SIGTERM, unless it names another signal
 * @param volumes the folders that it declares as such, in its author's words, and the places to which links lead any out of another
 */
public record Image(
        Layers files,
        List<String> command,
        List<String> environment,
        String folder,
        User user,
        OptionalInt port,
        StopSignal stopSignal,
        List<String> volumes) {
    /** Stands for the ids that a container lacks, as owners of files and as further groups. */
    static final long NOBODY = 65_534;

    /** Holds the image's own HOME, if it sets one, since umoci puts the user's in its place. */
    static final String HOME_FILE = "home";

    /** Lists what {@link FolderPlaces#ledOut} has found. An image that 0.7.0 unpacked has no such file. */
    static final String LINKED_FILE = "linked";

    private static final int MOST_CONFIG_BYTES = 256 * 1024;

    /** As the OCI runtime specification names its fields. */
    public record User(long uid, long gid, List<Long> additionalGids) {}

    static Image ofFolder(Path root) throws IOException {
        if (!Files.isDirectory(root)) {
            throw new IOException("there is no such folder");
        }
        var files = new Layers(root, List.of(Path.of(".")));
        var user = new User(0, 0, List.of());
        return new Image(files, List.of(), List.of(), "/", user, OptionalInt.empty(), StopSignal.TERM, List.of());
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
        return new Image(files, command, environment, folder, user, port, stopSignal, all);
    }

    /** Reads what umoci made of the image's configuration, with the user's name looked up. */
    static Image ofBundle(Path bundle, Layers files) throws IOException {
        Path file = bundle.resolve("config.json");
        Path home = bundle.resolve(HOME_FILE);
        if (Files.size(file) + home.toFile().length() > MOST_CONFIG_BYTES) {
            throw new IOException("its configuration is larger than " + MOST_CONFIG_BYTES / 1024 + " KiB");
        }
        JsonNode config = Json.decode(Files.readAllBytes(file), JsonNode.class)
                .orElseThrow(() -> new IOException(file + " is not JSON"));
        Stream<String> ownHome = Files.exists(home) ? Stream.of(Files.readString(home)) : Stream.empty();
        Path linked = bundle.resolve(LINKED_FILE);
        Stream<String> ledOut = Files.exists(linked)
                ? Stream.of(Json.decode(Files.readAllBytes(linked), String[].class)
                        .orElseThrow(() -> new IOException(linked + " is not JSON")))
                : Stream.empty();
        JsonNode process = config.path("process");
        JsonNode user = process.path("user");
        JsonNode notes = config.path("annotations");
        return new Image(
                files,
                // ENTRYPOINT [""] is how an image drops that of its base.
                process.path("args")
                        .valueStream()
                        .map(JsonNode::asText)
                        .dropWhile(String::isEmpty)
                        .toList(),
                Stream.concat(process.path("env").valueStream().map(JsonNode::asText), ownHome)
                        .toList(),
                process.path("cwd").asText().replaceFirst("^/?", "/"),
                new User(
                        user.path("uid").asLong(),
                        user.path("gid").asLong(),
                        user.path("additionalGids")
                                .valueStream()
                                .map(JsonNode::asLong)
                                .map(group -> group < IdRange.SIZE ? group : NOBODY)
                                .toList()),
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
