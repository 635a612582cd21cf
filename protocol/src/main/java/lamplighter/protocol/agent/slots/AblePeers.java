package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Member;

/**
 * Tells a {@linkplain BindingAccess stuck} box whether another could do better, by that box's own word in its beat. Without it, a
 * slot that serves is kept: one wrong policy on the bucket must not darken the fleet (rule 20).
 */
final class AblePeers {
    /** A box looks for peers once it has been stuck for this long, and believes one for as long. A new policy takes time to spread. */
    private static final Duration SPAN = Duration.ofSeconds(10);

    private static final Set<BoxState> NO_BETTER = Set.of(BoxState.UNREACHABLE, BoxState.DRAINING, BoxState.EVICTED);

    private final OwnershipContext ownership;
    private final Context context;
    private final Map<Constraint, LocalTick> foundAt = new HashMap<>();
    private LocalTick unstuckAt;

    AblePeers(OwnershipContext ownership) {
        this.ownership = ownership;
        this.context = ownership.context();
        unstuckAt = context.now();
    }

    /** Whether this box is stuck, and one on which the slot's apps may run is not. */
    boolean couldTake(int slot) {
        return !foundAt.isEmpty() && isFound(constraintOf(slot), SPAN);
    }

    /** At each beat. */
    void review(boolean stuck, Stream<Integer> held) {
        if (!stuck) {
            unstuckAt = context.now();
            foundAt.clear();
        } else if (context.elapsed(unstuckAt, SPAN)) {
            held.map(this::constraintOf)
                    .distinct()
                    .filter(constraint -> !isFound(constraint, SPAN.dividedBy(2)))
                    .forEach(this::askOne);
        }
    }

    private boolean isFound(Constraint constraint, Duration within) {
        return !context.elapsed(foundAt.getOrDefault(constraint, LocalTick.LONG_AGO), within);
    }

    private Constraint constraintOf(int slot) {
        return ownership.roster().classOf(slot).constraint();
    }

    private void askOne(Constraint constraint) {
        List<Member> peers = ownership.roster().members().stream()
                .filter(peer -> peer.number() != ownership.self().number()
                        && !peer.isStuck()
                        && !NO_BETTER.contains(peer.state())
                        && peer.profile().meets(constraint))
                .toList();
        if (peers.isEmpty()) {
            return;
        }
        String box = peers.get(context.random().nextInt(peers.size())).box();
        LocalTick asked = context.now();
        context.bucket().get(Beat.key(box), null, result -> {
            if (result instanceof GetResult.Found found && unstuckAt.isBefore(asked)) {
                Beat.decode(box, found.body())
                        .filter(beat -> beat.load().provesAccess()
                                && beat.verdict() == null
                                && found.now().since(found.modified()).compareTo(beat.lease()) < 0)
                        .ifPresent(_ -> foundAt.put(constraint, asked));
            }
        });
    }
}
