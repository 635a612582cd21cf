package lamplighter.runner.run;

/** A run's connections to anything but its box, once its processes are gone. The kernel goes on sending what those had written. */
public interface Connections {
    /** Whether a peer has yet to acknowledge some of that. It is true if the kernel does not say. */
    boolean areSending();

    /** Whether none of it can ever leave, so that waiting for it is of no use. */
    default boolean areStuck() {
        return false;
    }

    /** Drops what is unsent, logs that, and resets those peers. No data of the run leaves afterwards. It may wait for a lock of the whole machine. */
    void cut();

    /** In place of {@link #cut}, once they are not sending: frees what they held. */
    default void release() {}
}
