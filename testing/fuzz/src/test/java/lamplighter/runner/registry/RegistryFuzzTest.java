package lamplighter.runner.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import lamplighter.fuzz.Fuzz;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever a customer's registry answers is read, or refused with a reason. */
class RegistryFuzzTest {
    private static final int TRIES = 3000;

    @Test
    void heads() {
        var samples = Fuzz.texts(
                "HTTP/1.1 307 \r\nRetry-After: 2\r\n\r\n\ncurl ended with 47 307 https://cdn.example:443/a?b=c\nredirected",
                """
                HTTP/2 429 \r
                date: Mon, 01 Jan 2001 10:00:00 GMT\r
                retry-after: Mon, 01 Jan 2001 11:00:00 GMT\r

                curl ended with 0 429 http://127.0.0.1:80/
                """);

        Fuzz.parser(TRIES, samples, bytes -> {
            try {
                Reply reply = Reply.parse(new String(bytes, UTF_8));
                var _ = reply.retryAfter();
                assertThat(Address.of(reply.redirect()).server()).doesNotContain("@", "/", " ");
            } catch (IOException refusal) {
                assertThat(refusal.getMessage()).isNotBlank();
            }
        });
    }

    @Test
    void theWordsOfARefusalStayShortAndOnOneLine(@TempDir Path dir) {
        var reply = new Reply(403, Map.of(), 0, "", "", null);

        Fuzz.parser(TRIES, Fuzz.texts("{\"errors\":[{\"code\":\"DENIED\",\"message\":\"a\\nb\"}]}"), bytes -> {
            var refusal = new Refusal("it", reply, Files.write(dir.resolve("body"), bytes));
            assertThat(refusal.getMessage()).hasSizeLessThan(300).doesNotContain("\n");
        });
    }
}
