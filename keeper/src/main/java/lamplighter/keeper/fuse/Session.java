package lamplighter.keeper.fuse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lamplighter.keeper.loop.Buffer;
import lamplighter.keeper.loop.Loop;
import lamplighter.keeper.loop.Syscalls;
import lamplighter.volume.tree.Errno;
import lamplighter.volume.tree.Piece;
import lamplighter.volume.tree.Refusal;
import lamplighter.volume.tree.RegularFile;
import lamplighter.volume.tree.Tree;

/**
 * One mount of a tree, served on its volume's thread. Only a read can wait, and other requests are served meanwhile.
 *
 * <p>It answers only the mount that asked. The next mount, perhaps another customer's, may get the same descriptor and the same
 * request numbers, and would take a late reply for its own. So only this object knows the descriptor, and it sends nothing once closed.
 */
public final class Session implements Loop.Source {
    /** Each holds up to 128 KiB. Further reads that need the bucket are put off, and hold only their requests. */
    private static final int MOST_WAITING_READS = 64;

    /** At this bound, all the volume's calls wait in the kernel. */
    private static final int MOST_PUT_OFF_READS = 4096;

    /** More than the kernel has queued for an app that has exited, and an end if one still runs. */
    private static final int MOST_LAST_REQUESTS = 256;

    /** The kernel lets at most eight requests overtake a waiting {@code FORGET}. */
    private static final int MOST_SERVED_FIRST = 16;

    private static final int HEADER = 16;
    private static final int ENOENT = 2;
    private static final int ENODEV = 19;
    private static final int ECONNABORTED = 103;

    private final Device device;
    private final Mappings mappings;
    private final Loop loop;
    private final Tree tree;
    private final Backing backing;
    private final Delays delays;
    private final Requests requests;
    private final ReadAhead readAhead;
    private final Set<Long> waitingReads = new HashSet<>();
    private final Deque<ByteBuffer> putOffReads = new ArrayDeque<>();
    private boolean failsReads;
    private boolean mayServe = true;
    private boolean isCallQueued;
    private int mayServeFirst;
    private boolean isClosed;

    /** Mounts the tree on a folder of the mount namespace, which is named by a file such as {@code /proc/PID/ns/mnt}. */
    public Session(Path namespace, Path folder, Ids ids, Loop loop, Tree tree, Backing backing, Delays delays)
            throws IOException {
        this.delays = delays;
        this.loop = loop;
        this.tree = tree;
        this.backing = backing;
        readAhead = new ReadAhead(tree.data(), backing);
        device = Device.mount(namespace, folder);
        mappings = new Mappings(tree.progress(), device.root(), loop, backing::failed);
        requests = new Requests(
                tree,
                ids,
                mappings,
                (pieces, out) -> backing.fillFromCache(pieces, out).isEmpty());
        loop.watch(this);
        try {
            serveOne(); // The kernel's greeting, which says what it can do.
        } catch (UnsupportedOperationException e) {
            close();
            throw new IOException(e.getMessage(), e);
        }
    }

    public Mappings mappings() {
        return mappings;
    }

    @Override
    public int descriptor() {
        mayServe = putOffReads.size() < MOST_PUT_OFF_READS && backing.hasRoom();
        isCallQueued &= !mayServe;
        delays.set(Delays.For.ROOM, isCallQueued);
        // With no room it still waits for the first call, since only from then on does the app wait.
        return isCallQueued ? -1 : device.requests();
    }

    @Override
    public void ready() {
        if (!mayServe) {
            isCallQueued = true;
            return;
        }
        mayServeFirst = MOST_SERVED_FIRST;
        delays.set(Delays.For.CALL, true);
        Outcome outcome = serveOne();
        delays.set(Delays.For.CALL, false);
        if (outcome == Outcome.GONE) {
            backing.unmounted();
        }
    }

    /** Serves what is queued. That may be pages of a mapping, which the kernel wrote back as the app exited. */
    public void drain() {
        // Each open file has a release, and until that is served its mappings count as unwritten.
        int most = MOST_LAST_REQUESTS + requests.openFiles();
        int served = 0;
        while (served < most && !isClosed && serveOne() == Outcome.SERVED) {
            served++;
        }
    }

    /** For a run that has been killed. No process of it can use what it reads, and one that waits for the bucket could not die. */
    public void failReads() {
        failsReads = true;
        for (long unique : waitingReads) {
            try (var reply = Buffer.borrow()) {
                reply.bytes().position(HEADER);
                send(reply, unique, Errno.EIO.number());
            }
        }
        waitingReads.clear();
        resumeReads();
    }

    /** Fails every call that waits, and every later one. So a process that could be neither frozen nor killed now can. */
    public void close() {
        if (!isClosed) {
            isClosed = true;
            loop.unwatch(this);
            mappings.close();
            device.close();
        }
    }

    private enum Outcome {
        SERVED,
        NONE_QUEUED,
        GONE
    }

    private Outcome serveOne() {
        try (var request = Buffer.borrow()) {
            ByteBuffer in = request.bytes();
            int length = loop.calls().read(device.requests(), request.address(), in.capacity());
            if (length < 0) {
                return switch (-length) {
                    case Syscalls.EAGAIN, Syscalls.EINTR, ENOENT -> Outcome.NONE_QUEUED;
                    case ENODEV, ECONNABORTED -> Outcome.GONE;
                    default -> throw new IllegalStateException("reading /dev/fuse failed with error " + -length);
                };
            }
            delays.moved(Requests.operation(in) == Requests.READ ? in.getInt(Requests.BODY + 16) : length);
            serve(in.limit(length));
            return Outcome.SERVED;
        }
    }

    private void serve(ByteBuffer in) {
        switch (Requests.operation(in)) {
            case Requests.FORGET, Requests.BATCH_FORGET -> {
                requests.forget(in);
                backing.changed();
            }
            // As on a disk, a signal ends no call.
            case Requests.INTERRUPT -> {}
            default -> {
                if (!answer(in, false)) {
                    serveQueuedFirst();
                    if (!answer(in, false)) {
                        answer(in, true);
                    }
                }
            }
        }
    }

    /** A deleted file's space is free once the kernel has forgotten the file, and word of that may be behind this call in the queue. */
    private void serveQueuedFirst() {
        while (mayServeFirst > 0 && !isClosed) {
            mayServeFirst--;
            if (serveOne() != Outcome.SERVED) {
                return;
            }
        }
    }

    /** False if the call lacks space and may be tried again. */
    private boolean answer(ByteBuffer in, boolean isLastTry) {
        long unique = Requests.unique(in);
        try (var reply = Buffer.borrow()) {
            ByteBuffer out = reply.bytes().position(HEADER);
            try {
                if (isLastTry) {
                    requests.shorten(in);
                }
                if (Requests.operation(in) != Requests.READ) {
                    requests.answer(in, out);
                } else if (!read(in, out)) {
                    return true;
                }
                backing.changed();
                send(reply, unique, 0);
            } catch (Refusal refusal) {
                if (refusal.errno() == Errno.ENOSPC && !isLastTry) {
                    return false;
                }
                if (Requests.isMapped(in)) {
                    // A disk would have refused the store itself, with SIGBUS. Only an msync would hear of this
                    // refusal.
                    backing.failed("what it stored into a mapped file does not fit its volume-size");
                }
                out.position(HEADER);
                send(reply, unique, refusal.errno().number());
            }
            return true;
        }
    }

    /** False if the reply will be sent later. */
    private boolean read(ByteBuffer in, ByteBuffer out) throws Refusal {
        RegularFile file = requests.fileToRead(in);
        long unique = Requests.unique(in);
        long offset = in.getLong(Requests.BODY + 8);
        ByteBuffer data = out.slice(HEADER, in.getInt(Requests.BODY + 16));
        List<Piece> pieces = tree.data().read(file, offset, data);
        List<Piece> missing = backing.fillFromCache(pieces, data);
        if (missing.isEmpty()) {
            pieces.forEach(tree.data()::release);
            out.position(HEADER + data.limit());
        } else if (failsReads) {
            pieces.forEach(tree.data()::release);
            throw new Refusal(Errno.EIO);
        } else if (waitingReads.size() >= MOST_WAITING_READS) {
            pieces.forEach(tree.data()::release);
            putOffReads.add(ByteBuffer.allocate(in.limit()).order(in.order()).put(0, in, 0, in.limit()));
            return false;
        } else {
            ByteBuffer held = ByteBuffer.allocate(data.limit()).put(0, data, 0, data.limit());
            waitingReads.add(unique);
            backing.fetch(missing, held, () -> {
                pieces.forEach(tree.data()::release);
                backing.changed();
                if (!putOffReads.isEmpty()) {
                    loop.execute(this::resumeReads);
                }
                if (waitingReads.remove(unique)) {
                    try (var reply = Buffer.borrow()) {
                        reply.bytes().position(HEADER).put(held);
                        send(reply, unique, 0);
                    }
                }
            });
        }
        readAhead.read(file, offset, data.limit(), missing);
        return missing.isEmpty();
    }

    private void resumeReads() {
        while (!isClosed && waitingReads.size() < MOST_WAITING_READS && !putOffReads.isEmpty()) {
            serve(putOffReads.remove());
        }
    }

    /** Sends the buffer up to its position. */
    private void send(Buffer reply, long unique, int error) {
        if (isClosed) {
            return;
        }
        int length = reply.bytes().position();
        reply.bytes().putInt(0, length).putInt(4, -error).putLong(8, unique);
        int written = loop.calls().write(device.requests(), reply.address(), length);
        // These two mean that the mount has ended, which the next read will find.
        if (written < 0 && written != -ENOENT && written != -ENODEV) {
            throw new IllegalStateException("the kernel refused a reply with error " + -written);
        }
    }
}
