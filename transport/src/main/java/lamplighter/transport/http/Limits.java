package lamplighter.transport.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.handler.codec.http.HttpDecoderConfig;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * The bounds on one relay. Timeouts are checked once a second.
 *
 * @param connections incoming connections; more are refused as overloaded
 * @param sockets incoming and upstream connections together
 * @param headerBytes all the headers of one request or reply; the request line may take half as many more
 * @param bodyBytes one request's body
 * @param head from a request's first byte to the end of its headers
 * @param idle an incoming connection between requests
 * @param stall a client that neither sends its body nor reads its reply
 * @param reply an upstream that has not begun its reply
 * @param quiet a begun reply or a WebSocket on which nothing moves
 * @param upstreamIdle a pooled connection. Keep it below the upstream's own, or that may close it under a request.
 */
public record Limits(
        int connections,
        int sockets,
        int headerBytes,
        long bodyBytes,
        Duration head,
        Duration idle,
        Duration stall,
        Duration reply,
        Duration quiet,
        Duration upstreamIdle) {

    /** What a client may send to an edge. */
    public static final int CLIENT_HEADER_BYTES = 32 * 1024;

    /**
     * A box's peers are edges, which police the clients, so each bound here only backs up the edge's own. An app's
     * idle connection is given up after a second. Some descriptors always remain for the bucket and the guard.
     */
    public static final Limits BOX = new Limits(
            Math.min(20_000, percentOfDescriptors(50)),
            Math.min(60_000, percentOfDescriptors(82)),
            CLIENT_HEADER_BYTES + 4096,
            Long.MAX_VALUE,
            Duration.ofMinutes(1),
            Duration.ofMinutes(5),
            Duration.ofHours(1),
            Duration.ofHours(1),
            Duration.ofHours(2),
            Duration.ofSeconds(1));

    /** That much of the process's open-file limit. */
    public static int percentOfDescriptors(int percent) {
        long descriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? Math.min(unix.getMaxFileDescriptorCount(), Integer.MAX_VALUE)
                : Integer.MAX_VALUE;
        return (int) (descriptors * percent / 100);
    }

    /** 256 for a client. A parsed header costs about 128 bytes of memory, however short it was. */
    int headerCount() {
        return headerBytes / 128;
    }

    int lineBytes() {
        return headerBytes / 2;
    }

    HttpDecoderConfig decoding() {
        return new HttpDecoderConfig()
                .setMaxInitialLineLength(lineBytes())
                .setMaxHeaderSize(headerBytes)
                .setMaxChunkSize(Integer.MAX_VALUE);
    }
}
