/**
 * How a volume is kept in the bucket: one head, and many immutable objects. What is inside them is the file system's business.
 *
 * <p>Start at {@link lamplighter.volume.VolumeStore}. Nothing here is thread-safe: every call and every reply belongs to the
 * scheduler of the context that was handed in. A reply may come before the call returns.
 */
package lamplighter.volume;
