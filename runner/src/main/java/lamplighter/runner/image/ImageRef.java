package lamplighter.runner.image;

import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import lamplighter.protocol.state.app.DefinitionKeys;

/** Where an image comes from. Text that parses can name nothing but an image: no flag, and no other part of a URL. */
public sealed interface ImageRef {
    /** @throws IllegalArgumentException with what is wrong */
    static ImageRef parse(String text) {
        if (text.startsWith("rootfs:/")) {
            return new Folder(Path.of(text.substring("rootfs:".length())));
        }
        if (text.startsWith("oci:/")) {
            String[] parts = text.split(":", 3);
            return new Layout(Path.of(parts[1]), parts.length == 3 ? parts[2] : "");
        }
        if (text.startsWith("rootfs:") || text.startsWith("oci:")) {
            throw new IllegalArgumentException("'" + text + "' must name its folder by an absolute path");
        }
        Matcher parts = DefinitionKeys.IMAGE_IN_REGISTRY.matcher(text);
        if (text.length() > Registry.LONGEST || !parts.matches()) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not an image. Give REGISTRY/NAME[:TAG][@sha256:DIGEST]"
                            + " with the name in lower case, oci:DIR[:TAG] or rootfs:DIR");
        }
        return new Registry(
                parts.group("name"),
                Optional.ofNullable(parts.group("tag")).orElse("latest"),
                Optional.ofNullable(parts.group("digest")));
    }

    /** The same reference, with any folder in it taken from the working folder. */
    static String absolute(String text) {
        return text.replaceFirst(
                "^(rootfs|oci):(?!/)",
                "$0" + Matcher.quoteReplacement(Path.of("").toAbsolutePath() + "/"));
    }

    /** Files that are used where they are. */
    record Folder(Path root) implements ImageRef {}

    /** @param tag empty for its only image */
    record Layout(Path folder, String tag) implements ImageRef {}

    /** @param digest SHA-256 in hexadecimal, which counts before the tag */
    record Registry(String name, String tag, Optional<String> digest) implements ImageRef {
        private static final int LONGEST = 512;

        /** What follows the name: {@code @sha256:DIGEST}, or else {@code :TAG}. */
        String version() {
            return digest.map(hex -> "@sha256:" + hex).orElse(":" + tag);
        }
    }
}
