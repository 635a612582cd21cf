package lamplighter.volume.tree;

/** A call fails as it would on a disk. It is thrown before anything has changed. */
public final class Refusal extends Exception {
    private final Errno errno;

    public Refusal(Errno errno) {
        super(errno.name(), null, false, false);
        this.errno = errno;
    }

    public Errno errno() {
        return errno;
    }

    /** Throws if the condition holds. */
    public static void when(boolean condition, Errno errno) throws Refusal {
        if (condition) {
            throw new Refusal(errno);
        }
    }
}
