/**
 * How a cluster moves to another bucket while it serves. It happens beneath {@link lamplighter.protocol.kernel.bucket.Bucket},
 * one key at a time, so the rest of the protocol sees one bucket throughout: one in which every object gets a new stamp and
 * perhaps a new tag, and whose clock steps once. {@code testing/models/move.pml} checks that.
 */
package lamplighter.protocol.state.move;
