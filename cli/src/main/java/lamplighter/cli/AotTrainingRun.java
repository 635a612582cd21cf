package lamplighter.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lamplighter.keeper.Rehearsal;
import lamplighter.keeper.bucket.BucketClient;
import lamplighter.keeper.cache.DiskCache;
import lamplighter.protocol.kernel.Json;
import lamplighter.s3.Dialect;
import lamplighter.s3.Location;
import lamplighter.s3.StoreConfig;
import lamplighter.store.Store;

/**
 * The run from which the launcher makes its start-up cache: a store, boxes, an edge, a failover and the everyday commands, in one
 * JVM on loopback. What it loads here, every later process maps from one shared file. Its argument is a scratch directory.
 */
final class AotTrainingRun {
    private static final String HOSTNAME = "training.example";
    private static final String BUCKET = "s3://training";
    private static final int LONGEST_SECONDS = 60;

    private final Path scratch;
    private final URI endpoint;
    private final List<String> bucket;

    private AotTrainingRun(Path scratch, Store store) {
        this.scratch = scratch;
        endpoint = store.endpoint();
        bucket = List.of("--bucket=" + BUCKET, "--endpoint=" + endpoint);
    }

    static void main(String[] arguments) throws IOException, InterruptedException {
        Thread.ofPlatform().daemon().start(AotTrainingRun::giveUpInTheEnd);
        Path scratch = Path.of(arguments[0]);
        var store = Store.start(
                scratch.resolve("store"), System.getenv("AWS_ACCESS_KEY_ID"), System.getenv("AWS_SECRET_ACCESS_KEY"));
        new AotTrainingRun(scratch, store).perform();
        System.exit(0);
    }

    /** Part of a run still makes a useful cache. */
    private static void giveUpInTheEnd() {
        try {
            Thread.sleep(LONGEST_SECONDS * 1000L);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        System.exit(0);
    }

    private void perform() throws IOException, InterruptedException {
        run("init");
        run(
                "hosts import",
                Files.writeString(scratch.resolve("hosts"), HOSTNAME + "\nb.example\nc.example")
                        .toString());
        run("cluster set lease=2s");

        int boxAdmin = freePort();
        int edge = freePort();
        List<String> boxes = List.of(box("a", boxAdmin), box("b", 0), box("c", 0));
        String group = Files.write(scratch.resolve("boxes"), boxes).toString();
        List<String> edgeLine = line("edge --name=edge --pool=pool --admin=0 --listen=" + edge);
        Thread.ofPlatform().daemon().start(() -> Main.run("box-group", group));
        Thread.ofPlatform().daemon().start(() -> Main.run(edgeLine.toArray(String[]::new)));
        while (!succeeds(edge, "POST /")) {
            Thread.sleep(100);
        }

        run("evict b");
        run("drain c");
        for (String path : List.of("/readyz", "/metrics", "/v1/members", "/v1/hostnames")) {
            succeeds(boxAdmin, "GET " + path);
        }
        for (String command : List.of("status", "boxes", "hosts list", "hosts show " + HOSTNAME, "cluster show")) {
            run(command);
            run(command, "--json");
        }
        Main.run("--help");
        rehearseKeeper();
        // Its input is empty, which it takes for an agent that died before it had joined.
        run("guard --name=other");
    }

    private void rehearseKeeper() throws InterruptedException {
        var config = StoreConfig.of(Location.parse(BUCKET), endpoint, Dialect.PLAIN, System.getenv());
        try (var client = new BucketClient(config, (_, _) -> {})) {
            Rehearsal.run(client, new DiskCache(scratch.resolve("volume-cache"), 0));
        } catch (IOException _) {
            // Only root can mount. The code up to there is cached.
        }
    }

    private String box(String name, int admin) throws IOException {
        String flags = "box --name=%s --pool=pool --demo-app --listen=%d --admin=%d".formatted(name, freePort(), admin);
        return new String(Json.encode(line(flags, "--data=" + scratch.resolve(name))), UTF_8);
    }

    private void run(String words, String... more) {
        Main.run(line(words, more).toArray(String[]::new));
    }

    private List<String> line(String words, String... more) {
        List<String> line = new ArrayList<>(List.of(words.split(" ", -1)));
        line.addAll(List.of(more));
        line.addAll(bucket);
        return line;
    }

    private static int freePort() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    private static boolean succeeds(int port, String request) {
        String head = request + " HTTP/1.1\r\nHost: " + HOSTNAME + "\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(head.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8).startsWith("HTTP/1.1 200");
        } catch (IOException _) {
            return false;
        }
    }
}
