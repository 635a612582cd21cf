package lamplighter.transport.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A transfer pays for the work that its chunks make, and not only for the bytes in them. */
class SmallChunksTest {
    private final EmbeddedChannel channel = new EmbeddedChannel(new RequestDecoder(Limits.BOX));

    @AfterEach
    void release() {
        channel.finishAndReleaseAll();
    }

    private List<HttpContent> read(String chunks) {
        String request = "POST / HTTP/1.1\nHost: a\nTransfer-Encoding: chunked\n\n" + chunks;
        channel.writeInbound(Unpooled.copiedBuffer(request.replace("\n", "\r\n"), US_ASCII));
        return channel.inboundMessages().stream()
                .skip(1)
                .map(HttpContent.class::cast)
                .toList();
    }

    @Test
    void oneReadOfOneByteChunksUsesUpTheAppsTurn() {
        var pace = new Pace(new BandwidthScheduler(_ -> {}), () -> {});

        read("1\nx\n".repeat(5000)).forEach(piece -> pace.moved("app", BandwidthScheduler.costOf(piece)));

        assertThat(pace.awaitsTurn()).isTrue();
    }

    @Test
    void extensionsCount() {
        List<HttpContent> pieces = read(("1;" + "e".repeat(8000) + "\nx\n").repeat(4));

        assertThat(pieces.stream().mapToInt(BandwidthScheduler::costOf).sum()).isGreaterThan(32_000);
    }

    @Test
    void anEventThatComesAloneCostsItsBytes() {
        assertThat(read("5\nhello\n")).map(BandwidthScheduler::costOf).containsExactly(5);
    }

    @Test
    void whatCameBeforeAMalformedChunkIsKeptApartFromTheFailure() {
        List<HttpContent> pieces = read("1\na\n1\nb\nz\n");

        assertThat(pieces).hasSize(2);
        assertThat(pieces.getFirst().content().toString(US_ASCII)).isEqualTo("ab");
        assertThat(pieces.getLast()).isInstanceOf(LastHttpContent.class);
        assertThat(pieces.getLast().decoderResult().isFailure()).isTrue();
    }
}
