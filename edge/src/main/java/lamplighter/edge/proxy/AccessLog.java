package lamplighter.edge.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.google.common.base.CharMatcher;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Locale;
import java.util.function.Function;
import lamplighter.node.JsonLines;
import lamplighter.node.LineFile;
import lamplighter.node.Meters;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.transport.http.Exchange;
import lamplighter.transport.http.Tally;
import org.jspecify.annotations.Nullable;

/** {@code --access-log}: a JSON line for each request, as it ends. A line that the disk has no time or room for is dropped, and counted. */
public final class AccessLog {
    /** For each of the proxy's threads: about 25,000 lines. */
    private static final int MOST_BYTES_WAITING = 8 << 20;

    private final JsonLines lines;
    private final String edge;
    private final InstantSource clock;
    private final Function<String, @Nullable AppRef> apps;
    private final Counter dropped;

    /** A field that has no value is left out. */
    private enum Field {
        TIME,
        EDGE,
        CLIENT,
        STATUS,
        REFUSED,
        COMPLETE,
        BYTES_IN,
        BYTES_OUT,
        DURATION_US,
        APP,
        APP_ID,
        BOX,
        METHOD,
        HOST,
        PATH,
        REFERER,
        USER_AGENT;

        @SuppressWarnings("ImmutableEnumChecker") // It only caches its bytes.
        private final SerializedString key = new SerializedString(name().toLowerCase(Locale.ROOT));

        void write(JsonGenerator json, long value) throws IOException {
            json.writeFieldName(key);
            json.writeNumber(value);
        }

        void write(JsonGenerator json, boolean value) throws IOException {
            json.writeFieldName(key);
            json.writeBoolean(value);
        }

        void write(JsonGenerator json, @Nullable String value) throws IOException {
            if (value != null) {
                json.writeFieldName(key);
                json.writeString(value);
            }
        }

        /** @param bytes what a visitor sent, with a character for each byte */
        void writeSent(JsonGenerator json, @Nullable String bytes) throws IOException {
            if (bytes != null) {
                write(
                        json,
                        CharMatcher.ascii().matchesAllOf(bytes)
                                ? bytes
                                : new String(bytes.getBytes(ISO_8859_1), UTF_8));
            }
        }
    }

    /**
     * @param apps gives a hostname's app, on any thread
     * @throws IllegalArgumentException if the file cannot be written
     */
    public AccessLog(
            Path file,
            String edge,
            InstantSource clock,
            Function<String, @Nullable AppRef> apps,
            PrometheusRegistry metrics) {
        check(file);
        this.edge = edge;
        this.clock = clock;
        this.apps = apps;
        lines = new JsonLines("access log", MOST_BYTES_WAITING, new LineFile(() -> file, false));
        dropped = new Meters(metrics, "lamplighter_edge_")
                .counter("access_log_dropped", "Lines of the access log that could not be written in time.");
    }

    private static void check(Path file) {
        try {
            // Opening a named pipe would wait for its reader.
            if (!Files.isWritable(file) || Files.isDirectory(file)) {
                LineFile.open(file).close();
            }
        } catch (IOException e) {
            throw new IllegalArgumentException("--access-log: cannot write to " + file, e);
        }
    }

    /** For a process that is ending. */
    public void flush() {
        lines.flush();
    }

    /**
     * @param hostname null if the request names none
     * @param sent where it was last sent, if anywhere
     */
    void add(Exchange exchange, @Nullable String hostname, Decision.@Nullable Forward sent) {
        AppRef app = sent != null ? sent.route().app() : hostname == null ? null : apps.apply(hostname);
        add(json -> {
            writeAnswer(json, exchange.tally());
            Field.DURATION_US.write(json, (System.nanoTime() - exchange.receivedAt()) / 1000);
            if (app != null) {
                Field.APP.write(json, app.name());
                Field.APP_ID.write(json, app.id().text());
            }
            Field.BOX.write(json, sent == null ? null : sent.owner().box());
            writeRequest(json, exchange, hostname);
        });
    }

    void addRejected(InetSocketAddress peer, Tally answer) {
        add(json -> {
            writeAnswer(json, answer);
            Field.CLIENT.write(json, NetUtil.toAddressString(peer.getAddress()));
        });
    }

    private void add(JsonLines.Line line) {
        if (!lines.offer(line)) {
            dropped.inc();
        }
    }

    private void writeAnswer(JsonGenerator json, Tally tally) throws IOException {
        Field.TIME.write(json, JsonLines.time(clock.millis()));
        Field.EDGE.write(json, edge);
        Field.STATUS.write(json, tally.status());
        Field.REFUSED.write(json, tally.refusal());
        Field.COMPLETE.write(json, tally.isComplete());
        Field.BYTES_IN.write(json, tally.bytesIn());
        Field.BYTES_OUT.write(json, tally.bytesOut());
    }

    private static void writeRequest(JsonGenerator json, Exchange exchange, @Nullable String hostname)
            throws IOException {
        HttpRequest head = exchange.request();
        HttpHeaders headers = head.headers();
        if (hostname == null) {
            Field.CLIENT.write(json, NetUtil.toAddressString(exchange.peer().getAddress()));
            Field.HOST.writeSent(json, headers.get(HttpHeaderNames.HOST));
        } else {
            // As the app is told: what trusted proxies have said, and then the peer.
            Field.CLIENT.writeSent(json, headers.get(TrustedProxies.FOR));
            Field.HOST.write(json, hostname);
        }
        Field.METHOD.write(json, head.method().name());
        Field.PATH.writeSent(json, head.uri());
        Field.REFERER.writeSent(json, headers.get(HttpHeaderNames.REFERER));
        Field.USER_AGENT.writeSent(json, headers.get(HttpHeaderNames.USER_AGENT));
    }
}
