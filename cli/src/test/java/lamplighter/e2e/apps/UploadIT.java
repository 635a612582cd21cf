package lamplighter.e2e.apps;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadIT {
    private static final String APP = "upload.test";
    private static final String BODY = "x".repeat(100_000);

    @Test
    void aChunkedUploadIsRefusedWhileItCannotBeKeptAndThenReachesPythonWhole(@TempDir Path dir) throws Exception {
        var probe = new Probe(dir);

        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", APP);
            cluster.box("a", probe.boxFlags());
            Daemon edge = cluster.edge("e");
            edge.served(APP);

            Path inTheWay = Files.createFile(dir.resolve("a/uploads"));
            try (var client = upload(edge)) {
                assertThat(client.readThrough("\r\n\r\n")).contains(" 503 ", "Lamplighter-Refused: overloaded");
            }

            Files.delete(inTheWay);
            try (var client = upload(edge)) {
                assertThat(client.readThrough("\r\n\r\n")).contains(" 200 ");
                byte[] digest = MessageDigest.getInstance("SHA-256").digest(BODY.getBytes(US_ASCII));
                assertThat(client.in.readNBytes(64))
                        .asString(US_ASCII)
                        .isEqualTo(HexFormat.of().formatHex(digest));
            }
        }
    }

    private static Client upload(Daemon edge) throws IOException {
        var client = new Client(edge, "POST /", APP, "Transfer-Encoding: chunked");
        client.out.write("%x\r\n%s\r\n0\r\n\r\n".formatted(BODY.length(), BODY).getBytes(US_ASCII));
        return client;
    }
}
