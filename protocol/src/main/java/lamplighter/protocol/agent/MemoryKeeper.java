package lamplighter.protocol.agent;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import lamplighter.protocol.agent.slots.Holdings;
import lamplighter.protocol.agent.slots.SeenBinding;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/** Carries what a box has seen of the bucket from one incarnation to the next, and through its {@link Memory} over restarts. */
final class MemoryKeeper {
    /** The whole is written each time, so a box with very many slots does that less often. */
    private static final int BINDINGS_A_SECOND = 1000;

    private final Context context;
    private final RosterFollower follower;
    private final Memory memory;
    private final Supplier<@Nullable Holdings> holdings;
    private final Map<Integer, SeenBinding> bindings = new HashMap<>();
    private RosterHead.@Nullable Position position;
    private List<Saves> saves = List.of();
    private Memory.@Nullable Seen kept;

    MemoryKeeper(Context context, RosterFollower follower, Memory memory, Supplier<@Nullable Holdings> holdings) {
        this.context = context;
        this.follower = follower;
        this.memory = memory;
        this.holdings = holdings;
        memory.recall().ifPresent(seen -> {
            position = seen.roster();
            bindings.putAll(seen.bindings());
            saves = seen.saves();
            follower.remember(seen.roster(), seen.damage());
        });
        memory.recallElsewhere().ifPresent(seen -> follower.rememberElsewhere(seen.roster()));
    }

    Map<Integer, SeenBinding> bindings() {
        return bindings;
    }

    List<Saves> saves() {
        return saves;
    }

    void start() {
        keep();
        context.after(Duration.ofSeconds(1 + bindings.size() / BINDINGS_A_SECOND), this::start);
    }

    /** After each read of the roster, and before any binding is judged under it. */
    void rosterRead() {
        RosterHead head = follower.head();
        if (head == null || (position != null && follower.report() != null)) {
            return;
        }
        if (position != null
                && (position.floor() != head.floor() || !position.cluster().equals(head.cluster()))) {
            bindings.clear(); // A recovery has accepted whatever the bucket held.
        }
        if (position == null) {
            memory.recallElsewhere()
                    .filter(seen -> head.surelyFollows(seen.roster()))
                    .ifPresent(seen -> bindings.putAll(seen.bindings()));
        }
        position = head.position();
    }

    void keep() {
        rosterRead();
        Holdings held = holdings.get();
        if (held != null) {
            saves = held.saves().all();
        }
        if (position != null && follower.head() != null) {
            var seen = new Memory.Seen(position, follower.report(), bindings, saves);
            if (!seen.equals(kept)) {
                kept = seen;
                memory.keep(seen);
            }
        }
    }
}
