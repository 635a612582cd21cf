package lamplighter.volume.tree;

/** A symbolic link. Only the kernel follows it. */
public final class Symlink extends Inode {
    private final String target;

    Symlink(String target) {
        super(SYMLINK | 0777);
        this.target = target;
    }

    public String target() {
        return target;
    }

    @Override
    public long size() {
        return target.length();
    }
}
