package lamplighter.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.Promise;
import java.io.ByteArrayInputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.IntStream;
import javax.net.ServerSocketFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.Failure;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server's certificate names {@code localhost} and nothing else. */
class TlsTest {
    private static ScriptedServer server;
    private static Path authority;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        server = serve(dir, "EC -groupname secp384r1");
        authority = dir.resolve("ca.pem");
    }

    private static ScriptedServer serve(Path dir, String key) throws Exception {
        return new ScriptedServer(sockets(dir, key));
    }

    private static ServerSocketFactory sockets(Path dir, String key) throws Exception {
        return context(dir, key).getServerSocketFactory();
    }

    private static SSLContext context(Path dir, String key) throws Exception {
        Path store = dir.resolve("keys.p12");
        List<String> keytool = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
        keytool.addAll(List.of(
                ("-genkeypair -alias s -keyalg " + key + " -dname CN=store -ext san=dns:localhost").split(" ", -1)));
        keytool.addAll(List.of("-storepass", "password", "-keystore", store.toString()));
        assertThat(new ProcessBuilder(keytool).start().waitFor()).isZero();

        var keys = KeyStore.getInstance(store.toFile(), "password".toCharArray());
        Files.writeString(
                dir.resolve("ca.pem"),
                "-----BEGIN CERTIFICATE-----\n"
                        + Base64.getMimeEncoder()
                                .encodeToString(keys.getCertificate("s").getEncoded())
                        + "\n-----END CERTIFICATE-----\n");
        var managers = KeyManagerFactory.getInstance("PKIX");
        managers.init(keys, "password".toCharArray());
        var tls = SSLContext.getInstance("TLS");
        tls.init(managers.getKeyManagers(), null, null);
        return tls;
    }

    @AfterAll
    static void stop() throws Exception {
        server.close();
    }

    private static Client client(URI endpoint, Path trusted) {
        return new Client(Client.config(endpoint, Client.S3, trusted, null));
    }

    @Test
    void aTrustedCertificateForTheRightNameIsAccepted() {
        assertThat(client(server.endpoint("https://localhost"), authority).delete())
                .isEqualTo(new DeleteResult.Deleted());
    }

    @Test
    void aCertificateForAnotherNameOrFromAStrangerGetsNoRequest() {
        int before = server.requests.size();
        assertThat(List.of(
                        client(server.endpoint("https://127.0.0.1"), authority).delete(),
                        client(server.endpoint("https://localhost"), null).delete()))
                .allSatisfy(result -> assertThat(result)
                        .isInstanceOfSatisfying(
                                Failure.class,
                                failure -> assertThat(failure.kind())
                                        .as(failure.reason())
                                        .isEqualTo(Failure.Kind.REJECTED)));
        assertThat(server.requests).hasSize(before);
    }

    @Test
    void aRefusedCertificateIsGivenItsCause() {
        assertThat(client(server.endpoint("https://127.0.0.1"), authority)
                        .delete()
                        .toString())
                .contains("No subject alternative names matching IP address 127.0.0.1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"EC -groupname secp521r1", "Ed25519", "RSA"})
    void aCertificateWithAnotherKindOfKeyIsAccepted(String key, @TempDir Path dir) throws Exception {
        try (var other = serve(dir, key)) {
            assertThat(client(other.endpoint("https://localhost"), dir.resolve("ca.pem"))
                            .delete())
                    .isEqualTo(new DeleteResult.Deleted());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLS_CHACHA20_POLY1305_SHA256", "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256"})
    void aStoreThatOffersOnlyChaChaIsReached(String suite, @TempDir Path dir) throws Exception {
        var listener = (SSLServerSocket) sockets(dir, "EC").createServerSocket(0, 0, InetAddress.getLoopbackAddress());
        listener.setEnabledCipherSuites(new String[] {suite});
        try (var other = new ScriptedServer(listener)) {
            assertThat(client(other.endpoint("https://localhost"), dir.resolve("ca.pem"))
                            .delete())
                    .isEqualTo(new DeleteResult.Deleted());
        }
    }

    @Test
    void aProxyIsAskedForATunnelAndTheStoreIsStillVerified() throws Exception {
        try (var proxy = new TunnelProxy()) {
            var through = new Proxy("127.0.0.1", proxy.port(), "user:p@ss");
            Function<String, DeleteResult> delete =
                    store -> new Client(Client.config(server.endpoint(store), Client.S3, authority, through)).delete();

            assertThat(delete.apply("https://localhost")).isEqualTo(new DeleteResult.Deleted());
            assertThat(proxy.heads)
                    .singleElement()
                    .asString()
                    .startsWith("CONNECT localhost:")
                    .contains("Basic dXNlcjpwQHNz");
            assertThat(delete.apply("https://127.0.0.1")).isInstanceOf(Failure.class);
        }
    }

    @Test
    @Timeout(60)
    void theCallAfterAServersFaultFindsAConnectionReady() throws InterruptedException {
        int before = server.connections.size();
        var client = client(server.endpoint("https://localhost"), authority);
        server.script = _ -> ScriptedServer.error(500, "InternalError");
        assertThat(client.delete()).isInstanceOf(Failure.class);
        server.script = _ -> ScriptedServer.reply(204, "");
        while (server.connections.size() < before + 2) {
            Thread.sleep(10);
        }
        assertThat(((SSLSocket) server.connections.getLast()).getSession().isValid())
                .isTrue();

        assertThat(client.delete()).isEqualTo(new DeleteResult.Deleted());
        assertThat(server.connections).hasSize(before + 2);
    }

    @Test
    @Timeout(60)
    void aBurstOfCallsWaitsForConnectionsAndABeatDoesNot() {
        var client = client(server.endpoint("https://localhost"), authority);
        assertThat(client.delete()).isEqualTo(new DeleteResult.Deleted());
        int before = server.connections.size();
        var results = new ArrayList<CompletableFuture<DeleteResult>>();

        List<Integer> waiting = client.call((s3, done) -> {
            s3.favour("beats/a");
            Function<String, Integer> delete = key -> {
                var result = new CompletableFuture<DeleteResult>();
                results.add(result);
                s3.delete(key, result::complete);
                return s3.callsWaiting();
            };
            int afterBurst = IntStream.range(0, 200)
                    .map(slot -> delete.apply("apps/" + slot))
                    .reduce(0, (_, last) -> last);
            done.accept(List.of(afterBurst, delete.apply("beats/a")));
        });

        assertThat(waiting.getFirst()).isPositive().isEqualTo(waiting.getLast());
        assertThat(results).allMatch(result -> result.join() instanceof DeleteResult.Deleted);
        assertThat(server.connections.size() - before).isLessThan(200);
    }

    @Test
    @Timeout(60)
    void aHandshakeGoesOnThoughItsCallIsGivenUp(@TempDir Path dir) throws Exception {
        SSLContext tls = context(dir, "EC -groupname secp256r1");
        try (var slow = new ServerSocket(0, 16, InetAddress.getLoopbackAddress())) {
            var endpoint = URI.create("https://localhost:" + slow.getLocalPort());
            var connections = new Connections(
                    Client.LOOP,
                    Client.config(endpoint, Client.S3, dir.resolve("ca.pem"), null),
                    _ -> new InetAddress[] {slow.getInetAddress()},
                    HttpBucket.UNPOOLED);
            Promise<Reply> reply = Client.LOOP.newPromise();
            var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
            Client.LOOP.execute(() -> connections.send(request, true, reply));

            try (Socket accepted = slow.accept()) {
                var hello = new ByteArrayInputStream(accepted.getInputStream().readNBytes(1));
                Client.LOOP
                        .submit(() -> reply.tryFailure(new TimeoutException()))
                        .sync();

                var late = (SSLSocket) tls.getSocketFactory().createSocket(accepted, hello, true);
                assertThatNoException().isThrownBy(late::startHandshake);
            }
        }
    }

    @Test
    void anUnreadableBundleIsNamed() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> client(server.endpoint("https://localhost"), authority.resolveSibling("none")))
                .withMessageContaining("AWS_CA_BUNDLE");
    }
}
