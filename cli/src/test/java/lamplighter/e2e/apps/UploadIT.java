package lamplighter.e2e.apps;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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

    @Test
    void aRestartAMoveAndADeployWaitForASmallAcknowledgedUploadWhoseSenderHasLeft(@TempDir Path dir) throws Exception {
        var probe = new Probe(dir);
        try (var cluster = Cluster.start(dir)) {
            cluster.ok("hosts", "add", APP);
            String[] flags = probe.boxFlags("--drain-timeout=2m");
            List<Daemon> boxes = List.of(cluster.box("a", flags), cluster.box("b", flags));
            Daemon edge = cluster.edge("e");
            int stored = 0;
            for (String change : List.of("restart", "move", "deploy")) {
                cluster.awaitSettled(2);
                uploadAndLeaveOnTheStatus(edge, boxes, 20_000);

                var command = change.equals("deploy")
                        ? stillWaiting(cluster, "apps", change, APP, "env.RELEASE=two")
                        : stillWaiting(cluster, "apps", change, APP);

                Path mayRead = Files.createFile(dir.resolve("probe.log.read"));
                command.get();
                assertThat(probe.moments(APP, "stored-20000")).as(change).hasSize(++stored);
                Files.delete(mayRead);
            }
        }
    }

    private static void uploadAndLeaveOnTheStatus(Daemon edge, List<Daemon> boxes, int size) throws IOException {
        edge.served(APP);
        try (var sender = new Client(edge, "POST /acknowledge", APP, "Content-Length: " + size)) {
            sender.out.write(new byte[size]);
            assertThat(sender.readThrough("\r\n\r\n")).contains(" 200 ");
        }
        await("the box knows that the sender has left")
                .atMost(Cluster.PATIENCE)
                .until(() -> boxes.stream().allMatch(box -> box.metric("lamplighter_requests_in_flight") == 0));
    }

    private static FutureTask<String> stillWaiting(Cluster cluster, String... arguments) {
        var command = new FutureTask<>(() -> cluster.ok(arguments));
        Thread.startVirtualThread(command);
        assertThatThrownBy(() -> command.get(7, TimeUnit.SECONDS), "%s", List.of(arguments))
                .isInstanceOf(TimeoutException.class);
        return command;
    }

    private static Client upload(Daemon edge) throws IOException {
        var client = new Client(edge, "POST /", APP, "Transfer-Encoding: chunked");
        client.out.write("%x\r\n%s\r\n0\r\n\r\n".formatted(BODY.length(), BODY).getBytes(US_ASCII));
        return client;
    }
}
