package lamplighter.keeper.packets;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import lamplighter.keeper.loop.Loop;
import org.jspecify.annotations.Nullable;

/**
 * No packet of a run overtakes a write to its volume: each waits until the changes before it are saved. It works on the volume's thread.
 *
 * <p>TCP's bare acknowledgements pass, since the app says nothing in them. Otherwise a download into the volume would wait for a save at
 * every window, and peers would give up on their connections in an outage.
 */
public final class PacketGate implements Loop.Source {
    private static final System.Logger LOG = System.getLogger(PacketGate.class.getName());

    /** The app's calls on its files come in between. */
    private static final int MOST_AT_ONCE = 64;

    /** A held packet stays in its socket's buffer. The default buffer takes about 90 of 1,500 bytes, and then blocks the sender. */
    private static final int MOST_UNAWAITED = 64;

    private final Loop loop;
    private final PacketQueue queue;
    private final LongSupplier written;
    private final LongConsumer save;
    private final Stores stores;
    private final Runnable heldMore;

    /** In order, and so at most as long as the kernel's queue. */
    private final Deque<Held> held = new ArrayDeque<>();

    private long saved = -1;
    private int lastHeld;
    private int lastPassed;

    /** The last packet that its sender may be waiting on, until it has passed. */
    private @Nullable Integer awaited;

    private long asked;
    private long lastChange = Long.MAX_VALUE;
    private boolean isClosed;

    /** The packets up to that one wait for so many changes. */
    private record Held(int id, long changes) {}

    /** What the run has stored into mappings, which counts as written only once the kernel has sent it. */
    public interface Stores {
        boolean holdOutput();

        /** Runs the task once every store so far counts as written. */
        void beforeOutput(Runnable task);
    }

    /**
     * It passes nothing until it hears of a {@linkplain #saved save}.
     *
     * @param namespace a file that stands for the run's network namespace
     * @param save asks for so many changes to be saved
     * @param heldMore told when it may have begun to {@linkplain #keepsRunWaiting keep the run waiting}
     */
    public PacketGate(
            String namespace, Loop loop, LongSupplier written, Stores stores, LongConsumer save, Runnable heldMore)
            throws IOException {
        this.stores = stores;
        this.loop = loop;
        this.written = written;
        this.save = save;
        this.heldMore = heldMore;
        queue = new PacketQueue(namespace, loop.calls());
        loop.watch(this);
    }

    @Override
    public int descriptor() {
        return queue.descriptor();
    }

    @Override
    public void ready() {
        long changes = written.getAsLong();
        boolean mayFollowStores = stores.holdOutput();
        PacketQueue.Packet last = null;
        for (int i = 0; i < MOST_AT_ONCE; i++) {
            PacketQueue.Packet packet = queue.next();
            if (packet == null) {
                break;
            }
            if (packet.isBareAck() && (changes > saved || mayFollowStores)) {
                queue.pass(packet.id());
            } else {
                last = packet;
                if (!packet.isOneWay() || packet.id() - lastPassed > MOST_UNAWAITED) {
                    awaited = packet.id();
                }
            }
        }
        if (last != null && mayFollowStores) {
            holdForStores(last.id());
        } else if (last != null) {
            hold(last.id());
        }
    }

    private void holdForStores(int id) {
        stores.beforeOutput(() -> {
            // A later packet may have been held meanwhile, once the last mapping had gone, and then covers this one.
            if (!isClosed && id - lastHeld > 0) {
                hold(id);
            }
        });
    }

    private void hold(int id) {
        lastHeld = id;
        long changes = written.getAsLong();
        if (!held.isEmpty() && held.getLast().changes() == changes) {
            held.removeLast();
        }
        held.add(new Held(id, changes));
        release();
        heldMore.run();
    }

    /** Whether it holds a packet that its sender may be waiting on (rule 29). */
    public boolean keepsRunWaiting() {
        return !isClosed && awaited != null && !held.isEmpty();
    }

    /** So many changes are in the bucket. */
    public void saved(long changes) {
        saved = changes;
        if (!isClosed) {
            release();
            removeIfDone();
        }
    }

    /** The run has ended. Its sockets may still have data to send, perhaps after its volume is closed. */
    public void unmounted() {
        if (stores.holdOutput()) {
            close(); // Stores that its packets may tell of are lost.
        }
        lastChange = Math.min(lastChange, written.getAsLong());
        removeIfDone();
    }

    /** What waits is dropped, and so is every later packet. */
    public void close() {
        if (!isClosed) {
            isClosed = true;
            loop.unwatch(this);
            queue.close();
        }
    }

    private void release() {
        Held last = null;
        while (!held.isEmpty() && held.getFirst().changes() <= saved) {
            last = held.removeFirst();
        }
        if (last != null) {
            lastPassed = last.id();
            queue.passUpTo(lastPassed);
            if (awaited != null && lastPassed - awaited >= 0) {
                awaited = null;
            }
        }
        // One question for each save, however many packets come.
        if (!held.isEmpty() && saved >= asked) {
            asked = held.getLast().changes();
            save.accept(asked);
        }
    }

    private void removeIfDone() {
        if (!isClosed && saved >= lastChange) {
            try {
                queue.remove();
            } catch (IOException e) {
                LOG.log(WARNING, "the last packets of a run that has ended are dropped: " + e.getMessage());
            }
            close();
        }
    }
}
