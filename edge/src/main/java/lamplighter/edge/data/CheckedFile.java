package lamplighter.edge.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import lamplighter.node.DurableFiles;
import lamplighter.protocol.kernel.Json;

/** A file of JSON that ends in its checksum. Boxes take an edge's word, so one wrong bit could start a second copy or halt the fleet. */
final class CheckedFile {
    private static final int CHECKSUM_BYTES = checksummed(new byte[0]).length;

    private CheckedFile() {}

    static void write(Path file, Object value) throws IOException {
        DurableFiles.replace(file, checksummed(Json.encode(value)));
    }

    static <T> T read(Path file, Class<T> type) throws IOException {
        byte[] content = Files.readAllBytes(file);
        byte[] body = Arrays.copyOf(content, Math.max(0, content.length - CHECKSUM_BYTES));
        return Optional.of(body)
                .filter(_ -> Arrays.equals(content, checksummed(body)))
                .flatMap(sound -> Json.decode(sound, type))
                .orElseThrow(() -> new IOException(file + " is corrupt"));
    }

    private static byte[] checksummed(byte[] body) {
        return Bytes.concat(body, ("\n\"" + Hashing.sha256().hashBytes(body) + "\"\n").getBytes(US_ASCII));
    }
}
