package lamplighter.protocol.state.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.RosterUpdate;
import lamplighter.protocol.state.roster.Signed;
import org.junit.jupiter.api.Test;

class WireTest {
    @Test
    void anEdgeSendsTheSameBytesToEveryBoxAndEncodesAStepOnce() {
        var read = new AtomicInteger();
        var time = new StoreTime(1);
        var gone = new Departure(1, "box", "incarnation", 1, time, "a \"cause\" in ü and \uD83D\uDD6F");
        List<Departure> left = Lists.transform(Collections.nCopies(2_000, gone), one -> {
            read.incrementAndGet();
            return one;
        });
        var step = new RosterHead.Step(time, Change.ofMembers(left, List.of(), new TreeMap<>()));
        var receipt = new Signed(2, "{\"text\":\"ü\"}", "signature");
        var update = new RosterUpdate(receipt, List.of(step, step), null);
        List<ToBox> messages = List.of(
                new ToBox.RosterAnswer(1, update), new ToBox.RosterAnswer(2, update), new ToBox.Sealed(receipt));

        List<byte[]> sent = messages.stream().map(Wire.encoderOfAnEdge()).toList();

        assertThat(read).hasValue(left.size());
        assertThat(sent)
                .containsExactlyElementsOf(messages.stream().map(Wire::encode).toList());
    }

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
