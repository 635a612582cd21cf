/**
 * Serves a {@link lamplighter.volume.tree.Tree} through the kernel's FUSE protocol ({@code linux/fuse.h}), with no library between.
 *
 * <p>Only the kernel changes a mounted tree, so it may cache names, attributes, listings and pages for ever. It also checks
 * permissions and keeps locks, and is told to send no call for {@code open} or {@code close}. So a read that it has seen before never
 * comes here. It has no write-back cache: every {@code write} comes here before it returns.
 */
package lamplighter.keeper.fuse;
