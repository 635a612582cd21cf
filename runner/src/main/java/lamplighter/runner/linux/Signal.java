package lamplighter.runner.linux;

/** The signals that apps are sent, or may ignore. NONE only tests for a process. */
public enum Signal {
    NONE(0),
    INT(2),
    KILL(9),
    TERM(15),
    CONT(18),
    STOP(19);

    static final Libc SEND = new Libc("kill");

    final int number;

    Signal(int number) {
        this.number = number;
    }

    /** @param mask as {@code /proc/PID/stat} gives it */
    boolean isIn(String mask) {
        return (Long.parseUnsignedLong(mask) & (1L << (number - 1))) != 0;
    }

    /** False if there is no such process. */
    public boolean sendTo(long pid) {
        return SEND.call(pid, number) == 0;
    }

    /** False if the group has no process. */
    public boolean sendToGroup(long id) {
        return sendTo(-id);
    }
}
