package lamplighter.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Instant;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LogFormatTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    @Example
    void textIsOneLine() {
        assertThat(LogFormat.TEXT.line(Instant.EPOCH, Level.WARNING, "b1", "lapsed", "no\nreply"))
                .isEqualTo("1970-01-01T00:00:00.000Z WARN  b1 lapsed: no reply");
    }

    @Property
    void jsonIsOneLineThatKeepsTheMessage(@ForAll String message) throws IOException {
        String line = LogFormat.JSON.line(Instant.EPOCH, Level.INFO, "b1", "joined", message + "\n\"");
        assertThat(line).doesNotContain("\n");
        assertThat(JSON.readTree(line).get("message").asText()).isEqualTo(message + "\n\"");
        assertThat(JSON.readTree(line).get("node").asText()).isEqualTo("b1");
    }
}
