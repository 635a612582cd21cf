package lamplighter.runner.registry;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import lamplighter.protocol.kernel.Json;

/** A request that failed, in the registry's own words where it gave some. */
final class Refusal extends IOException {
    private static final long serialVersionUID = 1;
    static final int MOST_JSON_BYTES = 128 << 10;
    private static final int MOST_CHARS = 200;

    final transient Reply reply;

    Refusal(String who, Reply reply, Path body) throws IOException {
        super(who + " " + Ascii.truncate(wordsOf(reply, body).replaceAll("\\p{Cntrl}", " "), MOST_CHARS, "..."));
        this.reply = reply;
    }

    private static String wordsOf(Reply reply, Path body) throws IOException {
        if (reply.status() < 300) {
            return (reply.status() == 0 ? "cannot be reached: " : "broke off: ") + reply.complaint();
        }
        JsonNode error = smallJson(body).path("errors").path(0);
        String code = error.path("code").asText().toLowerCase(Locale.ROOT).replace('_', ' ');
        String message = error.path("message").asText();
        return "answered " + reply.status() + (code.isEmpty() ? "" : ": " + code)
                + (message.isEmpty() || message.equalsIgnoreCase(code) ? "" : ": " + message);
    }

    /** Missing if the file is anything else. */
    static JsonNode smallJson(Path file) throws IOException {
        long size = file.toFile().length();
        return size == 0 || size > MOST_JSON_BYTES
                ? MissingNode.getInstance()
                : Json.decode(Files.readAllBytes(file), JsonNode.class).orElse(MissingNode.getInstance());
    }
}
