package lamplighter.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.internal.PlatformDependent;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Memory for acknowledged uploads. When a sender closes, all that the kernel holds of its body is read at once, whether or not the
 * upstream takes any. So an upload claims that much before its 2xx may leave, and once it has room it is never refused more.
 *
 * <p>The kernel enlarges a receive buffer as it is read. That is stopped once an app has half of its share, which bounds the total.
 */
final class UploadRoom {
    static final UploadRoom OF_PROCESS = new UploadRoom(PlatformDependent.maxDirectMemory() / 4);

    /** A connection's ordinary queue, and a receive buffer that has not grown. The number of sockets bounds these. */
    private static final int UNCOUNTED_BYTES = 256 * 1024;

    private static final ChannelOption<Integer> SO_BUF_LOCK = new IntegerUnixChannelOption("SO_BUF_LOCK", 1, 72);
    private static final int SOCK_RCVBUF_LOCK = 2;

    /** Its first field is the memory that unread input takes. */
    private static final ChannelOption<Integer> SO_MEMINFO = new IntegerUnixChannelOption("SO_MEMINFO", 1, 55);

    private final Map<String, Long> byApp = new HashMap<>();
    private long free;

    private UploadRoom(long bytes) {
        free = bytes;
    }

    /** An app's share is as much as it leaves free. */
    private synchronized boolean take(String app, long bytes, boolean regardless) {
        long held = byApp.getOrDefault(app, 0L) + bytes;
        if (!regardless && bytes > 0 && held > free - bytes) {
            return false;
        }
        free -= bytes;
        byApp.compute(app, (_, _) -> held == 0 ? null : held);
        return true;
    }

    private synchronized boolean isShort(String app) {
        return 3 * byApp.getOrDefault(app, 0L) >= free - UNCOUNTED_BYTES;
    }

    /** One upload's part. It is used from that upload's event loop. */
    final class Claim {
        private final Channel sender;
        private final String app;
        private long bytes;
        private boolean granted;
        private boolean locked;

        Claim(Channel sender, String app) {
            this.sender = sender;
            this.app = app;
        }

        /** Asks for room for what is queued here, and for as much of the rest as the kernel may hold. */
        void update(long queued, long unread) {
            long inKernel = 0;
            if (unread > 0 && sender.isOpen()) {
                lockBuffer(isShort(app));
                inKernel = Math.min(unread, bufferBytes());
            } else {
                lockBuffer(false);
            }
            long needed = Math.max(0, queued + inKernel - UNCOUNTED_BYTES);
            granted = take(app, needed - bytes, granted);
            bytes = granted ? needed : 0;
        }

        /** A sender that waits for the reply would wait in vain, just because earlier uploads have enlarged its buffer. */
        void shrinkEmptyBuffer() {
            if (!granted && sender.isOpen() && Objects.equals(sender.config().getOption(SO_MEMINFO), 0)) {
                fixBufferAt(UNCOUNTED_BYTES / 2);
            }
        }

        boolean isGranted() {
            return granted;
        }

        void release() {
            update(0, 0);
        }

        private int bufferBytes() {
            return sender.config().getOption(ChannelOption.SO_RCVBUF);
        }

        private void lockBuffer(boolean lock) {
            if (lock == locked || !sender.isOpen()) {
                return;
            }
            try {
                sender.config().setOption(SO_BUF_LOCK, lock ? SOCK_RCVBUF_LOCK : 0);
            } catch (ChannelException _) {
                // Before Linux 5.15 only a size locks it, and for good.
                fixBufferAt(bufferBytes());
            }
            locked = lock;
        }

        private void fixBufferAt(int size) {
            locked = true;
            sender.config().setOption(ChannelOption.SO_RCVBUF, size / 2); // The kernel doubles it.
        }
    }
}
