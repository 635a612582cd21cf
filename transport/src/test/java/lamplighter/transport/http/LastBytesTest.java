package lamplighter.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LastBytesTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private int readsInTurn = 1;
    private final LastBytes lastBytes =
            new LastBytes(channel, () -> channel.inboundMessages().size() >= readsInTurn);

    @BeforeEach
    void appWritesAndCloses() {
        channel.pipeline().addFirst(lastBytes);
        channel.writeInbound("a", "b", "c");
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }

    private void takeTurn() {
        readsInTurn++;
        lastBytes.resume();
        channel.runPendingTasks();
    }

    @Test
    void eachReadAwaitsItsTurnAndTheCloseComesLast() {
        assertThat(channel.inboundMessages()).containsExactly("a");
        takeTurn();
        assertThat(channel.inboundMessages()).containsExactly("a", "b");
        assertThat(channel.isOpen()).isTrue();
        takeTurn();
        assertThat(channel.inboundMessages()).containsExactly("a", "b", "c");
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void anotherCloseLosesNothing() {
        var _ = channel.close();

        assertThat(channel.inboundMessages()).containsExactly("a", "b", "c");
    }
}
