package lamplighter.runner.image;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Json;
import lamplighter.runner.tools.IdRange;

/**
 * How an image's first process is to be started. Its author chooses the size of this, and many short words take 20 times their bytes of the
 * guard's small heap. So it is read from the disk for each start, and never kept.
 *
 * @param environment as {@code NAME=VALUE}. Of two with one name, the later counts.
 */
public record ImageProcess(List<String> command, List<String> environment, String folder, List<Long> additionalGids) {
    static final ImageProcess NONE = new ImageProcess(List.of(), List.of(), "/", List.of());

    private static final int MOST_CONFIG_BYTES = 256 * 1024;

    /** Larger configurations are in use one at a time. A usual one has a quarter of this, and waits for none. */
    private static final int SMALL_CONFIG_BYTES = 16 * 1024;

    private static final Semaphore LARGE_CONFIG = new Semaphore(1, true);

    /** Its result must keep nothing of what it is given. */
    @FunctionalInterface
    public interface Use<S, T> {
        T of(S read) throws IOException;
    }

    /** Reads what umoci made of the image's configuration, with the user's name looked up. Blocks. */
    static <T> T withConfig(Path bundle, Use<JsonNode, T> use) throws IOException {
        Path file = bundle.resolve("config.json");
        long size = Files.size(file) + bundle.resolve(Image.HOME_FILE).toFile().length();
        if (size > MOST_CONFIG_BYTES) {
            throw new IOException("its configuration is larger than " + MOST_CONFIG_BYTES / 1024 + " KiB");
        }
        boolean isLarge = size > SMALL_CONFIG_BYTES;
        if (isLarge) {
            LARGE_CONFIG.acquireUninterruptibly();
        }
        try {
            return use.of(Json.decode(Files.readAllBytes(file), JsonNode.class)
                    .orElseThrow(() -> new IOException(file + " is not JSON")));
        } finally {
            if (isLarge) {
                LARGE_CONFIG.release();
            }
        }
    }

    /** Blocks. */
    static <T> T read(Path bundle, Use<ImageProcess, T> use) throws IOException {
        return withConfig(bundle, config -> use.of(of(config.path("process"), bundle.resolve(Image.HOME_FILE))));
    }

    private static ImageProcess of(JsonNode process, Path home) throws IOException {
        Stream<String> ownHome = Files.exists(home) ? Stream.of(Files.readString(home)) : Stream.empty();
        return new ImageProcess(
                // ENTRYPOINT [""] is how an image drops that of its base.
                process.path("args")
                        .valueStream()
                        .map(JsonNode::asText)
                        .dropWhile(String::isEmpty)
                        .toList(),
                Stream.concat(process.path("env").valueStream().map(JsonNode::asText), ownHome)
                        .toList(),
                process.path("cwd").asText().replaceFirst("^/?", "/"),
                process.at("/user/additionalGids")
                        .valueStream()
                        .map(JsonNode::asLong)
                        .map(group -> group < IdRange.SIZE ? group : Image.NOBODY)
                        .toList());
    }
}
