/**
 * A volume's files in memory, with no I/O: the {@link lamplighter.volume.tree.Tree} of names and inodes, where each byte of
 * each file is kept, and the {@link lamplighter.volume.tree.Index} that stores all that.
 *
 * <p>A file is a list of extents, each a range of bytes in a <i>pack</i>. New bytes gather in memory, and are then sealed into a
 * pack, which becomes one immutable object in the bucket. Extents begin and end at any byte, so a write never reads first, and a
 * small file takes only its own size.
 *
 * <p>Names are any bytes, held one to a character (ISO 8859-1). Owners are the container's ids. Times are nanoseconds since 1970.
 * One thread uses a tree.
 */
package lamplighter.volume.tree;
