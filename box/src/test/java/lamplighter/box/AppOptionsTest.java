package lamplighter.box;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class AppOptionsTest {
    @ParameterizedTest
    @CsvSource({"--app-runtime=runc, 10", "--app-runtime=runc --stop-timeout=4s, 4", "--app-command=app, 3"})
    void aContainerHasAsLongToStopAsUnderDocker(String flags, int seconds) {
        AppOptions options = CommandLine.populateCommand(new AppOptions(), flags.split(" ", -1));

        assertThat(options.timeouts().stop()).hasSeconds(seconds);
    }
}
