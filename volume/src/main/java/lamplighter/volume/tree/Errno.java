package lamplighter.volume.tree;

/** Linux's error numbers. */
public enum Errno {
    EPERM(1),
    ENOENT(2),
    EIO(5),
    EEXIST(17),
    ENOTDIR(20),
    EISDIR(21),
    EINVAL(22),
    ENOSPC(28),
    ENAMETOOLONG(36),
    ENOSYS(38),
    ENOTEMPTY(39),
    EOPNOTSUPP(95),
    ESTALE(116);

    private final int number;

    Errno(int number) {
        this.number = number;
    }

    public int number() {
        return number;
    }
}
