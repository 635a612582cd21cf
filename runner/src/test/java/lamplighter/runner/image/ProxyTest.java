package lamplighter.runner.image;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static lamplighter.protocol.agent.slots.Urgency.WANTED;
import static lamplighter.runner.image.Workshop.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import lamplighter.runner.linux.Secrets;
import lamplighter.runner.registry.Registries;
import lamplighter.runner.registry.SettingsFiles;
import lamplighter.runner.tools.Tool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A registry that only a proxy reaches. The proxy ends TLS itself, and the registry's own port speaks none. */
class ProxyTest {
    private final List<String> tunnels = new CopyOnWriteArrayList<>();

    /** A guard hides its variables for good, so this has a process of its own. */
    static final class Guard {
        private Guard() {}

        public static void main(String[] arguments) throws IOException {
            Secrets.hide();
            Path dir = Path.of(arguments[0]);
            var registries = new Registries(new SettingsFiles(dir.resolve("etc"), Map.of("HOME", dir.toString())));
            var fetcher = new Fetcher(dir.resolve("images"), _ -> new Tool(List.of()), registries);
            Workshop.obtain(fetcher, ImageRef.parse(arguments[1]), WANTED);
        }
    }

    @Test
    void anImageComesThroughTheProxyThatTheGuardHasHidden(@TempDir Path dir) throws Exception {
        var shop = new Workshop(dir);
        shop.build("app", "empty", "echo behind >app" + ALL);
        try (var registry = new FakeRegistry(shop.layout);
                var proxy = new ServerSocket(0, 64, InetAddress.getLoopbackAddress())) {
            int port = HostAndPort.fromString(registry.host()).getPort();
            // Not a name that the box takes for loopback, which it would reach directly.
            String host = "registry.localhost:" + port;
            SSLContext tls = certify(shop, host);
            Thread.ofPlatform().daemon().start(() -> serve(proxy, tls, port));

            var guard = new ProcessBuilder(
                            System.getProperty("java.home") + "/bin/java",
                            "--enable-native-access=ALL-UNNAMED",
                            "-cp",
                            System.getProperty("java.class.path"),
                            Guard.class.getName(),
                            dir.toString(),
                            host + "/shop:app")
                    .redirectErrorStream(true);
            guard.environment()
                    .keySet()
                    .removeIf(name -> name.toLowerCase(Locale.ROOT).endsWith("_proxy"));
            guard.environment().put("HTTPS_PROXY", "http://user:secret@127.0.0.1:" + proxy.getLocalPort());
            Process fetch = guard.start();
            String output = new String(fetch.getInputStream().readAllBytes(), ISO_8859_1);

            assertThat(fetch.waitFor()).as(output).isZero();
            assertThat(shop.sh("cat images/layers/*/files/app")).isEqualTo("behind");
            assertThat(tunnels)
                    .hasSameSizeAs(registry.requests)
                    .allMatch(head -> head.startsWith("CONNECT " + host) && head.contains("Basic dXNlcjpzZWNyZXQ="));
            assertThat(registry.requests)
                    .allMatch(request -> request.header("proxy-authorization").isEmpty());
        }
    }

    private static SSLContext certify(Workshop shop, String host) throws IOException, GeneralSecurityException {
        shop.sh("""
                mkdir -p "$1"
                openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -keyout key -out "$1/ca.crt" \\
                  -addext subjectAltName=DNS:registry.localhost
                openssl pkcs12 -export -inkey key -in "$1/ca.crt" -passout pass:word -out keys.p12
                """, shop.settings.resolve("certs.d").resolve(host));
        char[] password = "word".toCharArray();
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(shop.dir.resolve("keys.p12").toFile(), password), password);
        var tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), null, null);
        return tls;
    }

    private void serve(ServerSocket proxy, SSLContext tls, int registrysPort) {
        while (!proxy.isClosed()) {
            try (Socket client = proxy.accept();
                    var registry = new Socket(InetAddress.getLoopbackAddress(), registrysPort)) {
                tunnels.add(headOf(client.getInputStream()));
                client.getOutputStream().write("HTTP/1.1 200 \r\n\r\n".getBytes(ISO_8859_1));
                try (Socket inner = tls.getSocketFactory().createSocket(client, null, true)) {
                    registry.getOutputStream()
                            .write(headOf(inner.getInputStream()).getBytes(ISO_8859_1));
                    registry.getInputStream().transferTo(inner.getOutputStream());
                }
            } catch (IOException _) {
                // The client sees the connection end.
            }
        }
    }

    private static String headOf(InputStream in) throws IOException {
        var head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int next = in.read();
            if (next < 0) {
                throw new IOException("it ends within a head");
            }
            head.append((char) next);
        }
        return head.toString();
    }
}
