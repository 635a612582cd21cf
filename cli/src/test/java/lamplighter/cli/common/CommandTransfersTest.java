package lamplighter.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CommandTransfersTest {
    @Test
    void aCallWaitsForItsTurnAndIsSentOnceForAllItsCopies() {
        var transfers = new Transfers<String>(1);
        var sent = new ArrayList<Consumer<String>>();
        var heard = new ArrayList<String>();
        List.of("a", "b", "b").forEach(key -> transfers.call(key, sent::add, result -> heard.add(key + result)));
        assertThat(sent).hasSize(1);

        sent.getFirst().accept("1");
        sent.getLast().accept("2");

        assertThat(sent).hasSize(2);
        assertThat(heard).containsExactly("a1", "b2", "b2");
    }
}
