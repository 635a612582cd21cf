package lamplighter.store;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Locale;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLException;
import lamplighter.store.faults.Faults;
import lamplighter.store.http.Limits;
import lamplighter.store.s3.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code lamplighter store}: runs a store until SIGTERM (exit 0) or until its disk fails (exit 1). */
@Command(
        name = "store",
        sortOptions = false,
        description = {
            "Run a small S3 server that stands in for the real bucket.",
            "It accepts the key in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and prints its endpoint once it listens."
        },
        footer = "%nExample:%n  lamplighter store --listen 127.0.0.1:9000 --data ./bucket --profile reference")
public final class StoreCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--listen",
            paramLabel = "H:P",
            defaultValue = "127.0.0.1:9000",
            converter = Flags.Listen.class,
            description = "Where to listen (default: ${DEFAULT-VALUE}). Port 0 takes a free one.")
    private InetSocketAddress listen;

    @Option(names = "--data", paramLabel = "DIR", required = true, description = "Where the objects are kept.")
    private Path data;

    @Option(
            names = "--tls-cert",
            paramLabel = "FILE",
            description = "Serve HTTPS too, on the same port, with this PEM certificate.")
    private @Nullable File certificate;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "The certificate's key, as PEM in PKCS #8.")
    private @Nullable File key;

    @Option(
            names = "--profile",
            paramLabel = "NAME",
            defaultValue = "none",
            converter = Flags.Profile.class,
            description = "none (the default), or reference: a real bucket's latency, throttle, stalls and errors.")
    private Faults profile;

    @Option(
            names = "--latency-p50",
            paramLabel = "D",
            converter = Flags.Latency.class,
            description = "A put's median latency. A get takes half as long.")
    private @Nullable Duration latencyP50;

    @Option(
            names = "--latency-p99",
            paramLabel = "D",
            converter = Flags.Latency.class,
            description = "A put's latency at the 99th percentile.")
    private @Nullable Duration latencyP99;

    @Option(
            names = "--max-rps",
            paramLabel = "N",
            description = "Answer 503 SlowDown beyond this rate; 0 for no throttle.")
    private @Nullable Integer maxRps;

    @Option(names = "--audit-log", paramLabel = "FILE", description = "Append a JSON line for each put and delete.")
    private @Nullable Path auditLog;

    @Option(
            names = "--domain",
            paramLabel = "NAME",
            defaultValue = StoreConfig.DEFAULT_DOMAIN,
            description = "The host BUCKET.NAME names a bucket (default: ${DEFAULT-VALUE}).")
    private String domain;

    @Option(
            names = "--max-connections",
            paramLabel = "N",
            defaultValue = "" + Limits.DEFAULT_CONNECTIONS,
            description = "Close connections beyond this many (default: ${DEFAULT-VALUE}).")
    private int maxConnections;

    @Override
    public Integer call() {
        Store store;
        try {
            store = Store.start(config());
        } catch (IOException e) {
            return fail(String.valueOf(e.getMessage()));
        }
        // Without the halt, a JVM that SIGTERM stopped would exit 143.
        var drain = new Thread(() -> {
            store.close();
            Runtime.getRuntime().halt(0);
        });
        Runtime.getRuntime().addShutdownHook(drain);
        spec.commandLine().getOut().println(store.endpoint());
        spec.commandLine().getOut().flush();
        Throwable failure = store.awaitFailure();
        Runtime.getRuntime().removeShutdownHook(drain);
        store.close();
        return fail("stopping, since a write could not be saved: " + failure);
    }

    private StoreConfig config() {
        if (maxConnections < 1) {
            throw usage("--max-connections must be at least 1");
        }
        return new StoreConfig(
                listen,
                tls(),
                data,
                new Credentials(variable("AWS_ACCESS_KEY_ID"), variable("AWS_SECRET_ACCESS_KEY")),
                domain.toLowerCase(Locale.ROOT),
                faults(),
                auditLog,
                Limits.forThisHeap(maxConnections),
                InstantSource.system());
    }

    private @Nullable SslContext tls() {
        if (certificate == null && key == null) {
            return null;
        } else if (certificate == null || key == null) {
            throw usage("give both --tls-cert and --tls-key");
        }
        try {
            return SslContextBuilder.forServer(certificate, key)
                    .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw usage("check --tls-cert and --tls-key: " + e.getMessage());
        }
    }

    private Faults faults() {
        try {
            return profile.withMaxRps(maxRps == null ? profile.maxRps() : maxRps)
                    .withLatency(
                            latencyP50 == null ? profile.latencyP50Ms() : (double) latencyP50.toMillis(),
                            latencyP99 == null ? profile.latencyP99Ms() : (double) latencyP99.toMillis());
        } catch (IllegalArgumentException e) {
            throw usage("check --max-rps, --latency-p50 and --latency-p99: " + e.getMessage());
        }
    }

    private String variable(String name) {
        String value = System.getenv(name);
        if (value == null || value.isBlank()) {
            throw usage(
                    name + " is not set. The store accepts the key in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.");
        }
        return value;
    }

    private ParameterException usage(String message) {
        return new ParameterException(spec.commandLine(), message);
    }

    private int fail(String message) {
        spec.commandLine().getErr().println("lamplighter store: " + message);
        spec.commandLine().getErr().flush();
        return 1;
    }
}
