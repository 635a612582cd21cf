package lamplighter.e2e.containers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.protocol.kernel.Json;

/** Runs a script through the API, by what its document says. */
final class ExecCaller implements WebSocket.Listener, AutoCloseable {
    static final String CUT = "cut off";

    private static final HttpClient HTTP = HttpClient.newHttpClient();

    private final Queue<CharSequence> output = new ConcurrentLinkedQueue<>();
    private final StringBuilder text = new StringBuilder();
    private final CompletableFuture<String> end = new CompletableFuture<>();
    private final CompletableFuture<WebSocket> socket;
    private boolean isWithinMessage;
    private volatile long pingedAt = System.nanoTime();

    ExecCaller(Daemon edge, String authorization, String app, String script) {
        String start = new String(Json.encode(Map.of("command", List.of("sh", "-c", script))), UTF_8);
        socket = HTTP.newWebSocketBuilder()
                .header("Authorization", authorization)
                .buildAsync(URI.create("ws://%s/v1/apps/%s/exec".formatted(edge.admin(), app)), this)
                .thenCompose(opened -> opened.sendText(start, true));
    }

    /** The status and the body, or nothing if the call was taken. */
    String refusal() {
        try {
            socket.join();
            return "";
        } catch (CompletionException e) {
            var answer = ((WebSocketHandshakeException) e.getCause()).getResponse();
            return answer.statusCode() + " " + answer.body();
        }
    }

    CompletableFuture<WebSocket> send(byte[] input) {
        return socket.join().sendBinary(ByteBuffer.wrap(input), true);
    }

    void sendLine() {
        send(new byte[] {'\n'}).join();
    }

    String output() {
        return String.join("", output);
    }

    ExecCaller awaitOutput(String part) {
        socket.join();
        await().atMost(Cluster.PATIENCE).until(this::output, all -> all.contains(part));
        return this;
    }

    /** The box's last message, or {@link #CUT}. */
    String awaitEnd() {
        WebSocket opened = socket.join();
        await().atMost(Cluster.PATIENCE).until(() -> {
            // The JDK's client misses an end that comes just after a ping, and only a write shows it then.
            if (System.nanoTime() - pingedAt > SECONDS.toNanos(5)) {
                var _ = opened.sendPing(ByteBuffer.allocate(0)).whenComplete((_, failure) -> {
                    if (failure != null && Throwables.getRootCause(failure) instanceof IOException) {
                        end.complete(CUT);
                    }
                });
                pingedAt = System.nanoTime();
            }
            return end.isDone();
        });
        return end.join();
    }

    @Override
    public CompletionStage<?> onPing(WebSocket from, ByteBuffer message) {
        pingedAt = System.nanoTime();
        from.request(1);
        return null;
    }

    boolean hasEnded() {
        return end.isDone();
    }

    @Override
    public CompletionStage<?> onBinary(WebSocket from, ByteBuffer data, boolean isLast) {
        if (!isWithinMessage && data.hasRemaining()) {
            data.get();
            isWithinMessage = true;
        }
        isWithinMessage &= !isLast;
        output.add(UTF_8.decode(data));
        from.request(1);
        return null;
    }

    @Override
    public CompletionStage<?> onText(WebSocket from, CharSequence part, boolean isLast) {
        text.append(part);
        if (isLast) {
            end.complete(text.toString());
        }
        from.request(1);
        return null;
    }

    @Override
    public CompletionStage<?> onClose(WebSocket from, int status, String reason) {
        end.complete(CUT);
        return null;
    }

    @Override
    public void onError(WebSocket from, Throwable error) {
        end.complete(CUT);
    }

    @Override
    public void close() {
        var _ = socket.thenAccept(WebSocket::abort);
    }
}
