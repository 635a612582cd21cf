package lamplighter.box.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestPlacesTest {
    @ParameterizedTest
    @CsvSource({"2048, 512", "10000, 3976", "20000, 4096"})
    void requestsThatWaitLeaveConnectionsForOtherApps(int connections, int waiting) {
        var places = new RequestPlaces(2048, connections);

        assertThat(Stream.generate(() -> places.take("shop", true))
                        .takeWhile(Objects::nonNull)
                        .count())
                .isEqualTo(waiting);
    }
}
