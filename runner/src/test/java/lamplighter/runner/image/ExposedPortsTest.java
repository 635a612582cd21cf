package lamplighter.runner.image;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExposedPortsTest {
    @ParameterizedTest
    @CsvSource({
        "3000/tcp, 3000",
        "3000 3000/tcp 53/udp, 3000",
        "22/tcp 3000/tcp, 3000",
        "80/tcp 443/tcp 2019/tcp, 80",
        "80/tcp 8080/tcp, 8080"
    })
    void thePortForVisitorsIsFound(String exposed, int port) {
        assertThat(ExposedPorts.forVisitors(List.of(exposed.split(" ", -1)))).hasValue(port);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "22/tcp", "443/tcp 2019/tcp", "3306/tcp 8000/tcp", "80/udp", "0", "65536/tcp"})
    void noneIsGuessed(String exposed) {
        assertThat(ExposedPorts.forVisitors(List.of(exposed.split(" ", -1)))).isEmpty();
    }
}
