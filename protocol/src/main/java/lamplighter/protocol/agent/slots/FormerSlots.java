package lamplighter.protocol.agent.slots;

import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.cluster.Deadlines;

/**
 * The slots that have left this incarnation, and that no other is known to have claimed (rule 3). Its beats go on stating their sequences,
 * since a store that forgets a release leaves the slot with an owner that does not serve it. Once an heir has had the time to claim a slot,
 * the binding is read, which shows the claim or the forgotten release.
 */
final class FormerSlots {
    private final Context unhurried;
    private final SlotReads reads;

    /** The generation at which each one left. */
    private final SortedMap<Integer, Long> generations = new TreeMap<>();

    private CompletableFuture<Void> reading = Futures.done();

    FormerSlots(Context unhurried, SlotReads reads) {
        this.unhurried = unhurried;
        this.reads = reads;
    }

    SortedMap<Integer, Long> all() {
        return generations;
    }

    void add(int slot, long generation) {
        generations.put(slot, generation);
        unhurried.after(Deadlines.REBOUND, () -> reading = reading.thenCompose(_ -> read(slot, generation)));
    }

    /** The slot has come back. */
    void remove(int slot) {
        generations.keySet().remove(slot);
    }

    private CompletableFuture<Void> read(int slot, long generation) {
        return !Objects.equals(generations.get(slot), generation)
                ? Futures.done()
                : reads.hasPassed(slot, generation, unhurried).thenAccept(isClaimed -> {
                    if (generations.remove(slot, generation) && !isClaimed) {
                        add(slot, generation);
                    }
                });
    }
}
