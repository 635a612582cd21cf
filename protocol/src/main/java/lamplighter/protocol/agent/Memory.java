package lamplighter.protocol.agent;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lamplighter.protocol.agent.slots.SeenBinding;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.roster.DamageReport;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/**
 * Where a box keeps how far the bucket had come, so that it can tell after a restart that the bucket has gone back
 * (rule 3). What is kept may be late or lost: it can only stop a fleet, never let anything be served.
 */
public interface Memory {
    Memory NONE = new Memory() {
        @Override
        public Optional<Seen> recall() {
            return Optional.empty();
        }

        @Override
        public void keep(Seen seen) {}
    };

    /**
     * @param bindings by slot, as seen since the roster's floor was last raised
     * @param saves of the volumes that it had open
     */
    record Seen(
            RosterHead.Position roster,
            @Nullable DamageReport damage,
            Map<Integer, SeenBinding> bindings,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Saves> saves) {
        public Seen {
            bindings = Map.copyOf(bindings);
        }
    }

    /** What was last kept before this agent started, if the bucket had the same address then. */
    Optional<Seen> recall();

    /** The same if it had another. That may have been a copy with a history of its own. */
    default Optional<Seen> recallElsewhere() {
        return Optional.empty();
    }

    /** It must not block. */
    void keep(Seen seen);
}
