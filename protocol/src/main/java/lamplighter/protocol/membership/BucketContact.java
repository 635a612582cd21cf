package lamplighter.protocol.membership;

/** A node's regular writes, by which it knows as a warden when the bucket was working. */
public interface BucketContact {
    OutageGrace grace();

    /** A warden writes more often, to know that more exactly. */
    void onDuty(boolean duty);

    /** Whether the node may stand for warden yet. */
    boolean isReady();
}
