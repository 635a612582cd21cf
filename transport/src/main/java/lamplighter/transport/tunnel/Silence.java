package lamplighter.transport.tunnel;

/**
 * Judges from the kernel's counters whether a connection's peer can no longer be heard. A peer that is only slow to read is never given
 * up. Behind its shut window the kernel asks ever more rarely, in the end every two minutes, so the peer's own keepalive counts too.
 */
final class Silence {
    /** The time between two readings. */
    static final int GAP_SECONDS = 5;

    /** They span the longest lease, after which an edge gives up a silent box's connections in any case. */
    private static final int SILENT_READINGS = 5;

    /**
     * @param segmentsIn counts the peer's probes too
     * @param millisSinceAck since the last segment that was no probe
     * @param awaitsAnswer whether a retransmission or a probe is unanswered
     * @param isReading if not, the peer may have data behind this end's shut window, and then it sends no keepalive
     */
    record Reading(int segmentsIn, long millisSinceAck, boolean awaitsAnswer, boolean isReading) {}

    private Reading last = new Reading(0, 0, false, true);
    private int silent;
    private int silentThoughRead;

    /** A proxy between the two ends passes no keepalive on. */
    private boolean peerProbes;

    boolean isLostAfter(Reading now) {
        boolean isHeard = now.segmentsIn() != last.segmentsIn();
        peerProbes |= isHeard && now.isReading() && now.millisSinceAck() > 2 * GAP_SECONDS * 1000;
        silent = isHeard ? 0 : silent + 1;
        silentThoughRead = isHeard || !now.isReading() ? 0 : silentThoughRead + 1;
        // A probe that is seen only once may have been sent this instant.
        boolean isUnanswered = last.awaitsAnswer() && now.awaitsAnswer();
        last = now;
        return (isUnanswered && silent >= SILENT_READINGS) || (peerProbes && silentThoughRead >= SILENT_READINGS);
    }
}
