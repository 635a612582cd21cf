package lamplighter.protocol.state.move;

import lamplighter.protocol.kernel.bucket.Bucket;

/** Opens other buckets with this node's own credentials. */
public interface Buckets {
    /** The whole bucket. If it cannot be opened, every call to it fails with the reason. */
    Bucket open(BucketAddress address);
}
