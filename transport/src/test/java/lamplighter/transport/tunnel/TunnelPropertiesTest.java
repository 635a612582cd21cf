package lamplighter.transport.tunnel;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

/** Any bytes, in pieces of any size. */
class TunnelPropertiesTest {
    private static void feed(EmbeddedChannel channel, byte[] bytes, int piece) {
        for (int at = 0; at < bytes.length && channel.isOpen(); at += piece) {
            channel.writeInbound(Unpooled.copiedBuffer(bytes, at, Math.min(piece, bytes.length - at)));
        }
    }

    @Property
    void aTicketIsItsSixteenBytesWithNothingBehindThem(
            @ForAll @Size(max = 40) byte[] bytes, @ForAll @IntRange(min = 1, max = 20) int piece) {
        List<UUID> presented = new ArrayList<>();
        var channel = new EmbeddedChannel(Tickets.reader(presented::add));
        feed(channel, bytes, piece);

        if (bytes.length == 16 || (bytes.length > 16 && 16 % piece == 0)) {
            var expected = ByteBuffer.wrap(bytes);
            assertThat(presented).containsExactly(new UUID(expected.getLong(), expected.getLong()));
        } else {
            assertThat(presented).isEmpty();
            assertThat(channel.isOpen()).isEqualTo(bytes.length < 16);
        }
        channel.finishAndReleaseAll();
    }

    @Property
    void aBoxActsOnlyOnWholeKnownFramesFromAnEdge(
            @ForAll @Size(max = 200) byte[] bytes,
            @ForAll @IntRange(min = 1, max = 40) int piece,
            @ForAll boolean trusted) {
        List<Object> acted = new ArrayList<>();
        var channel = new EmbeddedChannel();
        var control = new BoxControl(channel, acted::add, acted::add);
        if (trusted) {
            control.trust(true);
        }
        List<Object> expected = new ArrayList<>();
        var frames = ByteBuffer.wrap(bytes);
        for (int at = 0; at + 17 <= bytes.length; at += 17) {
            bytes[at] &= 3;
            if (trusted && bytes[at] == 1) {
                expected.add(new UUID(frames.getLong(at + 1), frames.getLong(at + 9)));
            } else if (trusted && bytes[at] == 2) {
                expected.add(frames.getLong(at + 1));
            }
        }
        feed(channel, bytes, piece);

        assertThat(acted).isEqualTo(expected);
        assertThat(channel.isOpen()).isEqualTo(trusted || bytes.length < 17);
        channel.finishAndReleaseAll();
    }

    @Example
    void aBoxHangsUpOnceItsPingsGoUnanswered() {
        var channel = new EmbeddedChannel();
        channel.freezeTime();
        new BoxControl(channel, _ -> {}, _ -> {}).trust(true);
        for (int second = 1; second <= 23; second++) {
            assertThat(channel.isOpen()).isTrue();
            if (second <= 20) {
                channel.writeInbound(ControlFrames.pong(1));
            }
            channel.advanceTimeBy(1, SECONDS);
            channel.runPendingTasks();
        }
        assertThat(channel.isOpen()).isFalse();
    }
}
