package lamplighter.runner.linux;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StopSignalTest {
    @ParameterizedTest
    @CsvSource({"SIGQUIT,3", "int,2", "15,15", "SIGWINCH,28", "SYS,31", "SIGRTMIN,34", "SIGRTMIN+3,37", "RTMAX-1,63"})
    void itIsReadAsDockerReadsIt(String text, int number) {
        assertThat(StopSignal.parse(text)).contains(new StopSignal(number));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "SIG", "0", "-9", "65", "RTMAX+1", "SIGPLEASE", "99999999999"})
    void anythingElseIsNoSignal(String text) {
        assertThat(StopSignal.parse(text)).isEmpty();
    }
}
