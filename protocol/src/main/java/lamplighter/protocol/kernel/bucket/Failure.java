package lamplighter.protocol.kernel.bucket;

/**
 * A call with no verdict. If it was a write, it may have landed, or may land after our next read (rule 2).
 *
 * @param mayPass whether the same call may succeed later with nobody's help, as it may after some rejections too
 */
public record Failure(Kind kind, String reason, boolean mayPass)
        implements GetResult, PutResult, ListResult, DeleteResult {
    /** Ends the reason if the cluster's bucket does not exist. */
    public static final String IF_NO_BUCKET =
            " (check --bucket and the store; run 'lamplighter init' for a new cluster, or 'lamplighter recover' if the bucket was deleted)";

    public Failure(Kind kind, String reason) {
        this(kind, reason, kind != Kind.REJECTED);
    }

    /** The same for a call to that {@code volume-bucket}, which says nothing about the cluster's own bucket. */
    public Failure atVolumeBucket(String url) {
        return new Failure(
                kind,
                reason.replace(IF_NO_BUCKET, " (check that it exists)") + ", at the volume bucket " + url,
                mayPass);
    }

    /** Whether the store keeps that object in an archive, from which only an operator can bring it back. */
    public boolean saysArchived() {
        return reason.startsWith("403 InvalidObjectState") || reason.startsWith("409 BlobArchived");
    }

    public enum Kind {
        /** The bucket is there, and wants fewer requests. Such a write may land too: Azure's {@code OperationTimedOut} is one. */
        THROTTLED,
        /** No connection, no reply, a 5xx, or a 409 from overlapping writes. */
        UNAVAILABLE,
        /** A wrong bucket, credentials, region or permissions, or a request that the store does not support. */
        REJECTED
    }
}
