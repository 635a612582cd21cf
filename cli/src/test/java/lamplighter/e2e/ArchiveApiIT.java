package lamplighter.e2e;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lamplighter.e2e.tools.Tools;
import lamplighter.node.HostPort;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** curl and tar move a volume in and out through the API. Its app never runs. */
class ArchiveApiIT {
    @TempDir
    Path dir;

    private Cluster cluster;
    private Daemon edge;

    @Test
    void anArchivePassesWholeOrNotAtAll() throws IOException {
        Tools.find("curl");
        try (var started = Cluster.start(dir)) {
            cluster = started;
            cluster.ok("apps", "create", "wiki", "volume=/data", "pools=later");
            cluster.ok("apps", "create", "huge", "volume=/data", "pools=later", "volume-size=10GiB");
            Path tokens = Files.writeString(dir.resolve("tokens"), "panel apps\nreader read\n");
            edge = cluster.edgeUnder(List.of("env", "JAVA_TOOL_OPTIONS=-Xmx1g"), "e", "--admin-token-file=" + tokens);
            edge.awaitAdminPort();
            sh(
                    "mkdir data out; head -c 30000000 /dev/urandom >data/large; tar -cf in.tar data; head -c 9000000 in.tar >cut.tar");

            assertThat(post("panel", "wiki/import -T in.tar"))
                    .contains("undo_snapshot")
                    .endsWith("200");
            assertThat(post("panel", "wiki/export -o out.tar")).isEqualTo("200");
            sh("tar -C out -xf out.tar; cmp data/large out/data/large; \"$@\" volumes export wiki | cmp - out.tar");

            assertThat(post("panel", "wiki/import -T - -H Expect: <cut.tar"))
                    .contains("nothing was changed", "ends too soon")
                    .endsWith("400");
            assertThat(post("panel", "wiki/import -T data/large")).endsWith("400");
            assertThat(post("reader", "wiki/import -T in.tar")).endsWith("403");
            assertThat(post("reader", "wiki/import -T in.tar -H Expect:")).endsWith("403");
            assertThat(post("reader", "wiki/export")).endsWith("403");
            assertThat(post("panel", "wiki/export -H 'If-Match: abc'")).endsWith("412");
            assertThat(cluster.run("volumes", "export", "wiki", "--if-match=abc")
                            .err())
                    .contains("the precondition failed");
            assertThat(post("panel", "nobody/export")).endsWith("404");
            assertThat(post("panel", "huge/export")).contains("use the command").endsWith("422");

            // Each sends a whole, empty archive, but not all of the body that it has announced.
            try (Socket _ = beginImport();
                    Socket _ = beginImport()) {
                assertThat(post("panel", "wiki/export")).endsWith("429");
            }
            await().atMost(Cluster.PATIENCE)
                    .until(() -> post("panel", "wiki/export -o after.tar").equals("200"));
            sh("cmp out.tar after.tar");
        }
    }

    @Test
    void anEdgeThatIsStoppedFinishesAnImport() throws IOException {
        try (var started = Cluster.start(dir)) {
            cluster = started;
            cluster.ok("apps", "create", "wiki", "volume=/data", "pools=later");
            Path tokens = Files.writeString(dir.resolve("tokens"), "panel apps\n");
            edge = cluster.edgeUnder(List.of("env"), "e", "--admin-token-file=" + tokens, "--drain-timeout=5m");
            edge.awaitAdminPort();

            try (Socket socket = beginImport()) {
                edge.signal("TERM");
                edge.awaitLog("draining");
                socket.getOutputStream().write(new byte[10240]);

                assertThat(socket.getInputStream().readAllBytes())
                        .asString(US_ASCII)
                        .contains("HTTP/1.1 200", "undo_snapshot");
            }
            assertThat(edge.awaitExit()).isZero();
        }
    }

    /** Returns once the edge has asked for the body. */
    private Socket beginImport() throws IOException {
        var socket = new Socket();
        socket.connect(HostPort.parse(edge.admin()).resolve());
        String head = """
                POST /v1/volumes/wiki/import?allow_empty=true HTTP/1.1\r
                Authorization: Bearer panel\r
                Expect: 100-continue\r
                Content-Length: 20480\r
                \r
                """;
        socket.getOutputStream().write(head.getBytes(US_ASCII));
        assertThat(socket.getInputStream().readNBytes(12)).asString(US_ASCII).isEqualTo("HTTP/1.1 100");
        socket.getOutputStream().write(new byte[10240]);
        return socket;
    }

    /** The answer's body, and then its status. */
    private String post(String token, String rest) {
        return sh("curl -sS -X POST -w '%%{http_code}' -H 'Authorization: Bearer %s' http://%s/v1/volumes/%s"
                .formatted(token, edge.admin(), rest));
    }

    private String sh(String script) {
        Result result = cluster.sh(script);
        assertThat(result.exit()).as("%s: %s", script, result).isZero();
        return result.out();
    }
}
