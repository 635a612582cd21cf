package lamplighter.runner.image;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import lamplighter.runner.tools.Tool;

/**
 * What one image consists of, on this box's processor. Docker's format and OCI's differ only in their labels, which some builders mix or get
 * wrong. So no label is read, and a layer's first bytes tell how it is compressed.
 *
 * @param digest its own, and not that of an index which lists it
 * @param layers the lowest first
 */
record Manifest(String digest, Config config, List<Part> layers) {
    private static final int MOST_INDEXES = 3;
    private static final int MOST_PATH_CHARS = 8192;

    record Part(String digest, long size) {
        static Part of(JsonNode json) throws IOException {
            long size = json.path("size").asLong();
            Fetch.checkSize(size);
            return new Part(Layouts.hexOf(json.path("digest").asText()), Math.max(0, size));
        }
    }

    /** Its file, and what its author chose and umoci leaves out. */
    record Config(Path file, String digest, Optional<String> home, List<String> volumes) {}

    private sealed interface Document {}

    private record Index(String chosen) implements Document {}

    private record Parts(Part config, List<Part> layers) implements Document {}

    /** Refuses an image for another processor. Blocks. */
    static Manifest read(Source source, String named, Tool.Watch watch) throws IOException {
        String digest = named;
        for (int i = 0; i <= MOST_INDEXES; i++) {
            switch (Layouts.readBlob(source.manifest(digest, watch), digest, Manifest::documentOf)) {
                case Index(String chosen) -> digest = chosen;
                case Parts(Part config, List<Part> layers) -> {
                    if (config.size() > Layouts.MOST_JSON_BYTES) {
                        throw new IOException("its config is larger than 4 MiB");
                    }
                    return new Manifest(digest, configIn(source.config(config, watch), config.digest()), layers);
                }
            }
        }
        throw new IOException("its indexes are nested too deeply");
    }

    private static Document documentOf(JsonNode json) throws IOException {
        if (json.has("fsLayers")) {
            throw new IOException("its manifest has Docker's schema 1, so push it again with a current tool");
        }
        if (json.has("manifests")) {
            List<JsonNode> entries = json.path("manifests").valueStream().toList();
            JsonNode best = entries.stream()
                    .filter(entry -> platformOf(entry).fits())
                    .min(Comparator.comparing(Manifest::platformOf, Platform.BEST_FIRST))
                    .orElseThrow(() -> Platform.noneFits(
                            entries.stream().map(Manifest::platformOf).toList()));
            return new Index(Layouts.hexOf(best.path("digest").asText()));
        }
        if (json.path("layers").size() > Layers.MOST) {
            throw new IOException("it has more than " + Layers.MOST + " layers");
        }
        var layers = new ArrayList<Part>();
        for (JsonNode layer : json.path("layers")) {
            layers.add(Part.of(layer));
        }
        return new Parts(Part.of(json.path("config")), layers);
    }

    private static Platform platformOf(JsonNode entry) {
        return Platform.of(entry.path("platform"));
    }

    private static Config configIn(Path file, String digest) throws IOException {
        return Layouts.readBlob(file, digest, json -> {
            if (!json.has("rootfs")) {
                throw new IOException("its manifest is not that of an image");
            }
            Platform platform = Platform.of(json);
            if (!platform.fits()) {
                throw Platform.noneFits(List.of(platform));
            }
            Optional<String> home = json.at("/config/Env")
                    .valueStream()
                    .map(JsonNode::asText)
                    .filter(variable -> variable.startsWith("HOME="))
                    .reduce((_, later) -> later);
            List<String> volumes = json.at("/config/Volumes")
                    .propertyStream()
                    .map(Map.Entry::getKey)
                    .filter(ImageRoot::canBeKept)
                    .sorted()
                    .toList();
            if (Stream.concat(home.stream(), volumes.stream())
                            .mapToInt(String::length)
                            .sum()
                    > MOST_PATH_CHARS) {
                throw new IOException("its HOME and its volumes have more than " + MOST_PATH_CHARS + " characters");
            }
            return new Config(file, digest, home, volumes);
        });
    }
}
