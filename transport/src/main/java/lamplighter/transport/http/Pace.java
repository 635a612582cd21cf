package lamplighter.transport.http;

/** Reports one transfer to its loop's {@link BandwidthScheduler}, and knows whether it must wait for its turn. */
final class Pace {
    private final BandwidthScheduler bandwidth;
    private final Runnable changed;
    private int unreportedBytes;
    private boolean awaitsTurn;

    /** @param changed called when {@link #awaitsTurn} has changed */
    Pace(BandwidthScheduler bandwidth, Runnable changed) {
        this.bandwidth = bandwidth;
        this.changed = changed;
    }

    /** @param bytes as {@link BandwidthScheduler#costOf} counts them */
    void moved(String app, int bytes) {
        unreportedBytes += bytes;
        if (unreportedBytes >= BandwidthScheduler.STEP_BYTES && !awaitsTurn) {
            awaitsTurn = bandwidth.mustPause(app, unreportedBytes, this::takeTurn);
            unreportedBytes = 0;
            if (awaitsTurn) {
                changed.run();
            }
        }
    }

    private void takeTurn() {
        awaitsTurn = false;
        changed.run();
    }

    boolean awaitsTurn() {
        return awaitsTurn;
    }
}
