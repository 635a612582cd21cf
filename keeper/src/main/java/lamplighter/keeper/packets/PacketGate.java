package lamplighter.keeper.packets;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import lamplighter.keeper.loop.Loop;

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

    private final Loop loop;
    private final PacketQueue queue;
    private final LongSupplier written;
    private final LongConsumer save;

    /** In order, and so at most as long as the kernel's queue. */
    private final Deque<Held> held = new ArrayDeque<>();

    private long saved = -1;
    private long asked;
    private long lastChange = Long.MAX_VALUE;
    private boolean isClosed;

    /** The packets up to that one wait for so many changes. */
    private record Held(int id, long changes) {}

    /**
     * It passes nothing until it hears of a {@linkplain #saved save}.
     *
     * @param namespace a file that stands for the run's network namespace
     * @param save asks for so many changes to be saved
     */
    public PacketGate(String namespace, Loop loop, LongSupplier written, LongConsumer save) throws IOException {
        this.loop = loop;
        this.written = written;
        this.save = save;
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
        for (int i = 0; i < MOST_AT_ONCE; i++) {
            PacketQueue.Packet packet = queue.next();
            if (packet == null) {
                break;
            }
            if (packet.isBareAck() && changes > saved) {
                queue.pass(packet.id());
            } else {
                if (!held.isEmpty() && held.getLast().changes() == changes) {
                    held.removeLast();
                }
                held.add(new Held(packet.id(), changes));
            }
        }
        release();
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
            queue.passUpTo(last.id());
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
