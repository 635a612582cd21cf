package lamplighter.node.upgrade;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.node.Descriptors;
import lamplighter.node.Listening;
import lamplighter.node.MessagePipe;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.move.BucketAddress;
import org.jspecify.annotations.Nullable;

/** The old process's side of one upgrade, up to the commit: it starts the new process, and gives it the node's state. */
final class Successor {
    /** Names the socket on which the old process waits. */
    static final String VARIABLE = "LAMPLIGHTER_PREDECESSOR";

    /** For the launcher, which may have a start-up cache to make, and again for the node. */
    private static final Duration TO_START = Duration.ofMinutes(1);

    private final Process process;
    private final CompletableFuture<?> stopping;

    /** A new process that has accepted the state. */
    record Accepted(Peer peer, String release) {}

    private Successor(Process process, CompletableFuture<?> stopping) {
        this.process = process;
        this.stopping = stopping;
    }

    /** Returns with the node paused. If it throws, the new process has been killed, and was never told to act. */
    static Accepted prepare(
            List<String> arguments,
            @Nullable BucketAddress movedTo,
            Upgradable node,
            List<Peer> retired,
            CompletableFuture<?> stopping)
            throws IOException, InterruptedException {
        var ports = new TreeMap<String, Integer>();
        Listening.all().forEach((flag, port) -> ports.put(flag, Descriptors.of(port)));
        var offer = new Message.Offer(
                Message.FORMAT, ProcessHandle.current().pid(), ports, movedTo, Json.encode(node.offer()));
        String name = "lamplighter-" + UUID.randomUUID();
        try (var listener = UnixSocket.listen(name)) {
            var successor = new Successor(Installation.start(arguments, Map.of(VARIABLE, name)), stopping);
            Peer peer = null;
            boolean accepted = false;
            try (UnixSocket files = successor.accept(listener)) {
                UnixSocket messages = successor.accept(listener);
                peer = new Peer(successor.process.pid(), messages.descriptor()).open();
                String release = successor.introduce(peer, files, offer);
                successor.handOver(peer, files, node, retired);
                accepted = true;
                return new Accepted(peer, release);
            } finally {
                if (!accepted) {
                    successor.kill();
                    if (peer != null) {
                        peer.pipe.close();
                    }
                    listener.stopAccepting();
                }
            }
        }
    }

    private UnixSocket accept(UnixSocket listener) throws IOException {
        var accepted = new CompletableFuture<UnixSocket>();
        Thread.ofPlatform().daemon().name("upgrade").start(() -> {
            try {
                accepted.complete(listener.accept(peer -> family().anyMatch(member -> member.pid() == peer.pid())));
            } catch (IOException e) {
                accepted.completeExceptionally(e);
            }
        });
        return await(accepted, "start", TO_START);
    }

    private String introduce(Peer peer, UnixSocket files, Message.Offer offer) throws IOException {
        files.send(List.copyOf(offer.ports().values()));
        peer.pipe.send(offer);
        return await(peer.expect(Message.Ready.class), "get ready", TO_START).release();
    }

    private void handOver(Peer peer, UnixSocket files, Upgradable node, List<Peer> retired)
            throws IOException, InterruptedException {
        Upgradable.Paused paused = node.pause(
                retired.stream().<MessagePipe<?>>map(earlier -> earlier.pipe).toList(),
                () -> stopping.isDone() || !process.isAlive());
        var descriptors = new ArrayList<>(paused.descriptors());
        retired.forEach(earlier -> descriptors.add(earlier.socket));
        files.send(descriptors);
        peer.pipe.send(new Message.State(
                retired.stream()
                        .map(earlier -> new Message.Retired(
                                earlier.pid(),
                                earlier.socket,
                                earlier.finished().isDone()))
                        .toList(),
                descriptors,
                Json.encode(paused.state())));
        await(peer.expect(Message.Accepted.class), "take over", paused.patience());
    }

    private <T> T await(CompletableFuture<T> step, String what, Duration patience) throws IOException {
        CompletableFuture.anyOf(step, process.onExit(), stopping)
                .completeOnTimeout(null, patience.toMillis(), MILLISECONDS)
                .join();
        if (!process.isAlive()) {
            throw new IOException("the new process exited with status " + process.exitValue());
        } else if (stopping.isDone()) {
            throw new IOException("the node is stopping");
        } else if (!step.isDone()) {
            throw new IOException("the new process did not %s within %s".formatted(what, Spans.text(patience)));
        }
        return step.join();
    }

    private Stream<ProcessHandle> family() {
        return process.isAlive() ? Stream.concat(Stream.of(process.toHandle()), process.descendants()) : Stream.empty();
    }

    private void kill() {
        family().toList().forEach(ProcessHandle::destroyForcibly);
    }
}
