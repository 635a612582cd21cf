package lamplighter.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lamplighter.node.SystemCall.O_CLOEXEC;
import static lamplighter.node.SystemCall.SOCK_DGRAM;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A socket of netlink(7), to the network namespace in which it was opened. Any thread may ask, and waits for the answer. */
public final class Netlink implements AutoCloseable {
    public static final int ROUTE = 0;
    public static final int NETFILTER = 12;
    public static final int CREATE = 0x400;
    public static final int DUMP = 0x300;

    private static final int AF_NETLINK = 16;
    private static final int SOCK_NONBLOCK = 04000;
    private static final int REQUEST = 1;
    private static final int ACK = 4;
    private static final int BATCH_BEGIN = 16;
    private static final int BATCH_END = 17;

    /** {@code struct nfgenmsg}, for the subsystem of nftables. */
    private static final byte[] OF_TABLES = {0, 0, 0, 10};

    private static final int NLMSG_ERROR = 2;
    private static final int NLMSG_DONE = 3;
    private static final int HEADER_BYTES = 16;
    private static final int NESTED = 0x8000;

    /** The most that the kernel puts into one datagram of a dump. */
    private static final int MOST_BYTES = 32 * 1024;

    private final SystemCall.Descriptor socket;
    private int sequence;

    /** The kernel refused a request. */
    public static final class Refusal extends IOException {
        private static final long serialVersionUID = 1;
        private static final int ENOENT = 2;
        private static final int ENODEV = 19;

        private final int errno;

        private Refusal(int errno) {
            super(SystemCall.describe(errno));
            this.errno = errno;
        }

        /** Whether what the request named does not exist. */
        public boolean isAbsent() {
            return errno == ENOENT || errno == ENODEV;
        }
    }

    /** One request. */
    public static final class Order {
        private final int type;
        private final int flags;
        private final byte[] body;

        public Order(int type, int flags, byte[]... parts) {
            this.type = type;
            this.flags = flags;
            body = Bytes.concat(parts);
        }

        /** The kernel answers it only with a refusal, unless its flags ask for more. */
        public void writeTo(ByteBuffer bytes, int sequence) {
            bytes.putInt(HEADER_BYTES + body.length).putShort((short) type).putShort((short) (flags | REQUEST));
            bytes.putInt(sequence).putInt(0).put(body);
        }
    }

    public Netlink(int family) throws IOException {
        this(family, 0);
    }

    private Netlink(int family, int flags) throws IOException {
        socket = SystemCall.SOCKET.descriptor(AF_NETLINK, SOCK_DGRAM | O_CLOEXEC | flags, family);
    }

    /** For one whose owner also reads the kernel's notices from its {@link #descriptor}. A request skips those that are waiting. */
    public static Netlink nonBlocking(int family) throws IOException {
        return new Netlink(family, SOCK_NONBLOCK);
    }

    public int descriptor() {
        return socket.number();
    }

    /** Has nftables carry out all of them or none. */
    public void orderTables(List<Order> orders) throws IOException {
        var batch = new ArrayList<>(orders);
        Order last = batch.removeLast();
        batch.add(new Order(last.type, last.flags | ACK, last.body));
        batch.addFirst(new Order(BATCH_BEGIN, 0, OF_TABLES));
        batch.add(new Order(BATCH_END, 0, OF_TABLES));
        exchange(batch, _ -> {});
    }

    public void order(int type, int flags, byte[]... parts) throws IOException {
        ask(type, flags, _ -> {}, parts);
    }

    /** @param answers gets the body of each, which is valid only during that call */
    public void ask(int type, int flags, Consumer<ByteBuffer> answers, byte[]... parts) throws IOException {
        exchange(List.of(new Order(type, flags | ACK, parts)), answers);
    }

    private synchronized void exchange(List<Order> orders, Consumer<ByteBuffer> answers) throws IOException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment memory = arena.allocate(MOST_BYTES, Integer.BYTES);
            ByteBuffer bytes = memory.asByteBuffer().order(ByteOrder.nativeOrder());
            sequence++;
            orders.forEach(order -> order.writeTo(bytes, sequence));
            SystemCall.WRITE.call(socket.number(), memory, bytes.position());
            while (true) {
                long length = SystemCall.READ.call(socket.number(), memory, MOST_BYTES);
                for (int at = 0; at < length; at += aligned(bytes.getInt(at))) {
                    int kind = bytes.getShort(at + 4);
                    if (bytes.getInt(at + 8) != sequence) {
                        continue; // Of a request that failed before its end was read.
                    }
                    ByteBuffer answer = slice(bytes, at + HEADER_BYTES, bytes.getInt(at) - HEADER_BYTES);
                    if (kind != NLMSG_ERROR && kind != NLMSG_DONE) {
                        answers.accept(answer);
                    } else if (answer.getInt(0) < 0) {
                        throw new Refusal(-answer.getInt(0));
                    } else {
                        return;
                    }
                }
            }
        }
    }

    /** A zeroed struct of that size, to be filled in the machine's byte order. */
    public static ByteBuffer struct(int size) {
        return ByteBuffer.allocate(size).order(ByteOrder.nativeOrder());
    }

    public static byte[] attribute(int type, byte[]... parts) {
        byte[] value = Bytes.concat(parts);
        int length = Integer.BYTES + value.length;
        return struct(aligned(length))
                .putShort((short) length)
                .putShort((short) type)
                .put(value)
                .array();
    }

    public static byte[] attribute(int type, int value) {
        return attribute(type, struct(Integer.BYTES).putInt(value).array());
    }

    public static byte[] attribute(int type, String text) {
        byte[] letters = text.getBytes(UTF_8);
        return attribute(type, Arrays.copyOf(letters, letters.length + 1));
    }

    public static byte[] nested(int type, byte[]... attributes) {
        return attribute(type | NESTED, attributes);
    }

    /** The values of the attributes that begin at that offset, by their types. */
    public static Map<Integer, ByteBuffer> attributes(ByteBuffer bytes, int offset) {
        Map<Integer, ByteBuffer> found = new HashMap<>();
        for (int at = offset; at < bytes.limit(); at += aligned(bytes.getChar(at))) {
            found.put(
                    bytes.getChar(at + Short.BYTES) & ~NESTED,
                    slice(bytes, at + Integer.BYTES, bytes.getChar(at) - Integer.BYTES));
        }
        return found;
    }

    private static ByteBuffer slice(ByteBuffer bytes, int start, int length) {
        return bytes.slice(start, length).order(ByteOrder.nativeOrder());
    }

    private static int aligned(int length) {
        return (length + 3) & ~3;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
