package lamplighter.runner.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Scanner;
import java.util.Set;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.time.LocalTick;
import org.jspecify.annotations.Nullable;

/**
 * A BPF filter by which the kernel lets a cgroup's sockets send data only until a deadline. No program has to run at that moment.
 * It lasts as long as the sockets do, which go on sending what a process had written after it has been frozen or killed.
 *
 * <p>TCP segments with no data always pass, or a database would keep a dead app's locks. A socket's close cannot pass its
 * data, though. So one whose data is held back bears a mark, by which it can be found and reset.
 */
public final class SendDeadline implements AutoCloseable {
    private static final Libc SYSCALL = new Libc("syscall");
    private static final int BPF = System.getProperty("os.arch").equals("aarch64") ? 280 : 321;
    private static final int MAP_CREATE = 0;
    private static final int MAP_LOOKUP_ELEM = 1;
    private static final int MAP_UPDATE_ELEM = 2;
    private static final int PROG_LOAD = 5;
    private static final int PROG_ATTACH = 8;
    private static final int MAP_GET_FD_BY_ID = 14;
    private static final int OBJ_GET_INFO_BY_FD = 15;
    private static final int BTF_LOAD = 18;
    private static final int MAP_TYPE_ARRAY = 2;
    private static final int MAP_TYPE_SK_STORAGE = 24;
    private static final int NO_PREALLOC = 1;
    private static final int PROG_TYPE_CGROUP_SKB = 8;
    private static final int CGROUP_INET_EGRESS = 1;
    private static final int ALLOW_MULTI = 2;

    /** Of this process's time namespace. The filter reads the machine's own clock. */
    private static final Duration CLOCK_OFFSET = clockOffset();

    private final int map;
    private final int id;
    private boolean isClosed;

    private SendDeadline(int map, int id) {
        this.id = id;
        this.map = map;
    }

    /**
     * Its deadline has passed. Empty if the kernel refuses, as it does without root.
     *
     * @param token the id of a cgroup that exists while the deadline may still be moved. A stamp after each mark names it and this filter
     */
    public static Optional<SendDeadline> attach(Path cgroup, long mark, long token) {
        int map = bpf(MAP_CREATE, pair(MAP_TYPE_ARRAY, Integer.BYTES), pair(Long.BYTES, 1));
        try (var arena = Arena.ofConfined()) {
            int marks = socketStorage(arena);
            long[] code = program(map, marks, mark, pair((int) token, idOf(map, arena)));
            int program = bpf(
                    PROG_LOAD,
                    pair(PROG_TYPE_CGROUP_SKB, code.length),
                    arena.allocateFrom(JAVA_LONG, code).address(),
                    arena.allocateFrom("").address());
            int folder = Linux.open(cgroup);
            int result = bpf(PROG_ATTACH, pair(folder, program), pair(CGROUP_INET_EGRESS, ALLOW_MULTI));
            IntStream.of(folder, program, marks).forEach(Linux::close);
            if (result != 0) {
                Linux.close(map);
                return Optional.empty();
            }
            return Optional.of(new SendDeadline(map, idOf(map, arena)));
        }
    }

    /**
     * Whether the filter that left this stamp, whoever's it is, will never pass data again.
     *
     * @param cgroups the ids of those that exist. A filter is lifted before its token is removed, so they are read first
     */
    public static boolean isShutForGood(long stamp, Set<Long> cgroups) {
        if (cgroups.stream().anyMatch(id -> id.intValue() == (int) stamp)) {
            return false;
        }
        int map = bpf(MAP_GET_FD_BY_ID, stamp >>> 32);
        try (var arena = Arena.ofConfined()) {
            return deadlineIn(map, arena) != Long.MAX_VALUE;
        } finally {
            Linux.close(map);
        }
    }

    /** By which another process can {@link #shut} it. */
    public int id() {
        return id;
    }

    /** For the filter of a guard that has died: no more data passes, unless it had been lifted. */
    public static void shut(int id) {
        int map = bpf(MAP_GET_FD_BY_ID, id); // It is gone if its last socket is.
        try (var arena = Arena.ofConfined()) {
            if (map >= 0 && deadlineIn(map, arena) != Long.MAX_VALUE) {
                store(map, 0);
            }
        } finally {
            Linux.close(map);
        }
    }

    private static long deadlineIn(int map, Arena arena) {
        var deadline = arena.allocate(JAVA_LONG);
        bpf(MAP_LOOKUP_ELEM, map, arena.allocate(JAVA_INT).address(), deadline.address());
        return deadline.get(JAVA_LONG, 0);
    }

    private static int idOf(int map, Arena arena) {
        var info = arena.allocate(JAVA_INT, 2);
        bpf(OBJ_GET_INFO_BY_FD, pair(map, (int) info.byteSize()), info.address());
        return info.getAtIndex(JAVA_INT, 1);
    }

    /** A map that keeps two numbers with each socket. The kernel wants the types of its key and value, in BTF. */
    private static int socketStorage(Arena arena) {
        int[] header = {0x0001_eb9f, 24, 0, 32, 32, 4};
        int[] key = {1, 1 << 24, Integer.BYTES, Integer.SIZE};
        int[] value = {1, 1 << 24, 2 * Long.BYTES, 2 * Long.SIZE};
        int[] names = {'n' << 8};
        var text = arena.allocateFrom(JAVA_INT, Ints.concat(header, key, value, names));
        int types = bpf(BTF_LOAD, text.address(), 0, text.byteSize());
        long kind = pair(MAP_TYPE_SK_STORAGE, Integer.BYTES);
        int map = bpf(MAP_CREATE, kind, 2 * Long.BYTES, NO_PREALLOC, 0, 0, 0, pair(types, 1), 2);
        Linux.close(types);
        return map;
    }

    /** @param end on the boot clock; null for one that has passed */
    public void set(@Nullable LocalTick end) {
        store(end == null ? 0 : end.minus(CLOCK_OFFSET).nanos());
    }

    /** Everything passes, whatever is called later. */
    public void lift() {
        storeLast(Long.MAX_VALUE);
    }

    /** No data passes, whatever is called later. */
    @Override
    public void close() {
        storeLast(0);
    }

    private synchronized void storeLast(long nanos) {
        if (!isClosed) {
            store(nanos);
            isClosed = true;
            Linux.close(map);
        }
    }

    private synchronized void store(long nanos) {
        if (!isClosed) {
            store(map, nanos);
        }
    }

    private static void store(int map, long nanos) {
        try (var arena = Arena.ofConfined()) {
            long value = arena.allocateFrom(JAVA_LONG, nanos).address();
            if (bpf(MAP_UPDATE_ELEM, map, arena.allocate(JAVA_INT).address(), value) != 0) {
                throw new IllegalStateException("the kernel refused a deadline for the apps' packets");
            }
        }
    }

    private static Duration clockOffset() {
        try (var offsets = new Scanner(Path.of("/proc/self/timens_offsets"), US_ASCII)) {
            offsets.findWithinHorizon("boottime", 0);
            return Duration.ofSeconds(Long.parseLong(offsets.next()), Long.parseLong(offsets.next()));
        } catch (NoSuchFileException _) {
            return Duration.ZERO; // The kernel has no time namespaces.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long[] program(int map, int marks, long mark, long stamp) {
        return new long[] {
            step(0xbf, 6, 1, 0, 0), // r6 = the packet
            step(0x79, 1, 6, 168, 0),
            step(0x15, 1, 0, 12, 0), // if it has no socket, pass
            step(0x85, 0, 0, 0, 95), // sk_fullsock(r1)
            step(0x15, 0, 0, 10, 0), // likewise
            step(0xbf, 9, 0, 0, 0), // r9 = the socket
            step(0x85, 0, 0, 0, 125), // r0 = ktime_get_boot_ns()
            step(0x18, 7, 2, 0, map), // r7 = the address of the deadline,
            0, // which takes two steps
            step(0x79, 7, 7, 0, 0), // r7 = the deadline
            step(0x3d, 0, 7, 6, 0), // if r0 >= r7, skip six
            step(0x18, 1, 1, 0, marks),
            0,
            step(0xbf, 2, 9, 0, 0),
            step(0x85, 0, 0, 0, 108), // sk_storage_delete(marks, r9)
            step(0xb7, 0, 0, 0, 1),
            step(0x95, 0, 0, 0, 0), // pass
            step(0xbf, 8, 10, 0, 0), // r8 = the stack,
            step(0x07, 8, 0, 0, -16), // with room for a header
            step(0xbf, 1, 6, 0, 0),
            step(0xb7, 2, 0, 0, 0),
            step(0xbf, 3, 8, 0, 0),
            step(0xb7, 4, 0, 0, 16),
            step(0x85, 0, 0, 0, 26), // skb_load_bytes(r6, 0, r8, 16)
            step(0x71, 7, 8, 0, 0), // r7 = IP's version and header length
            step(0x71, 2, 8, 9, 0), // r2 = IPv4's protocol
            step(0xa5, 7, 0, 2, 0x60), // if it is IPv4, skip two
            step(0x71, 2, 8, 6, 0), // r2 = IPv6's next header
            step(0xb7, 7, 0, 0, 10), // r7 = IPv6's header length
            step(0x55, 2, 0, 22, 6), // if it is not TCP, drop
            step(0x57, 7, 0, 0, 15),
            step(0x67, 7, 0, 0, 2), // r7 = the bytes of IP's header
            step(0xbf, 1, 6, 0, 0),
            step(0xbf, 2, 7, 0, 0),
            step(0xbf, 3, 8, 0, 0),
            step(0xb7, 4, 0, 0, 16),
            step(0x85, 0, 0, 0, 26), // skb_load_bytes(r6, r7, r8, 16)
            step(0x71, 2, 8, 12, 0),
            step(0x77, 2, 0, 0, 2), // r2 = the bytes of TCP's header
            step(0x0f, 7, 2, 0, 0), // r7 += r2
            step(0x61, 2, 6, 0, 0), // r2 = the packet's length
            step(0x1d, 2, 7, 12, 0), // if r2 == r7, pass
            step(0x62, 8, 0, 0, (int) mark),
            step(0x62, 8, 0, 4, (int) (mark >> 32)), // the mark goes to r8,
            step(0x62, 8, 0, 8, (int) stamp),
            step(0x62, 8, 0, 12, (int) (stamp >> 32)), // and then the stamp
            step(0x18, 1, 1, 0, marks),
            0,
            step(0xbf, 2, 9, 0, 0),
            step(0xbf, 3, 8, 0, 0),
            step(0xb7, 4, 0, 0, 1),
            step(0x85, 0, 0, 0, 107), // sk_storage_get(marks, r9, r8, CREATE)
            step(0xb7, 0, 0, 0, 0),
            step(0x95, 0, 0, 0, 0), // drop
            step(0xb7, 0, 0, 0, 1),
            step(0x95, 0, 0, 0, 0), // pass
        };
    }

    /** An instruction, as RFC 9669 encodes it. */
    private static long step(int opcode, int destination, int source, int offset, int immediate) {
        return pair(opcode | (destination << 8) | (source << 12) | (offset << 16), immediate);
    }

    private static long pair(int first, int second) {
        return Integer.toUnsignedLong(first) | ((long) second << 32);
    }

    private static int bpf(int command, long... attributes) {
        try (var arena = Arena.ofConfined()) {
            var fields = arena.allocateFrom(JAVA_LONG, attributes);
            return SYSCALL.call(BPF, command, fields.address(), fields.byteSize());
        }
    }
}
