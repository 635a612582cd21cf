package lamplighter.node.upgrade;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import lamplighter.node.MessagePipe;
import lamplighter.node.Signals;
import lamplighter.protocol.kernel.Json;

/** The pipe between a retired process and the acting one. The acting end passes to each successor in turn. */
public final class Peer {
    final int socket;
    final MessagePipe<Message> pipe;
    long pid;

    private final Map<Class<?>, CompletableFuture<Message>> steps = new ConcurrentHashMap<>();
    private final CompletableFuture<Consumer<byte[]>> notes = new CompletableFuture<>();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();

    Peer(long pid, int socket) {
        this.pid = pid;
        this.socket = socket;
        pipe = new MessagePipe<>(socket, socket);
        var _ = pipe.broken().thenAccept(finished::complete);
    }

    public long pid() {
        return pid;
    }

    /** Completes once the retired process carries no request: it has said so, or has died. */
    public CompletableFuture<Void> finished() {
        return finished;
    }

    /** From any thread. */
    public void tell(Object note) {
        if (!finished.isDone()) {
            pipe.send(new Message.Note(Json.encode(note)));
        }
    }

    /** Notes wait for the listener, which is called on the pipe's thread. Those of a later release are skipped. */
    public <T> void listen(Class<T> type, Consumer<T> listener) {
        notes.complete(body -> Json.decode(body, type).ifPresent(listener));
    }

    Peer open() {
        pipe.open(Message.class, message -> {
            switch (message) {
                case Message.Note note -> notes.join().accept(note.body());
                case Message.Finished _ -> finished.complete(null);
                case Message.Stop _ -> Signals.requestStop();
                case Message.Upgrade _ -> Succession.requestUpgrade();
                default -> step(message.getClass()).complete(message);
            }
        });
        return this;
    }

    /** For a message that comes once. */
    <T extends Message> CompletableFuture<T> expect(Class<T> type) {
        return step(type).thenApply(type::cast);
    }

    private CompletableFuture<Message> step(Class<?> type) {
        return steps.computeIfAbsent(type, _ -> new CompletableFuture<>());
    }
}
