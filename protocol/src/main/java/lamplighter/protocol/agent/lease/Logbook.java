package lamplighter.protocol.agent.lease;

import java.util.Optional;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.time.LocalTick;
import org.jspecify.annotations.Nullable;

/**
 * Where a box notes each beat that has landed, so that its next agent can tell the age of its {@link Predecessor}'s last. An entry may
 * be late, lost or copied to another machine.
 */
public interface Logbook {
    Logbook NONE = new Logbook() {
        @Override
        public Optional<Found> found() {
            return Optional.empty();
        }

        @Override
        public void landed(String incarnation, long sequence, LocalTick by) {}
    };

    /**
     * One run of a machine or a container, and so one clock.
     *
     * @param hardware what the machine calls itself whichever disk it has, if that is known. Its clones may say the same.
     */
    record Boot(String id, @Nullable String hardware) {}

    record Entry(String incarnation, long sequence, Boot boot, LocalTick landedBy) implements Checksum.Required {}

    /**
     * An entry as an agent finds it at its start.
     *
     * @param boot this agent's
     * @param changed when the file was last written or copied, by the wall clock. It can only put a seal off.
     */
    record Found(Entry entry, Boot boot, LocalTick bootBegan, LocalTick changed) {}

    Optional<Found> found();

    /** It must not block. */
    void landed(String incarnation, long sequence, LocalTick by);
}
