package lamplighter.box.apps;

import static java.lang.System.Logger.Level.INFO;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import lamplighter.node.HostPort;
import lamplighter.node.Listening;
import lamplighter.protocol.kernel.Names;
import lamplighter.transport.http.ExecMessages;
import lamplighter.transport.http.Upstream;
import lamplighter.transport.net.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * Answers one request of {@code apps exec} in its app's stead, in {@link ExecMessages}. It listens on loopback for that request alone,
 * so the relay carries it as any app's reply: no output leaves after a lapse (rule 7), or ahead of a write to the volume (rule 25).
 * The command is killed when the request ends. All but {@link #follow} and {@link #send} are on the traffic thread.
 */
final class ExecSession {
    private static final System.Logger LOG = System.getLogger("lamplighter.app");

    /** A caller whose input is not being read can be found gone only by writing to it. */
    private static final Duration PING_GAP = Duration.ofSeconds(1);

    private static final Duration FOR_THE_COMMAND = Duration.ofSeconds(30);

    private static final Executor KILLER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("exec-kill").factory());

    private final AdmittedRequest request;
    private final ExecPlace place;
    private final RunFate fate;
    private final EventLoop loop;
    private final String key = UUID.randomUUID().toString();
    private final ExecProcess process = new ExecProcess();
    private Runnable whenOver = () -> {};
    private @Nullable Channel caller;
    private String program = "";
    private boolean awaitsCommand = true;
    private boolean isRunning;
    private boolean takesInput;
    private boolean hasLeft;
    private int piecesUntaken;

    ExecSession(AdmittedRequest request, ExecPlace place, RunFate fate) {
        this.request = request;
        this.place = place;
        this.fate = fate;
        loop = request.exchange().eventLoop();
    }

    /** @param over runs once the request has ended, and no process of the command is left */
    void open(Runnable over) {
        whenOver = over;
        ChannelFuture port = Listening.bind(
                new ServerBootstrap().group(loop),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                connection -> connection
                        .pipeline()
                        .addLast(
                                new HttpServerCodec(),
                                new HttpObjectAggregator(0),
                                new WebSocketFrameAggregator(ExecMessages.LARGEST_MESSAGE),
                                new Messages()));
        request.alsoAtEnd(() -> {
            Sockets.closeNow(port.channel());
            leave();
        });
        port.addListener(_ -> {
            if (!port.isSuccess()) {
                request.refuseForApp(ExecMessages.TOO_MANY, "The box has no socket for it.");
            } else if (!hasLeft) {
                String address = HostPort.of((InetSocketAddress) port.channel().localAddress())
                        .toString();
                request.forwardToSession(Upstream.app("exec", address), key, fate);
            }
        });
    }

    private void leave() {
        hasLeft = true;
        if (caller != null) {
            Sockets.closeNow(caller);
        }
        if (isRunning) {
            kill();
        } else {
            whenOver.run();
        }
    }

    void kill() {
        KILLER.execute(process::kill);
    }

    /** Any program on the machine can connect. */
    private void greet(Channel connection, FullHttpRequest head) {
        byte[] given = head.headers().get(Launcher.KEY_HEADER, "").getBytes(UTF_8);
        if (caller != null || hasLeft || !MessageDigest.isEqual(given, key.getBytes(UTF_8))) {
            Sockets.closeNow(connection);
            return;
        }
        caller = connection;
        var _ = new WebSocketServerHandshaker13("", null, false, ExecMessages.LARGEST_MESSAGE)
                .handshake(connection, head.setMethod(HttpMethod.GET));
        var _ = loop.schedule(() -> start(connection, ""), FOR_THE_COMMAND.toMillis(), MILLISECONDS);
    }

    private void start(Channel connection, String firstMessage) {
        if (!awaitsCommand || hasLeft) {
            return;
        }
        awaitsCommand = false;
        List<String> command = ExecMessages.Start.parse(firstMessage)
                .map(ExecMessages.Start::command)
                .orElse(null);
        if (command == null) {
            finish(
                    connection,
                    ExecMessages.End.failed("the first message must be {\"command\": [PROGRAM, ARGUMENT...]}"));
            return;
        }
        program = command.getFirst();
        if (!request.isAllowed()) {
            finish(connection, ExecMessages.End.failed("it was not started, since the box's lease had lapsed"));
            return;
        }
        log("starts");
        try {
            Thread.ofPlatform().daemon().name("exec").start(() -> follow(connection, command));
            isRunning = true;
            takesInput = true;
            ping(connection);
        } catch (OutOfMemoryError noThread) {
            finish(connection, ExecMessages.End.failed("the box has no room for another thread"));
        }
    }

    private void ping(Channel connection) {
        if (isRunning && !hasLeft) {
            if (connection.isWritable()) {
                var _ = connection.writeAndFlush(new PingWebSocketFrame());
            }
            var _ = loop.schedule(() -> ping(connection), PING_GAP.toMillis(), MILLISECONDS);
        }
    }

    private void follow(Channel connection, List<String> command) {
        ExecMessages.End end;
        try {
            end = ExecMessages.End.exited(process.run(place, command, piece -> send(connection, piece)));
        } catch (IOException | InterruptedException | RuntimeException e) {
            end = ExecMessages.End.failed("the box could not run it: " + e.getMessage());
        }
        ExecMessages.End outcome = end;
        loop.execute(() -> exited(connection, outcome));
    }

    /** A write fails only once the connection is closed, and no end can follow it then. */
    private static void send(Channel connection, byte[] piece) {
        var _ = connection
                .writeAndFlush(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(piece)))
                .awaitUninterruptibly();
    }

    private void exited(Channel connection, ExecMessages.End end) {
        isRunning = false;
        if (hasLeft) {
            log("was ended, with its call");
            whenOver.run();
        } else if (end.equals(ExecMessages.End.exited(0))) {
            finish(connection, end);
        } else { // The status of one that died with its container is not its own.
            fate.meantToClose(isUnharmed ->
                    finish(connection, isUnharmed ? end : ExecMessages.End.failed("the app's container has ended")));
        }
    }

    /** The rest of the input is read and dropped, since a close would reset the connection, and lose output. */
    private void finish(Channel connection, ExecMessages.End end) {
        log(end.error() == null ? "exited with status " + end.exitCode() : "failed: " + end.error());
        takesInput = false;
        connection.config().setAutoRead(true);
        var _ = connection.write(new TextWebSocketFrame(end.text()));
        var _ = connection
                .writeAndFlush(new CloseWebSocketFrame(WebSocketCloseStatus.NORMAL_CLOSURE))
                .addListener(_ -> {
                    var _ = ((DuplexChannel) connection).shutdownOutput();
                });
    }

    /** Its arguments may hold secrets. */
    private void log(String news) {
        LOG.log(
                INFO,
                "exec of %s in app %s (%s) %s"
                        .formatted(
                                Names.quote(program),
                                request.route().app().name(),
                                request.route().app().id().text(),
                                news));
    }

    private void received(Channel connection, WebSocketFrame frame) {
        switch (frame) {
            case TextWebSocketFrame first when awaitsCommand -> start(connection, first.text());
            case BinaryWebSocketFrame _ when awaitsCommand -> start(connection, "");
            case BinaryWebSocketFrame _ -> {
                if (takesInput) {
                    piecesUntaken++;
                    connection.config().setAutoRead(false);
                    process.write(
                            ByteBufUtil.getBytes(frame.content()),
                            () -> loop.execute(() -> {
                                if (--piecesUntaken == 0) {
                                    connection.config().setAutoRead(true);
                                }
                            }));
                }
            }
            case TextWebSocketFrame text
            when text.text().equals(ExecMessages.END_OF_INPUT) -> {
                if (takesInput) {
                    takesInput = false;
                    process.endInput();
                }
            }
            case PingWebSocketFrame _ -> {
                if ((isRunning || awaitsCommand) && connection.isWritable()) {
                    var _ = connection.writeAndFlush(
                            new PongWebSocketFrame(frame.content().retain()));
                }
            }
            case PongWebSocketFrame _ -> {}
            default -> Sockets.closeNow(connection);
        }
    }

    private final class Messages extends SimpleChannelInboundHandler<Object> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            if (message instanceof FullHttpRequest head) {
                greet(context.channel(), head);
            } else if (message instanceof WebSocketFrame frame) {
                received(context.channel(), frame);
            }
        }

        /** At once, since the relay ends the request only when its reply may leave. */
        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (context.channel().equals(caller)) {
                kill();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Sockets.closeNow(context.channel());
        }
    }
}
