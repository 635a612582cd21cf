package lamplighter.transport.http;

import static io.netty.handler.codec.http.HttpHeaderNames.EXPECT;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpHeaderNames.USER_AGENT;

import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A request of the box's own, with an expectation that nobody can meet. Node's server answers it with 417 by itself, unseen by
 * the app, once it has read all of the request before and the app has ended that reply. So if the very next bytes on a connection
 * are that answer, both ends agree where the last exchange ended. On anything else the connection is closed.
 */
final class Probe {
    private final Outbound connection;
    private final Consumer<Boolean> verdict;
    private final Future<?> deadline;
    private boolean keeps;
    private boolean over;

    /** @param verdict told whether the connection may carry another request. If not, it has been closed. */
    Probe(Outbound connection, Duration timeout, Consumer<Boolean> verdict) {
        this.connection = connection;
        this.verdict = verdict;
        deadline = connection.channel.eventLoop().schedule(this::fail, timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    void send(String host) {
        var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.OPTIONS, "*");
        request.headers().set(HOST, host).set(USER_AGENT, "lamplighter").set(EXPECT, "nothing");
        connection.lendTo(this);
        connection.write(request);
        connection.flush();
    }

    void received(Object piece) {
        boolean sound = piece instanceof HttpObject http && http.decoderResult().isSuccess();
        if (sound && piece instanceof HttpResponse head) {
            keeps = connection.upstream().requireServer().answeredProbe(head) && AppServer.promisesToKeep(head);
        }
        ReferenceCountUtil.release(piece);
        if (!sound || !keeps) {
            end(false);
        } else if (piece instanceof LastHttpContent) {
            end(connection.isClean());
        }
    }

    void fail() {
        end(false);
    }

    private void end(boolean agreed) {
        if (!over) {
            over = true;
            deadline.cancel(false);
            if (!agreed) {
                connection.retire();
            }
            verdict.accept(agreed);
        }
    }
}
