package lamplighter.protocol.bucket;

/** A call with no verdict. If it was a write, it may have landed, or may land after our next read (rule 2). */
public record Failure(Kind kind, String reason) implements GetResult, PutResult, ListResult, DeleteResult {
    public enum Kind {
        /** 503 {@code SlowDown} or 429: the bucket is there, and wants fewer requests. */
        THROTTLED,
        /** No connection, no reply, a 5xx, or a 409 from overlapping writes. */
        UNAVAILABLE,
        /** Wrong credentials, region or permissions, or a request the store does not support. Needs a person. */
        REJECTED
    }
}
