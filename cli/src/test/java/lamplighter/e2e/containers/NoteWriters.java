package lamplighter.e2e.containers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

    /** What has been seen must never vanish, even if its writer was not answered. */
    private void read(String kind) {
        HttpResponse<String> reply = edge.request("GET", hostname, "/" + kind);
        if (reply.statusCode() == 200) {
            confirmed.get(kind).addAll(reply.body().lines().toList());
        }
        LockSupport.parkNanos(Duration.ofMillis(80).toNanos());
    }

    void awaitMore() {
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
