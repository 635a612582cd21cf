package lamplighter.e2e.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import lamplighter.e2e.apps.Probe;
import lamplighter.e2e.tools.Tools;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each recipe in {@code deploy/tls}, run for real in front of an edge, a box and an app. */
@Timeout(180)
class TerminatorsIT {
    private static final String SHOP = "shop.demo.example";
    private static final String STRANGER = "stranger.demo.example";
    private static final int CURL_HANDSHAKE_FAILED = 35;

    private static Cluster cluster;
    private static Daemon edge;

    @TempDir
    Path dir;

    @BeforeAll
    static void startFleet(@TempDir Path fleet) throws IOException {
        cluster = Cluster.start(fleet);
        cluster.box("a", new Probe(fleet).boxFlags());
        edge = cluster.edge("e", "--trusted-proxies", "127.0.0.1/32");
        cluster.ok("hosts", "add", SHOP);
        edge.served(SHOP);
    }

    @AfterAll
    static void stopFleet() {
        cluster.close();
    }

    @Test
    void caddyCertifiesOnlyWhatTheEdgeKnows() throws Exception {
        try (var caddy = Terminator.caddy(dir, edge.listen(), edge.admin())) {
            await().atMost(Cluster.PATIENCE).until(() -> Files.exists(caddy.authority()));
            carriesEveryKindOfTraffic(caddy, "1.1", "2");

            assertThat(curl(caddy, "new.demo.example").exit()).isEqualTo(CURL_HANDSHAKE_FAILED);
            cluster.ok("hosts", "add", "new.demo.example");
            edge.served("new.demo.example");
            assertThat(curl(caddy, "new.demo.example", "--fail").orFail())
                    .contains("\"LAMPLIGHTER_APP\": \"new.demo.example\"");
        }
    }

    @Test
    void nginx() throws Exception {
        try (var nginx = Terminator.nginx(dir, edge.listen())) {
            carriesEveryKindOfTraffic(nginx, "1.1", "2");
            assertThat(curl(nginx, STRANGER, "--include").orFail()).contains(" 404", "lamplighter-refused");
        }
    }

    @Test
    void haproxy() throws Exception {
        try (var haproxy = Terminator.haproxy(dir, edge.listen(), edge.admin())) {
            carriesEveryKindOfTraffic(haproxy, "1.1");
            assertThat(curl(haproxy, STRANGER, "--include").orFail())
                    .containsIgnoringCase(" 404")
                    .containsIgnoringCase("lamplighter-refused");
        }
    }

    private void carriesEveryKindOfTraffic(Terminator terminator, String... versions) throws Exception {
        var upload = new byte[5 << 20];
        new Random(1).nextBytes(upload);
        Path file = Files.write(dir.resolve("upload"), upload);
        String digest =
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(upload));
        for (String version : versions) {
            tellsTheAppTheTruth(terminator, version);
            assertThat(curl(
                                    terminator,
                                    SHOP,
                                    "--http" + version,
                                    "--data-binary",
                                    "@" + file,
                                    "--write-out",
                                    " %{http_version}")
                            .orFail())
                    .isEqualTo(digest + " " + version);
        }
        streams(terminator);
    }

    private static void tellsTheAppTheTruth(Terminator terminator, String version) throws Exception {
        var options = new ArrayList<>(
                List.of("--http" + version, "--interface", "127.0.0.2", "--header", "Host: " + SHOP + ":8443"));
        for (String name : List.of(
                "X-Forwarded-For",
                "X-Forwarded-Host",
                "X-Forwarded-Proto",
                "X-Forwarded-Port",
                "X-Forwarded-User",
                "X-Forwarded-Only",
                "X-Real-IP",
                "Forwarded")) {
            options.addAll(List.of("--header", name + ": untrue"));
        }
        var headers = new HashMap<String, String>();
        new ObjectMapper()
                .readTree(curl(terminator, SHOP, options.toArray(String[]::new)).orFail())
                .get("headers")
                .forEachEntry((name, value) -> headers.put(name.toLowerCase(Locale.ROOT), value.asText()));

        assertThat(headers)
                .containsEntry("x-forwarded-for", "127.0.0.2, 127.0.0.1")
                .containsEntry("x-forwarded-proto", "https")
                .containsEntry("host", SHOP + ":8443")
                .containsEntry("x-forwarded-host", SHOP + ":8443");
        assertThat(headers.values()).noneMatch(value -> value.contains("untrue"));
    }

    /** The app's events never end, so they arrive only if the reply is passed on as it comes. */
    private static void streams(Terminator terminator) throws Exception {
        String address = terminator.daemon().listen();
        HttpClient client = trusting(terminator.authority());
        try {
            var events = HttpRequest.newBuilder(URI.create("https://" + address + "/events"))
                    .header("Host", SHOP)
                    .build();
            try (var lines =
                    client.send(events, HttpResponse.BodyHandlers.ofLines()).body()) {
                assertThat(lines.findFirst().orElseThrow()).startsWith("data: ");
            }
            var echo = new CompletableFuture<String>();
            var listener = new WebSocket.Listener() {
                @Override
                public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
                    echo.complete(text.toString());
                    return null;
                }
            };
            client.newWebSocketBuilder()
                    .header("Host", SHOP)
                    .buildAsync(URI.create("wss://" + address + "/websocket"), listener)
                    .get()
                    .sendText("hello", true)
                    .get();
            assertThat(echo.get()).isEqualTo("hello");
        } finally {
            client.shutdownNow();
        }
    }

    static Tools.Outcome curl(Terminator terminator, String hostname, String... options)
            throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(
                Tools.find("curl"),
                "--disable",
                "--silent",
                "--show-error",
                "--noproxy",
                "*",
                "--max-time",
                "120",
                "--cacert",
                terminator.authority().toString(),
                "--connect-to",
                "::" + terminator.daemon().listen(),
                "https://" + hostname));
        command.addAll(List.of(options));
        return Tools.run(Map.of(), command.toArray(String[]::new));
    }

    private static HttpClient trusting(Path authority) throws IOException, GeneralSecurityException {
        var trusted = KeyStore.getInstance("PKCS12");
        trusted.load(null, null);
        try (var in = Files.newInputStream(authority)) {
            trusted.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(in));
        }
        var trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        var context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        var parameters = new SSLParameters();
        parameters.setServerNames(List.of(new SNIHostName(SHOP)));
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(context)
                .sslParameters(parameters)
                .build();
    }
}
