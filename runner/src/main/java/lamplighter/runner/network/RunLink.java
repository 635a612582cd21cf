package lamplighter.runner.network;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.util.List;
import java.util.function.BooleanSupplier;
import lamplighter.node.NetworkNamespace;
import lamplighter.node.SystemCall;
import lamplighter.runner.run.Connections;
import lamplighter.runner.run.OwnNetwork;
import lamplighter.runner.run.Reach;
import lamplighter.runner.sockets.OutsideSessions;
import lamplighter.runner.sockets.UnsentData;
import org.jspecify.annotations.Nullable;

/**
 * One container's link to the {@link Router}. Its group there says what becomes of its packets, so one message to the kernel opens or cuts it.
 * It holds the container's namespace open, for the sake of the sockets that outlast the run.
 *
 * <p>A held run that has sent a packet is never let out, since it may have given up on its peer unseen. The group alone would drop a
 * packet that comes between that check and the opening, which waits for a lock. So a held container is also made to forget its next hop.
 * Its own kernel queues such a packet, and sends it as soon as it is told the hop again.
 */
public final class RunLink implements OwnNetwork {
    /** A link in no other group passes nothing. */
    static final int HELD = 0;

    static final int OPEN = 1;
    static final int SHUT = 2;
    static final int CUT = 3;

    private final Router router;
    private final Links links;
    private final int index;
    private final int indexInside;
    private final InetAddress address;
    private final SystemCall.Descriptor namespace;
    private final Object lettingOut = new Object();
    private volatile long sentBeforeHold;
    private int group = HELD;
    private volatile boolean isQueueing;
    private volatile boolean isRunGone;
    private volatile boolean isOver;
    private volatile @Nullable UnsentData sending;
    private volatile List<UnsentData.Ends> reset = List.of();

    RunLink(
            Router router,
            Links links,
            int index,
            int indexInside,
            InetAddress address,
            SystemCall.Descriptor namespace) {
        this.router = router;
        this.links = links;
        this.index = index;
        this.address = address;
        this.indexInside = indexInside;
        this.namespace = namespace;
    }

    /** A link that is cut stays so. */
    @Override
    public void setReach(Reach reach, BooleanSupplier mayNotAct) throws IOException {
        setGroup(
                switch (reach) {
                    case OPEN -> OPEN;
                    case HELD -> HELD;
                    case SHUT -> SHUT;
                });
        if (isQueueing != (reach == Reach.HELD)) {
            if (isQueueing) {
                letOut(mayNotAct);
            } else {
                sentBeforeHold = SentPackets.count(namespace);
                isQueueing = true;
            }
            try (var own = NetworkNamespace.inside(namespace, Links::new)) {
                if (isQueueing) {
                    own.forgetNextHop(indexInside);
                } else {
                    own.setNextHop(indexInside, Links.MAC);
                }
            }
        }
    }

    /** No look at its count may follow, since what it sends from then on is sent rightly. */
    private void letOut(BooleanSupplier mayNotAct) throws IOException {
        synchronized (lettingOut) {
            if (hasCalledOut()) {
                throw new IOException(CALLED_OUT);
            } else if (mayNotAct.getAsBoolean()) {
                throw new IOException("the lease had lapsed when it was to be let out");
            }
            router.nextHop.announce(index, address);
            isQueueing = false;
        }
    }

    @Override
    public boolean hasCalledOut() throws IOException {
        synchronized (lettingOut) {
            return isQueueing && SentPackets.count(namespace) != sentBeforeHold;
        }
    }

    synchronized void setGroup(int next) throws IOException {
        if (group != next && group != CUT) {
            links.setGroup(index, next);
            group = next;
        }
    }

    /** For one that no run has used. */
    public void discard() {
        if (!isOver) {
            isOver = true;
            router.retire(this);
        }
    }

    @Override
    public Connections connectionsOf(String app) {
        isRunGone = true;
        UnsentData unsent = UnsentData.inside(app, namespace);
        return new Connections() {
            @Override
            public boolean areSending() {
                sending = !isOver && unsent.exists() ? unsent : null;
                return sending != null;
            }

            @Override
            public boolean areStuck() {
                return !isOver && DeadGate.isIn(namespace);
            }

            @Override
            public void cut() {
                cutIfSending();
            }

            @Override
            public void release() {
                discard();
            }
        };
    }

    /** The resets go first, since they need the link. A guard that cannot cut it must not go on. */
    synchronized void cutIfSending() {
        UnsentData unsent = sending;
        if (unsent == null) {
            return;
        }
        sending = null;
        isOver = true;
        reset = unsent.drop();
        try {
            setGroup(CUT);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        router.removeNow(this);
    }

    boolean isRunGone() {
        return isRunGone;
    }

    /** On the router's thread, which also closes the namespace. */
    void resetSessions() throws IOException {
        OutsideSessions.reset(namespace);
    }

    InetAddress address() {
        return address;
    }

    List<UnsentData.Ends> reset() {
        return reset;
    }

    /** Once it has been removed. */
    void close() throws IOException {
        namespace.close();
    }
}
