package lamplighter.simulator.store;

/** What can befall one request. */
public enum RequestFault {
    /** Waits 2 to 30 s, and is then carried out. */
    STALL(1e-4),
    /** A 500, without effect. */
    ERROR_BEFORE(5e-4),
    /** A 500, though it was carried out. */
    ERROR_AFTER(5e-4),
    /** Never arrives. */
    REQUEST_LOST(5e-4),
    /** Is carried out, and never answered. */
    REPLY_LOST(5e-4),
    /** A 409 for a put, without effect. */
    CONFLICT(0),
    /** A 404 for a get, or for a put with If-Match, though the object is there. */
    FALSE_404(0),
    /** Fails at once for the caller, and is carried out up to four minutes later. */
    LANDS_LATE(0),
    /** A balancer sends it a second time, so a put that lands is answered with 412. */
    REPEATED(0),
    /** A throttle, though it was carried out, as Azure's {@code OperationTimedOut} may be. */
    THROTTLED_AFTER(0);

    private final double referenceShare;

    RequestFault(double referenceShare) {
        this.referenceShare = referenceShare;
    }

    /** The share of requests that it befalls in the reference profile. */
    public double referenceShare() {
        return referenceShare;
    }
}
