package lamplighter.node.admin;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdminConnectionTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Exchange> exchanges = new ArrayList<>();

    @BeforeEach
    void connect() {
        var routes = List.of(new Route("GET", "/", Scope.READ, false, exchanges::add));
        channel.pipeline()
                .addLast(new AdminConnection(
                        channel, routes, new Access(true, Map.of()), Limits.DEFAULT, new HashSet<>(), new HashSet<>()))
                .fireChannelActive();
    }

    private void request() {
        channel.pipeline().fireChannelRead(new DefaultFullHttpRequest(HTTP_1_1, GET, "/"));
    }

    /** The thread that answers may lose the CPU just after its write, for longer than the client takes. */
    @Test
    void aRequestThatComesTheInstantTheAnswerHasLeftIsServed() {
        channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {
                context.flush();
                request();
            }
        });
        request();

        exchanges.getFirst().text(200, "ok");

        assertThat(exchanges).hasSize(2);
        assertThat(channel.isOpen()).isTrue();
    }

    @Test
    void aRequestThatComesBeforeTheAnswerClosesTheConnection() {
        request();
        request();

        assertThat(exchanges).hasSize(1);
        assertThat(channel.isOpen()).isFalse();
    }
}
