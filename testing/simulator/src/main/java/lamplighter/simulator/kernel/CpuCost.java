package lamplighter.simulator.kernel;

/** What an agent's work costs where its machine has {@link Cores}. journal/short-of-cpu.md has the measurements. */
public enum CpuCost {
    AGENTS_START(3_000_000),
    GUARDS_START(1_200_000),
    /** Of a process that was idle, whose caches are cold. */
    WAKE(600),
    TASK(20),
    /** It stands for the work around it, which for a warden is judging one beat. */
    CLOCK_READING(1),
    /** To sign, send and read one of a process's first calls to the bucket, and compile the code that does. */
    EARLY_CALL(3000),
    CALL(600),
    HANDSHAKE(6000),
    SIGNATURE(3000),
    LINK_MESSAGE(300),
    /** Of a reply or a link message. */
    KILOBYTE(60);

    final long nanos;

    CpuCost(long micros) {
        nanos = 1000 * micros;
    }
}
