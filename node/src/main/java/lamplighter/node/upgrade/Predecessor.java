package lamplighter.node.upgrade;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lamplighter.node.Listening;
import lamplighter.node.SystemCall;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.move.BucketAddress;

/** The new process's side of an upgrade. Until {@link #takeOver} returns it must not act, and it dies with the old process. */
public final class Predecessor {
    private final UnixSocket files;
    private final Peer peer;
    private final Message.Offer offer;
    private final List<Peer> retired = new ArrayList<>();
    private Map<Integer, Integer> descriptors = Map.of();

    Predecessor(String socket) throws IOException {
        files = UnixSocket.connect(socket);
        UnixSocket messages = UnixSocket.connect(socket);
        if (messages.peer().user() != SystemCall.GETEUID.call()) { // The old process has died, and the name was free.
            throw new IOException("the process to take over from is another user's");
        }
        peer = new Peer(messages.peer().pid(), messages.descriptor()).open();
        var _ = peer.pipe.broken().thenRun(() -> {
            if (!peer.expect(Message.Commit.class).isDone()) {
                Succession.die("the old process died during the upgrade");
            }
        });
        offer = peer.expect(Message.Offer.class).join();
        peer.pid = offer.pid();
        if (offer.version() != Message.FORMAT) {
            throw new IOException(
                    "this release cannot take over in format %d; restart the node instead".formatted(offer.version()));
        }
        descriptors = files.receive(List.copyOf(offer.ports().values()));
        offer.ports().forEach((flag, port) -> Listening.inherit(flag, descriptor(port)));
    }

    Optional<BucketAddress> movedTo() {
        return Optional.ofNullable(offer.movedTo());
    }

    public <T> T offer(Class<T> type) throws IOException {
        return decode(offer.body(), type);
    }

    /** Says that this process is ready, and waits for the old one to stand still. What follows should be quick. */
    public <T> T awaitState(Class<T> type) throws IOException {
        peer.pipe.send(new Message.Ready(Installation.runningRelease()));
        Message.State state = peer.expect(Message.State.class).join();
        descriptors = files.receive(state.descriptors());
        files.close();
        for (Message.Retired earlier : state.retired()) {
            retired.add(new Peer(earlier.pid(), descriptor(earlier.socket())));
            if (earlier.finished()) {
                retired.getLast().finished().complete(null);
            }
        }
        retired.add(peer);
        return decode(state.body(), type);
    }

    /** This process's number for a descriptor that the state names. */
    public int descriptor(int theirs) {
        return requireNonNull(descriptors.get(theirs));
    }

    /** Once the state has come: the node's earlier processes, oldest first. The last is the one that hands over. */
    public List<Peer> retired() {
        return retired;
    }

    /** Returns once the old process will never act again. */
    public void takeOver() {
        peer.pipe.send(new Message.Accepted());
        peer.expect(Message.Commit.class).join();
        retired.subList(0, retired.size() - 1).forEach(Peer::open);
        var _ = retired.getFirst().pipe.broken().thenRun(() -> Succession.die("the node's first process was killed"));
    }

    private static <T> T decode(byte[] body, Class<T> type) throws IOException {
        return Json.decode(body, type)
                .orElseThrow(() -> new IOException("this release cannot read what the old process handed over"));
    }
}
