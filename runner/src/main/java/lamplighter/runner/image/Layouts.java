package lamplighter.runner.image;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import lamplighter.protocol.kernel.Json;
import org.jspecify.annotations.Nullable;

/** Reads the JSON of OCI layouts and of images within the guard's small heap, and writes the layouts that umoci is shown. */
final class Layouts {
    /** The tag of the one image in a {@link #view}. */
    static final String TAG = "image";

    private static final String REF_NAME = "org.opencontainers.image.ref.name";
    private static final String OCI = "application/vnd.oci.image.";
    static final int MOST_JSON_BYTES = 4 << 20;

    /** An honest index of the largest size has fewer. Each may take 100 bytes of the guard's small heap. */
    private static final int MOST_TOKENS = 300_000;

    private static final JsonMapper READER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxTokenCount(MOST_TOKENS)
                            .build())
                    .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES) // It would keep them.
                    .build())
            .build();

    /** So many bytes of JSON are in use at once, or one larger file. */
    private static final int MOST_BYTES_AT_ONCE = 512 << 10;

    private static final Semaphore HEAP = new Semaphore(MOST_BYTES_AT_ONCE);

    /** Takes from a stranger's JSON the little that is kept of it. */
    @FunctionalInterface
    interface Use<T> {
        T of(JsonNode json) throws IOException;
    }

    private Layouts() {}

    static String digestOf(ImageRef.Layout layout) throws IOException {
        return read(layout.folder().resolve("index.json"), index -> digestOf(layout, index));
    }

    private static String digestOf(ImageRef.Layout layout, JsonNode index) throws IOException {
        List<String> digests = index.path("manifests")
                .valueStream()
                .filter(entry -> layout.tag().isEmpty()
                        || entry.path("annotations").path(REF_NAME).asText().equals(layout.tag()))
                .map(entry -> entry.path("digest").asText())
                .toList();
        if (digests.isEmpty()) {
            throw new IOException("the layout has no such image");
        }
        if (digests.size() > 1 && layout.tag().isEmpty()) {
            throw new IOException("the layout has several images, so name one by its tag");
        }
        return hexOf(digests.getFirst());
    }

    static String hexOf(String digest) throws IOException {
        if (!digest.matches("sha256:[0-9a-f]{64}")) {
            throw new IOException("its digest is no SHA-256");
        }
        return digest.substring("sha256:".length());
    }

    record Blob(Path file, String digest) {}

    /** Makes a layout of one image, out of links to its parts. The layers are plain archives. */
    static void view(Path view, Blob config, List<Blob> layers) throws IOException {
        Path blobs = Files.createDirectories(view.resolve("blobs/sha256"));
        var entries = new ArrayList<Map<String, Object>>();
        for (Blob layer : layers) {
            entries.add(link(layer, "layer.v1.tar", blobs));
        }
        byte[] manifest = Json.encode(
                Map.of("schemaVersion", 2, "config", link(config, "config.v1+json", blobs), "layers", entries));
        Map<String, Object> entry = link(write(view.resolve("manifest"), manifest), "manifest.v1+json", blobs);
        entry.put("annotations", Map.of(REF_NAME, TAG));
        Files.write(view.resolve("index.json"), Json.encode(Map.of("schemaVersion", 2, "manifests", List.of(entry))));
        Files.writeString(view.resolve("oci-layout"), "{\"imageLayoutVersion\":\"1.0.0\"}");
    }

    static Blob write(Path file, byte[] content) throws IOException {
        return new Blob(
                Files.write(file, content), Hashing.sha256().hashBytes(content).toString());
    }

    /** The link is relative, so that it holds in a jail too. */
    private static Map<String, Object> link(Blob blob, String type, Path blobs) throws IOException {
        Files.createSymbolicLink(
                blobs.resolve(blob.digest()),
                blobs.toRealPath().relativize(blob.file().toRealPath()));
        return new HashMap<>(
                Map.of("mediaType", OCI + type, "digest", "sha256:" + blob.digest(), "size", Files.size(blob.file())));
    }

    private static <T> T read(Path file, Use<T> use) throws IOException {
        return read(file, null, use);
    }

    static <T> T readBlob(Path file, String digest, Use<T> use) throws IOException {
        return read(file, digest, use);
    }

    private static <T> T read(Path file, @Nullable String digest, Use<T> use) throws IOException {
        int size = (int) Math.min(file.toFile().length(), MOST_JSON_BYTES);
        int share = Math.min(size, MOST_BYTES_AT_ONCE);
        HEAP.acquireUninterruptibly(share);
        try {
            byte[] content = startOf(file, size);
            if (digest != null
                    && !Hashing.sha256().hashBytes(content).toString().equals(digest)) {
                throw new IOException(
                        "its part sha256:%.12s does not match its digest, or is larger than 4 MiB".formatted(digest));
            }
            return use.of(READER.readTree(content));
        } catch (JacksonException _) {
            throw new IOException(file + " is not JSON of up to 4 MiB and " + MOST_TOKENS + " tokens");
        } finally {
            HEAP.release(share);
        }
    }

    private static byte[] startOf(Path file, int bytes) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new IOException("there is no file " + file);
        }
        try (InputStream content = Files.newInputStream(file)) {
            return content.readNBytes(bytes);
        }
    }
}
