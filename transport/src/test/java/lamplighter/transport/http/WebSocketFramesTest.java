package lamplighter.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebSocketFramesTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsTheEndOfEachFrameHoweverItIsCutUp(boolean masked) {
        var random = new Random(1);
        var encoder = new EmbeddedChannel(new WebSocket13FrameEncoder(masked));
        var frames = new WebSocketFrames();
        for (int length : new int[] {0, 1, 125, 126, 256, 65_535, 65_536, 0, 200_000}) {
            byte[] payload = new byte[length];
            random.nextBytes(payload);
            encoder.writeOutbound(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(payload)));
            for (ByteBuf part = encoder.readOutbound(); part != null; part = encoder.readOutbound()) {
                while (part.isReadable()) {
                    frames.follow(part.readSlice(Math.min(part.readableBytes(), 1 + random.nextInt(5))), false);
                    assertThat(frames.canClose())
                            .isEqualTo(!part.isReadable()
                                    && encoder.outboundMessages().isEmpty());
                }
                part.release();
            }
        }
    }
}
