package lamplighter.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** People paste the manual's commands as they stand. */
class DocumentedCommandsTest {
    static Stream<Path> pages() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("../docs"))) {
            return files.filter(file -> file.toString().endsWith(".md")).toList().stream();
        }
    }

    @ParameterizedTest
    @MethodSource("pages")
    void noTokenIsAmongAProgramsArguments(Path page) throws IOException {
        assertThat(Files.readAllLines(page)).noneMatch(line -> line.matches(".*curl .*Bearer.*"));
    }
}
