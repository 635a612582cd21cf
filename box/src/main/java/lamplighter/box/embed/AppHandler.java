package lamplighter.box.embed;

import static java.lang.System.Logger.Level.WARNING;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import lamplighter.box.apps.Launcher;

/** Gives an app the requests that bear the box's key. A reply ends when the app ends it, on whichever thread. */
record AppHandler(EmbeddedApp app, Ownership ownership, String key) implements HttpHandler {
    private static final System.Logger LOG = System.getLogger(AppHandler.class.getName());
    private static final Duration LEASE_POLL = Duration.ofMillis(10);

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        List<String> given = exchange.getRequestHeaders().getOrDefault(Launcher.KEY_HEADER, List.of(""));
        if (!MessageDigest.isEqual(key.getBytes(UTF_8), given.getFirst().getBytes(UTF_8))) {
            exchange.sendResponseHeaders(403, -1);
            exchange.close();
            return;
        }
        awaitLease();
        var body = new CountedBody(exchange.getResponseBody());
        exchange.setStreams(null, body);
        try {
            app.handle(exchange);
        } catch (RuntimeException | Error e) {
            // The JDK's server closes the connection without a word for an exception, and leaves it open for an error.
            LOG.log(WARNING, "app " + ownership.app() + " failed on a request", ownership.withoutSecrets(e));
            throw new IOException("the app failed");
        }
        if (exchange.getResponseCode() > 0
                && Long.toString(body.written.get())
                        .equals(exchange.getResponseHeaders().getFirst("Content-Length"))) {
            exchange.close();
        }
    }

    /** A request may wait long for its thread, and the gate's word is old by then. The end of the run interrupts this. */
    private void awaitLease() throws InterruptedIOException {
        try {
            while (!ownership.isHeld()) {
                Thread.sleep(LEASE_POLL);
            }
        } catch (InterruptedException _) {
            throw new InterruptedIOException("the box no longer owns the app");
        }
    }

    private static final class CountedBody extends FilterOutputStream {
        final AtomicLong written = new AtomicLong();

        CountedBody(OutputStream body) {
            super(body);
        }

        @Override
        public void write(int value) throws IOException {
            out.write(value);
            written.incrementAndGet();
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
            written.addAndGet(length);
        }

        /** The inherited one flushes first, which the JDK's stream refuses once it is closed. */
        @Override
        public void close() throws IOException {
            out.close();
        }
    }
}
