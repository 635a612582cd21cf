package lamplighter.e2e;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lamplighter.protocol.kernel.Json;

/** Reads usage records and access logs, as a collector would. */
public final class UsageFiles {
    private UsageFiles() {}

    /** The last line of a file may still be on its way. */
    public static List<JsonNode> linesIn(Path... folders) throws IOException {
        var lines = new ArrayList<JsonNode>();
        for (Path folder : folders) {
            for (File file : requireNonNullElse(folder.toFile().listFiles(), new File[0])) {
                String text = Files.readString(file.toPath(), US_ASCII);
                text.substring(0, text.lastIndexOf('\n') + 1)
                        .lines()
                        .map(line -> Json.decode(line.getBytes(US_ASCII), JsonNode.class)
                                .orElseThrow(() -> new AssertionError("not JSON: " + line)))
                        .forEach(lines::add);
            }
        }
        return lines;
    }

    public static double sum(List<JsonNode> lines, String field) {
        return lines.stream().mapToDouble(line -> line.path(field).asDouble()).sum();
    }
}
