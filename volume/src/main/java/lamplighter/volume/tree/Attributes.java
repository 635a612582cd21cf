package lamplighter.volume.tree;

import org.jspecify.annotations.Nullable;

/** What one call sets. Null leaves a value as it is. */
public record Attributes(
        @Nullable Integer permissions,
        @Nullable Integer uid,
        @Nullable Integer gid,
        @Nullable Long size,
        @Nullable Long accessed,
        @Nullable Long modified) {

    /** Many images run {@code chown -R} or {@code chmod} at every start. That should cost no save. */
    boolean changeNothingOf(Inode inode) {
        return (permissions == null || (permissions & Inode.PERMISSIONS) == (inode.mode & Inode.PERMISSIONS))
                && (uid == null || uid == inode.uid)
                && (gid == null || gid == inode.gid)
                && size == null
                && accessed == null
                && modified == null;
    }
}
