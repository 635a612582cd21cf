package lamplighter.protocol.bucket;

/** The store's opaque name for one version of an object, without quotes. */
public record ETag(String value) {}
