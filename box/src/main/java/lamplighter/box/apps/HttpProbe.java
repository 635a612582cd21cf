package lamplighter.box.apps;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.transport.http.Upstream;
import lamplighter.transport.net.Sockets;
import org.jspecify.annotations.Nullable;

/** A request of the box's own to a run, on a connection of its own. */
final class HttpProbe extends ChannelInboundHandlerAdapter implements Timer {
    private static final Pattern FINAL_STATUS = Pattern.compile("(?:^|\r\n\r\n)HTTP/1\\.[01] ([2-9][0-9]{2})");
    private static final int MOST_CHARS = 16 << 10;

    private final Pattern awaited;
    private final Consumer<Optional<String>> answered;
    private final Runnable cancelDial;
    private final StringBuilder received = new StringBuilder();
    private @Nullable Channel channel;
    private boolean over;

    /**
     * Sends a GET, and gives its status, or 0 if the connection fails.
     *
     * @param like a request whose hostname it is to bear, and whose lease it checks
     */
    static HttpProbe status(
            EventLoop loop,
            Upstream app,
            @Nullable String key,
            String path,
            @Nullable AdmittedRequest like,
            IntConsumer answered) {
        String headers = "Connection: close\r\n" + (key == null ? "" : Launcher.KEY_HEADER + ": " + key + "\r\n");
        return new HttpProbe(
                loop,
                app,
                "GET " + path,
                headers,
                like,
                FINAL_STATUS,
                status -> answered.accept(status.map(Integer::parseInt).orElse(0)));
    }

    /** @param answered gets the first group of {@code awaited}, or nothing if the connection ends first */
    HttpProbe(
            EventLoop loop,
            Upstream app,
            String request,
            String headers,
            @Nullable AdmittedRequest like,
            Pattern awaited,
            Consumer<Optional<String>> answered) {
        this.awaited = awaited;
        this.answered = answer -> loop.execute(() -> {
            if (!over) {
                cancel();
                answered.accept(answer);
            }
        });
        String head = "%s HTTP/1.1\r\nHost: %s\r\nUser-Agent: lamplighter\r\n%s\r\n"
                .formatted(request, like == null ? "localhost" : like.host(), headers);
        var dial = Sockets.dial(loop, app.address());
        cancelDial = () -> dial.cancel(false);
        dial.addListener(_ -> {
            if (dial.isSuccess()) {
                Channel connected = dial.getNow();
                channel = connected;
                connected.closeFuture().addListener(_ -> this.answered.accept(Optional.empty()));
                app.check()
                        .run(
                                (InetSocketAddress) connected.localAddress(),
                                isTheApp -> send(connected, head, isTheApp && (like == null || like.isAllowed())));
            } else if (!(dial.cause() instanceof ConnectTimeoutException)) { // A full queue is silence.
                this.answered.accept(Optional.empty());
            }
        });
    }

    private void send(Channel connected, String head, boolean allowed) {
        if (allowed && connected.isOpen()) {
            var _ = connected.pipeline().addLast(this).writeAndFlush(Unpooled.copiedBuffer(head, ISO_8859_1));
        } else {
            Sockets.closeNow(connected);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        received.append(((ByteBuf) bytes).toString(ISO_8859_1));
        ReferenceCountUtil.release(bytes);
        Matcher answer = awaited.matcher(received);
        if (answer.find()) {
            answered.accept(Optional.of(answer.group(1)));
        } else if (received.length() > MOST_CHARS) {
            Sockets.closeNow(context.channel());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Sockets.closeNow(context.channel());
    }

    /** Ends it as unanswered, unless it is over. */
    void giveUp() {
        answered.accept(Optional.empty());
    }

    @Override
    public void cancel() {
        over = true;
        cancelDial.run();
        if (channel != null) {
            Sockets.closeNow(channel);
        }
    }
}
