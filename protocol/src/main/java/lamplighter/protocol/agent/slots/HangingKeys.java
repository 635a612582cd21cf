package lamplighter.protocol.agent.slots;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.WriteTrouble;
import org.jspecify.annotations.Nullable;

/**
 * Finds a slot whose keys fail for its owner alone. The owner {@linkplain BindingAccess tests} them, and names the slot in its beat. A few
 * peers then make the same test. The slot goes only if one of them passes: a key that the store has locked is no better on another box (rule 20).
 *
 * <p>A box names one slot of its own, and tests one of another's, at a time. One that has closed for another reason needs no test, since it goes anyway.
 */
final class HangingKeys {
    private static final int PEERS = 3;

    private record Test(int slot, BindingAccess access) {}

    private final OwnershipContext ownership;
    private final Context context;
    private final Runnable beatSoon;

    /** A test that has failed goes on until it passes, even once its slot has gone. */
    private final Map<Integer, BindingAccess> failed = new TreeMap<>();

    private @Nullable Test own;
    private @Nullable Test anothers;
    private LocalTick noPeerPassedAt;

    HangingKeys(OwnershipContext ownership, Runnable beatSoon) {
        this.ownership = ownership;
        this.context = ownership.context();
        this.beatSoon = beatSoon;
        noPeerPassedAt = context.now();
    }

    WriteTrouble.@Nullable Keys said() {
        var keys = new WriteTrouble.Keys(
                failing(), anothers != null && anothers.access().isProven() ? anothers.slot() : null);
        return keys.equals(WriteTrouble.Keys.NONE) ? null : keys;
    }

    private @Nullable Integer failing() {
        return own != null && own.access().isStuck() ? own.slot() : null;
    }

    /** The last agent's test of that slot had failed. */
    void inheritFailure(int slot) {
        var test = new BindingAccess(ownership, slot, beatSoon);
        test.inheritStuck();
        failed.put(slot, test);
    }

    boolean fails(int slot) {
        return failed.containsKey(slot);
    }

    /** The end of a fault that all shared takes time to reach this box too. */
    boolean peerCouldTake(int slot) {
        return Objects.equals(failing(), slot) && context.elapsed(noPeerPassedAt, AblePeers.TO_CATCH_UP);
    }

    /** At each beat. */
    void review(List<Holding> hanging, LocalTick beatsSteadySince) {
        Roster roster = ownership.roster();
        own = aim(
                own,
                hanging.stream()
                        .filter(holding -> holding.isOpen() || holding.wasGivenUp())
                        .map(Holding::slot)
                        .findFirst());
        if (own != null) {
            own.access().beatLanded(true, beatsSteadySince);
            failed.putIfAbsent(own.slot(), own.access());
        }
        failed.values().removeIf(test -> !test.isStuck());
        anothers = aim(
                anothers,
                roster.members().stream()
                        .filter(owner -> owner.trouble() != null)
                        .flatMap(owner -> askedBy(owner, roster).stream())
                        .findFirst());
        if (anothers != null) {
            anothers.access().rosterChanged(true);
        }
        Integer slot = failing();
        if (slot == null
                || roster.members().stream()
                        .noneMatch(peer -> slot.equals(peer.saidOfKeys().passes()))) {
            noPeerPassedAt = context.now();
        }
    }

    private Optional<Integer> askedBy(Member owner, Roster roster) {
        return Optional.ofNullable(owner.saidOfKeys().fails())
                .filter(slot -> roster.members().stream()
                        .filter(peer -> peer.number() != owner.number()
                                && peer.state() == BoxState.SERVING
                                && !roster.isDrained(peer.profile())
                                && peer.profile().meets(roster.classOf(slot).constraint()))
                        .limit(PEERS)
                        .anyMatch(peer -> peer.number() == ownership.self().number()));
    }

    private @Nullable Test aim(@Nullable Test test, Optional<Integer> slot) {
        if (test != null) {
            if (slot.equals(Optional.of(test.slot()))) {
                return test;
            } else if (!failed.containsValue(test.access())) {
                test.access().end();
            }
        }
        return slot.map(next -> new Test(next, new BindingAccess(ownership, next, beatSoon)))
                .orElse(null);
    }
}
