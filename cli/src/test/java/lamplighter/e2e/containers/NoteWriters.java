package lamplighter.e2e.containers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import lamplighter.e2e.Cluster;
import lamplighter.e2e.Daemon;

/** Clients of the image {@code notes}. They write and read each kind of note, and remember all that they were told is there. */
final class NoteWriters implements AutoCloseable {
    private static final List<String> KINDS = List.of("wal", "delete", "files");

    private final Daemon edge;
    private final String hostname;
    private final AtomicInteger numbers = new AtomicInteger();
    private final Map<String, Set<String>> confirmed =
            KINDS.stream().collect(Collectors.toMap(kind -> kind, _ -> ConcurrentHashMap.newKeySet()));
    private final Map<String, Integer> streamed = new ConcurrentHashMap<>(Map.of("POST", 0, "GET", 0));
    private final List<Thread> clients = new ArrayList<>();
    private volatile boolean areWriting;

    NoteWriters(Daemon edge, String hostname) {
        this.edge = edge;
        this.hostname = hostname;
    }

    /** Returns once each kind has a new note. They go on until {@link #close}. */
    NoteWriters start() {
        areWriting = true;
        for (String kind : KINDS) {
            clients.add(Thread.ofPlatform().daemon().start(() -> repeat(() -> write(kind))));
            clients.add(Thread.ofPlatform().daemon().start(() -> repeat(() -> read(kind))));
        }
        clients.add(Thread.ofPlatform()
                .daemon()
                .start(() -> repeat(() -> stream("POST", "Content-Length: 0\r\nConnection: close"))));
        clients.add(Thread.ofPlatform()
                .daemon()
                .start(() -> repeat(() -> stream("GET", "Connection: Upgrade\r\nUpgrade: websocket"))));
        awaitMore();
        return this;
    }

    private void repeat(Runnable request) {
        while (areWriting) {
            try {
                request.run();
            } catch (RuntimeException | AssertionError _) {
                // A reply that was cut confirms nothing.
            }
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
    }

    private void write(String kind) {
        String note = "note-" + numbers.incrementAndGet();
        if (edge.request("POST", hostname, "/" + kind + "/" + note).statusCode() == 200) {
            confirmed.get(kind).add(note);
        }
    }

    /** Each piece or frame confirms a note, even if the reply is then cut. */
    private void stream(String method, String headers) {
        URI address = URI.create("http://" + edge.listen());
        try (var socket = new Socket(address.getHost(), address.getPort())) {
            socket.setSoTimeout((int) Cluster.PATIENCE.toMillis());
            socket.getOutputStream()
                    .write("%s /stream/note-%d HTTP/1.1\r\nHost: %s\r\n%s\r\n\r\n"
                            .formatted(method, numbers.incrementAndGet(), hostname, headers)
                            .getBytes(ISO_8859_1));
            var reply = new Scanner(socket.getInputStream(), ISO_8859_1);
            while (reply.findWithinHorizon("(note-\\d+-\\d);|HTTP/1.1 5", 0) != null
                    && reply.match().group(1) != null) {
                confirmed.get("files").add(reply.match().group(1));
                streamed.merge(method, 1, Integer::sum);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** What has been seen must never vanish, even if its writer was not answered. */
    private void read(String kind) {
        HttpResponse<String> reply = edge.request("GET", hostname, "/" + kind);
        if (reply.statusCode() == 200) {
            confirmed.get(kind).addAll(reply.body().lines().toList());
        }
        LockSupport.parkNanos(Duration.ofMillis(80).toNanos());
    }

    void awaitMore() {
        Map.copyOf(streamed)
                .forEach((method, before) -> await("more notes in streams, by " + method)
                        .atMost(Cluster.PATIENCE)
                        .until(() -> streamed.get(method) > before));
        for (String kind : KINDS) {
            int before = confirmed.get(kind).size();
            await("more notes of the kind " + kind)
                    .atMost(Cluster.PATIENCE)
                    .until(() -> confirmed.get(kind).size() > before + 2);
        }
    }

    /** The app also checks its databases, and lists their damage in place of the notes. */
    void assertAllAreKept() {
        for (String kind : KINDS) {
            Set<String> owed = Set.copyOf(confirmed.get(kind));
            String listed = await().atMost(Cluster.PATIENCE)
                    .ignoreExceptions()
                    .until(() -> edge.request("GET", hostname, "/" + kind), reply -> reply.statusCode() == 200)
                    .body();
            assertThat(listed.lines().collect(Collectors.toSet()))
                    .as("the notes of the kind " + kind)
                    .allMatch(note -> note.startsWith("note-"))
                    .containsAll(owed);
        }
    }

    @Override
    public void close() throws InterruptedException {
        areWriting = false;
        for (Thread client : clients) {
            client.join();
        }
        clients.clear();
    }
}
