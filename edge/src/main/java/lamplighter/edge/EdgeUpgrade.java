package lamplighter.edge;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.edge.data.EdgeData;
import lamplighter.node.BootClock;
import lamplighter.node.MessagePipe;
import lamplighter.node.upgrade.Peer;
import lamplighter.node.upgrade.Predecessor;
import lamplighter.node.upgrade.Upgradable;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.roster.Member;
import lamplighter.transport.WarmUp;
import lamplighter.transport.tls.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Passes an edge's ports from one process to the next. An edge owns nothing, so the old one never stands still: it stays a whole
 * edge, under the same key, until its connections have ended.
 */
final class EdgeUpgrade implements Upgradable {
    /** For links to the boxes that the old process hears. One of them may have died since. */
    private static final Duration TO_LINK = Duration.ofSeconds(15);

    /** Without {@code --data}, boxes have this long to take the new process for a witness in place of the old. */
    private static final Duration OVERLAP = Duration.ofSeconds(5);

    private static final Duration POLL = Duration.ofMillis(20);

    /**
     * @param key for an edge without {@code --data}
     * @param heard the incarnations that answer the old process
     * @param socket where it passes on the connections of boxes that dial out
     */
    record Offer(byte[] key, Set<String> heard, @Nullable String socket) {}

    /** To every retired process: where it gets those connections from now on. */
    record TookOver(String socket) {}

    record State() {}

    private final Edge edge;
    private final Identity identity;
    private final @Nullable EdgeData data;
    private final Runnable drain;
    private LocalTick retiredAt = LocalTick.LONG_AGO;

    EdgeUpgrade(Edge edge, Identity identity, @Nullable EdgeData data, Runnable drain) {
        this.data = data;
        this.drain = drain;
        this.edge = edge;
        this.identity = identity;
    }

    /** Returns once the ports are this process's. */
    void takeOver(Predecessor predecessor) throws IOException, InterruptedException {
        Set<String> heard = predecessor.offer(Offer.class).heard();
        WarmUp.run(identity);
        while (!edge.control.isReady()) {
            Thread.sleep(POLL);
        }
        LocalTick deadline = BootClock.now().plus(TO_LINK);
        while (BootClock.now().isBefore(deadline) && incarnations(false).anyMatch(heard::contains)) {
            Thread.sleep(POLL);
        }
        var _ = predecessor.awaitState(State.class);
        predecessor.takeOver();
        predecessor.retired().forEach(earlier -> earlier.tell(new TookOver(edge.dialer.socket())));
    }

    private Stream<String> incarnations(boolean heard) {
        return edge.control.roster().members().stream()
                .filter(box -> edge.control.hears(box) == heard)
                .map(Member::incarnation);
    }

    @Override
    public Offer offer() {
        return new Offer(identity.encode(), incarnations(true).collect(Collectors.toSet()), edge.dialer.socket());
    }

    @Override
    public Paused pause(List<MessagePipe<?>> pipes, BooleanSupplier givenUp) throws IOException, InterruptedException {
        for (MessagePipe<?> pipe : pipes) {
            if (!pipe.hold(OVERLAP)) {
                throw new IOException("an earlier process of this edge does not answer");
            }
        }
        return new Paused(new State(), List.of(), TO_LINK);
    }

    @Override
    public void resume() {}

    @Override
    public void retire(Peer successor) {
        retiredAt = BootClock.now();
        successor.listen(TookOver.class, note -> edge.dialer.retire(note.socket()));
        edge.retire();
        try {
            if (data != null) {
                data.close(); // The new process waits for its lock, and is the witness from then on.
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean hasConnections() {
        return edge.hasConnections() || BootClock.now().isBefore(retiredAt.plus(OVERLAP));
    }

    @Override
    public void drainConnections() {
        drain.run();
    }
}
