package lamplighter.keeper.packets;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Finds the TCP connections on which a run sends and awaits nothing, as with metrics or log lines. Only what leaves is seen, but each packet
 * says how much has come back. A connection that is not known counts as awaited, which kills no app early.
 */
final class OneWayStreams {
    /** More than the parts of one request. */
    private static final int UNANSWERED = 8;

    private static final int MOST_STREAMS = 256;

    private record Ends(int address, int ports) {}

    /** @param unanswered the small packets with new data since something last came back, up to {@link #UNANSWERED} */
    private record Stream(int sequence, int acknowledged, int unanswered) {}

    /** The one that sent last is last. */
    private final SequencedMap<Ends, Stream> streams = new LinkedHashMap<>();

    /**
     * Call it for each packet that is more than an acknowledgement.
     *
     * @param tcp where that header begins
     * @param isSmall false for a packet of an upload, whose sender waits for the window
     */
    boolean isOneWay(ByteBuffer ip, int tcp, boolean isSmall) {
        var ends = new Ends(ip.getInt(16), ip.getInt(tcp));
        int sequence = ip.getInt(tcp + 4);
        int acknowledged = ip.getInt(tcp + 8);
        Stream before = streams.get(ends);
        var now = new Stream(sequence, acknowledged, 0);
        if (before != null && before.acknowledged() == acknowledged && isSmall) {
            // The kernel repeats a packet that is held for long, and its sender may well be waiting.
            now = sequence - before.sequence() > 0
                    ? new Stream(sequence, acknowledged, Math.min(UNANSWERED, before.unanswered() + 1))
                    : before;
        }
        streams.putLast(ends, now);
        if (streams.size() > MOST_STREAMS) {
            streams.pollFirstEntry();
        }
        return now.unanswered() == UNANSWERED;
    }
}
