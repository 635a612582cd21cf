package lamplighter.node;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Blocking calls on open files by their numbers, which the JDK keeps to itself. */
public final class Descriptors {
    private static final int POLLIN = 1;
    private static final int READ_BYTES = 8192;

    private Descriptors() {}

    public static int of(Channel channel) {
        return ((UnixChannel) channel).fd().intValue();
    }

    /** Closes a socket that another process has too. Epoll would go on reporting it, unless it is taken out first. */
    public static void letGo(Channel channel) {
        channel.config().setAutoRead(false);
        var _ = channel.deregister().addListener(ChannelFutureListener.CLOSE);
    }

    public static void close(int descriptor) {
        try {
            SystemCall.CLOSE.call(descriptor);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void awaitInput(int descriptor) throws IOException {
        try (var arena = Arena.ofConfined()) {
            SystemCall.PPOLL.call(arena.allocateFrom(JAVA_INT, descriptor, POLLIN), 1);
        }
    }

    /** Empty at the end. */
    static byte[] read(int descriptor) throws IOException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment buffer = arena.allocate(READ_BYTES);
            return buffer.asSlice(0, SystemCall.READ.call(descriptor, buffer, READ_BYTES))
                    .toArray(JAVA_BYTE);
        }
    }

    static void write(int descriptor, byte[] bytes) throws IOException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment left = arena.allocateFrom(JAVA_BYTE, bytes);
            while (left.byteSize() > 0) {
                left = left.asSlice(SystemCall.WRITE.call(descriptor, left, left.byteSize()));
            }
        }
    }
}
