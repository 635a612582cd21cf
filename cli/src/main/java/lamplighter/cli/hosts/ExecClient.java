package lamplighter.cli.hosts;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import lamplighter.transport.http.ExecMessages;
import org.jspecify.annotations.Nullable;

/** The caller's end of {@link ExecMessages}. It asks for the next piece only once the last is written. */
final class ExecClient implements WebSocket.Listener {
    /** The box pings every second, but its pings wait as its output does, through a lapse or a slow save. */
    private static final int SILENT_SECONDS = 60;

    private static final int PROBE_SECONDS = 3;
    private static final int PIECE_BYTES = 64 << 10;
    private static final String CUT =
            "the call was cut off: the app was stopped or moved, or its box or the edge was lost";

    private sealed interface News {}

    private record Output(int stream, byte[] bytes) implements News {}

    private record Ended(ExecMessages.End end) implements News {}

    private record Alive() implements News {}

    private final BlockingQueue<News> news = new LinkedBlockingQueue<>();
    private final StringBuilder text = new StringBuilder();

    /** Of the message that is arriving, or 0 between two. */
    private int stream;

    /** Carries the streams until the command has ended, or can no longer be followed. */
    ExecMessages.End follow(
            WebSocket socket, ExecMessages.Start start, InputStream in, OutputStream out, OutputStream err)
            throws InterruptedException {
        Thread.ofPlatform().daemon().name("input").start(() -> feed(start, in, socket));
        try {
            while (true) {
                switch (next(socket)) {
                    case null -> {
                        return ExecMessages.End.failed("its box has been silent for " + SILENT_SECONDS + " s");
                    }
                    case Ended(ExecMessages.End end) -> {
                        return end;
                    }
                    case Output output -> (output.stream() == ExecMessages.STDERR ? err : out).write(output.bytes());
                    case Alive _ -> {}
                }
                socket.request(1);
            }
        } catch (IOException e) {
            return ExecMessages.End.failed("its output could not be written: " + e.getMessage());
        } finally {
            socket.abort();
        }
    }

    /** Null after a long silence. The JDK's client misses an end that comes while no piece is asked for, and only a write shows it then. */
    private @Nullable News next(WebSocket socket) throws InterruptedException {
        for (int waited = 0; waited < SILENT_SECONDS; waited += PROBE_SECONDS) {
            News next = news.poll(PROBE_SECONDS, SECONDS);
            if (next != null) {
                return next;
            }
            var _ = socket.sendPing(ByteBuffer.allocate(0)).whenComplete((_, failure) -> {
                if (failure != null && Throwables.getRootCause(failure) instanceof IOException) {
                    fail(CUT);
                }
            });
        }
        return null;
    }

    /** An input that fails must not look as if it had ended. */
    private void feed(ExecMessages.Start start, InputStream in, WebSocket socket) {
        byte[] piece = new byte[PIECE_BYTES];
        try {
            socket.sendText(start.text(), true).join();
            for (int count; (count = in.read(piece)) >= 0; ) {
                socket.sendBinary(ByteBuffer.wrap(piece, 0, count), true).join();
            }
            socket.sendText(ExecMessages.END_OF_INPUT, true).join();
        } catch (IOException e) {
            fail("its input could not be read: " + e.getMessage());
        } catch (CompletionException _) {
            // The other direction says why.
        }
    }

    private void fail(String why) {
        news.add(new Ended(ExecMessages.End.failed(why)));
    }

    @Override
    public @Nullable CompletionStage<?> onBinary(WebSocket socket, ByteBuffer data, boolean isLast) {
        if (stream == 0 && data.hasRemaining()) {
            stream = data.get();
        }
        byte[] bytes = new byte[data.remaining()];
        data.get(bytes);
        var output = new Output(stream, bytes);
        stream = isLast ? 0 : stream;
        news.add(output);
        return null;
    }

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean isLast) {
        text.append(part);
        news.add(
                isLast
                        ? new Ended(ExecMessages.End.parse(text.toString())
                                .orElse(ExecMessages.End.failed("its end was malformed")))
                        : new Alive());
        return null;
    }

    @Override
    public @Nullable CompletionStage<?> onPing(WebSocket socket, ByteBuffer message) {
        news.add(new Alive());
        return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
        fail(CUT);
        return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable error) {
        fail(CUT);
    }
}
