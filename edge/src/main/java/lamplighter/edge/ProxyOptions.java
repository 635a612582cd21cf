package lamplighter.edge;

import static lamplighter.transport.http.Limits.percentOfDescriptors;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.Function;
import lamplighter.edge.proxy.AccessLog;
import lamplighter.edge.proxy.TrustedProxies;
import lamplighter.node.Durations;
import lamplighter.node.Parsing;
import lamplighter.protocol.routing.HeldRequests;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.transport.http.Limits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that shape the edge's traffic, and the bounds that have none. */
final class ProxyOptions {
    /** What one connection can pin on the heap, and again outside it, where the limit is the same. */
    private static final int BYTES_PER_CONNECTION = 256 * 1024;

    /** Each thread keeps some MiB of buffers to itself, which must stay a small part of the whole. */
    private static final int BYTES_PER_THREAD = 64 << 20;

    /** The share of the open-file limit that clients may take. */
    private static final int CLIENTS_PERCENT = 64;

    /** The same, together with the connections that carry their requests to boxes. The rest is mostly for links. */
    private static final int RELAY_PERCENT = 82;

    private static final int MOST_CONNECTIONS = 100_000;
    private static final int MOST_HELD = 20_000;
    private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(10);
    /** Longer than Caddy, nginx and the cloud balancers keep theirs, so that they are the ones to close. */
    private static final Duration CLIENT_IDLE = Duration.ofSeconds(150);

    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration QUIET_TIMEOUT = Duration.ofHours(1);
    /** Outlasts most outages of the bucket, so that their end needs few handshakes. A box allows five minutes. */
    private static final Duration BOX_IDLE = Duration.ofMinutes(2);

    @Option(
            names = "--trusted-proxies",
            paramLabel = "CIDR,...",
            converter = Networks.class,
            description = "Peers whose X-Forwarded-* headers are kept, such as a TLS terminator.")
    private TrustedProxies trusted = TrustedProxies.NONE;

    @Option(
            names = "--threads",
            paramLabel = "N",
            converter = Count.class,
            description = "Threads that carry requests (default: one for each core, up to 8).")
    private int threads = Math.clamp(
            Math.min(
                    Runtime.getRuntime().availableProcessors(),
                    Runtime.getRuntime().maxMemory() / BYTES_PER_THREAD),
            1,
            8);

    @Option(
            names = "--max-connections",
            paramLabel = "N",
            converter = Count.class,
            description = "Client connections (default: what memory and open files allow, up to 100000).")
    private @Nullable Integer connections;

    @Option(
            names = "--max-held",
            paramLabel = "N",
            converter = Count.class,
            description = "Requests that may wait for a route (default: 15 in 16 connections, up to 20000).")
    private @Nullable Integer held;

    @Option(
            names = "--max-body-mib",
            paramLabel = "N",
            converter = Count.class,
            description = "The largest request body, in MiB (default: 10240).")
    private int bodyMebibytes = 10 * 1024;

    @Option(
            names = "--hold-timeout",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description =
                    "How long a request may wait through a handover, a failover or a bucket outage (default: 25s).")
    private Duration holdTimeout = Duration.ofSeconds(25);

    @Option(
            names = "--reply-timeout",
            paramLabel = "D",
            converter = Durations.Converter.class,
            description = "How long an app may take to wake and begin its reply (default: 60s).")
    private Duration replyTimeout = Duration.ofMinutes(1);

    @Option(
            names = "--access-log",
            paramLabel = "FILE",
            description = "Appends a JSON line to it for each request. To rotate it, rename it.")
    private @Nullable Path accessLog;

    @Nullable
    AccessLog accessLog(String edge, Function<String, @Nullable AppRef> apps, PrometheusRegistry metrics) {
        return accessLog == null ? null : new AccessLog(accessLog, edge, InstantSource.system(), apps, metrics);
    }

    TrustedProxies trusted() {
        return trusted;
    }

    int threads() {
        return threads;
    }

    Limits limits() {
        return new Limits(
                connections(),
                sockets(),
                Limits.CLIENT_HEADER_BYTES,
                (long) bodyMebibytes << 20,
                HEAD_TIMEOUT,
                CLIENT_IDLE,
                STALL_TIMEOUT,
                replyTimeout,
                QUIET_TIMEOUT,
                BOX_IDLE);
    }

    /** By default a sixteenth of the connections stay free for hostnames that need not wait. */
    HeldRequests heldRequests() {
        return new HeldRequests(held != null ? held : Math.clamp(connections() * 15L / 16, 1, MOST_HELD), holdTimeout);
    }

    private int connections() {
        return connections != null
                ? connections
                : Math.clamp(
                        Math.min(
                                percentOfDescriptors(CLIENTS_PERCENT),
                                Runtime.getRuntime().maxMemory() / BYTES_PER_CONNECTION),
                        1,
                        MOST_CONNECTIONS);
    }

    /** Beyond three for each client, more connections to boxes would only be idle ones. */
    private int sockets() {
        return Math.clamp(Math.min(percentOfDescriptors(RELAY_PERCENT), 3L * connections()), 1, Integer.MAX_VALUE);
    }

    static final class Networks extends Parsing<TrustedProxies> {
        Networks() {
            super(TrustedProxies::parse);
        }
    }

    static final class Count extends Parsing<Integer> {
        Count() {
            super(text -> {
                if (!text.matches("[1-9][0-9]{0,8}")) {
                    throw new IllegalArgumentException("'" + text + "' is not a whole number of at least 1");
                }
                return Integer.valueOf(text);
            });
        }
    }
}
