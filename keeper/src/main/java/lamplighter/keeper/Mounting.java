package lamplighter.keeper;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import lamplighter.keeper.fuse.Backing;
import lamplighter.keeper.fuse.Delays;
import lamplighter.keeper.fuse.Mappings;
import lamplighter.keeper.fuse.Session;
import lamplighter.keeper.loop.Loop;
import lamplighter.volume.ObjectId;
import lamplighter.volume.tree.Errno;
import lamplighter.volume.tree.Piece;
import lamplighter.volume.tree.Quota;
import lamplighter.volume.tree.Refusal;
import lamplighter.volume.tree.Tree;
import org.jspecify.annotations.Nullable;

/** One run's use of a volume: its folders are filled, and then it is mounted. */
final class Mounting implements Backing {
    /** The volume. */
    interface Host {
        void changed();

        boolean hasRoom();

        /** Holds the packets of that network namespace, in place of any earlier run's. */
        void gate(String network) throws IOException;

        void mounted(Mappings mappings);

        void failed(String reason);

        void refuse(String reason);

        void unmount();
    }

    private static final Duration LOOK_AGAIN = Duration.ofMillis(10);

    private final ToKeeper.Mount order;
    private final Loader.Loaded loaded;
    private final Loop loop;
    private final WaitClock waits;
    private final Host host;
    private final Tree tree;
    private @Nullable Session session;
    private long awaitedBytes;
    private boolean isClosed;

    Mounting(ToKeeper.Mount order, Loader.Loaded loaded, Loop loop, WaitClock waits, Host host) {
        this.order = order;
        this.loaded = loaded;
        this.loop = loop;
        this.waits = waits;
        this.host = host;
        tree = loaded.index().tree();
    }

    void start() {
        if (!order.quota().isWithin(Quota.MOST)) {
            host.refuse("a volume holds at most %d GiB and %d files"
                    .formatted(Quota.MOST.bytes() >> 30, Quota.MOST.files()));
            return;
        }
        tree.setQuota(order.quota());
        tree.progress().setLazy(order.lazy().stream().map(Seeding::asBytes).toList());
        loaded.hot().newRun();
        proceed(new Seeding(tree, order.folders(), order.user(), order.ids()));
    }

    boolean isMounted() {
        return session != null;
    }

    void drain() {
        if (session != null) {
            session.drain();
        }
    }

    void failReads() {
        if (session != null) {
            session.failReads();
        }
    }

    void close() {
        isClosed = true;
        waits.stop();
        if (session != null) {
            session.close();
        } else {
            Staging.discard(tree);
        }
    }

    private void whenRoom(Runnable task) {
        if (isClosed || host.hasRoom()) {
            loop.execute(task);
        } else {
            loop.after(LOOK_AGAIN, () -> whenRoom(task));
        }
    }

    /** The size of the reads that wait for the bucket. */
    long awaitedBytes() {
        return awaitedBytes;
    }

    private void proceed(Seeding seeding) {
        if (isClosed) {
            return;
        }
        try {
            boolean hasMore = seeding.step();
            host.changed();
            if (hasMore) {
                whenRoom(() -> proceed(seeding));
            } else {
                if (order.network() != null) {
                    host.gate(order.network());
                }
                session = new Session(
                        Path.of(order.namespace()), Path.of(order.path()), order.ids(), loop, tree, this, waits);
                host.mounted(session.mappings());
            }
        } catch (Refusal refusal) {
            host.refuse(
                    refusal.errno() == Errno.ENOSPC
                            ? "what the image has in the volume's folders does not fit its quota"
                            : "a folder of the volume cannot be made: " + refusal.errno());
        } catch (IOException | InvalidPathException e) {
            host.refuse(e.toString());
        }
    }

    @Override
    public List<Piece> fillFromCache(List<Piece> pieces, ByteBuffer out) {
        pieces.forEach(piece -> loaded.hot().read(piece.object()));
        return loaded.objects().fillFromCache(pieces, out);
    }

    @Override
    public void fetch(List<Piece> pieces, ByteBuffer out, Runnable filled) {
        awaitedBytes += out.capacity();
        waits.set(Delays.For.FETCH, true);
        loaded.objects().fetch(pieces, out, () -> {
            awaitedBytes -= out.capacity();
            if (!isClosed) {
                waits.set(Delays.For.FETCH, awaitedBytes > 0);
            }
            filled.run();
        });
    }

    @Override
    public void prefetch(Collection<ObjectId> objects) {
        loaded.objects().readAhead(objects);
    }

    @Override
    public void missed(Iterator<ObjectId> neighbours) {
        loaded.objects().missed(neighbours);
    }

    @Override
    public void changed() {
        host.changed();
    }

    @Override
    public boolean hasRoom() {
        return host.hasRoom();
    }

    @Override
    public void failed(String reason) {
        host.failed(reason);
    }

    @Override
    public void unmounted() {
        host.unmount();
    }
}
