package lamplighter.runner.image;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import lamplighter.protocol.state.app.DefinitionKeys;
import lamplighter.runner.registry.Registries;

/**
 * Where a reference says that its image is. A digest is no secret, so the folder of each image and layer has an empty file for every origin
 * that has shown that it has those bytes, and only such an origin may use the folder. Every call but {@link #of} blocks.
 *
 * @param server once it has sent a layer, its word is taken on which of its repositories have that layer
 * @param repository what a registry grants or refuses
 * @param version the tag or digest that it names, by which the machine's policy may allow one image and forbid the same under another tag
 */
record Origin(String server, String repository, String version) {
    private static final String MARK = "shown-by-";

    static Origin of(ImageRef ref) {
        return switch (ref) {
            case ImageRef.Registry registry ->
                new Origin(
                        DefinitionKeys.sourceOf(registry.name()),
                        Registries.fullName(registry.name()),
                        registry.version());
            case ImageRef.Layout layout -> ofFolder(layout.folder());
            case ImageRef.Folder(Path root) -> ofFolder(root);
        };
    }

    private static Origin ofFolder(Path folder) {
        return new Origin(folder.toString(), folder.toString(), "");
    }

    /** As with all that 0.7.0 and earlier releases unpacked. */
    static boolean isUnknown(Path folder) {
        return Stream.of(requireNonNullElse(folder.toFile().list(), new String[] {MARK}))
                .noneMatch(name -> name.startsWith(MARK));
    }

    boolean hasShown(Path folder) {
        return Files.exists(mark(folder, "repository " + repository));
    }

    boolean serverHasShown(Path folder) {
        return Files.exists(mark(folder, "server " + server));
    }

    void recordIn(Path folder) throws IOException {
        for (String name : List.of("repository " + repository, "server " + server)) {
            Files.write(mark(folder, name), new byte[0]);
        }
    }

    boolean wasAllowed(Path image) {
        return Files.exists(mark(image, "reference " + repository + version));
    }

    /** Records this origin, and that the policy has allowed its reference. */
    void recordAllowedIn(Path image) throws IOException {
        Files.write(mark(image, "reference " + repository + version), new byte[0]);
        recordIn(image);
    }

    private static Path mark(Path folder, String name) {
        return folder.resolve(MARK + Hashing.sha256().hashString(name, UTF_8));
    }
}
