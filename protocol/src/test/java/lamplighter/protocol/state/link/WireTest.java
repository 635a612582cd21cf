package lamplighter.protocol.state.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WireTest {
    @Test
    void theWordOfABoxThatHoldsEverySlotFitsOneMessage() {
        long most = Long.MAX_VALUE;
        long span = Duration.ofDays(36_500).toMillis();
        var held =
                Collections.nCopies(Wire.MOST_SLOTS, new ToEdge.Held(Wire.MOST_SLOTS, most, most, most, false, most));

        assertThat(Wire.encode(new ToEdge.Word(most, span, most, held, List.of(), span, false, most, 256)).length)
                .isLessThan(Wire.MAX_MESSAGE_BYTES);
    }
}
