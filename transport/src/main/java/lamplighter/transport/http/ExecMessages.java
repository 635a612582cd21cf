package lamplighter.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Optional;
import lamplighter.protocol.kernel.Json;
import org.jspecify.annotations.Nullable;

/**
 * The WebSocket of {@code apps exec}, from its caller to the box. The caller's first message is the {@link Start}, and its binary ones
 * are the command's input. The box's begin with the number of their stream, and its one text message is the {@link End}. Without
 * that, the outcome is unknown.
 */
public final class ExecMessages {
    public static final byte STDOUT = 1;
    public static final byte STDERR = 2;

    /** The caller's other text message. */
    public static final String END_OF_INPUT = "end";

    public static final int LARGEST_MESSAGE = 1 << 20;

    // A box's reasons for a refusal.
    public static final String NO_CONTAINER = "no-container";
    public static final String OLD_BOX = "old-box";
    public static final String TOO_MANY = "too-many-commands";

    /** It is no part of the request, since clients and proxies repeat a GET that has had no answer, and log its query. */
    public record Start(List<String> command) {
        public Start {
            if (command.isEmpty()
                    || command.getFirst().isEmpty()
                    || command.stream().anyMatch(word -> word.contains("\0"))) {
                throw new IllegalArgumentException("a command needs a program, and may have no NUL");
            }
        }

        public static Optional<Start> parse(String text) {
            return Json.decode(text.getBytes(UTF_8), Start.class);
        }

        public String text() {
            return new String(Json.encode(this), UTF_8);
        }
    }

    /** It has one of the two. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record End(
            @JsonProperty("exit_code") @Nullable Integer exitCode,
            @Nullable String error) {
        public static End exited(int status) {
            return new End(status, null);
        }

        public static End failed(String why) {
            return new End(null, why);
        }

        public static Optional<End> parse(String text) {
            return Json.decode(text.getBytes(UTF_8), End.class);
        }

        public String text() {
            return new String(Json.encode(this), UTF_8);
        }
    }

    private ExecMessages() {}
}
