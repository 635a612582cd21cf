package lamplighter.simulator.check;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.roster.WriteTrouble;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.kernel.Timeline;

/** What has truly become of one incarnation. Times are true time. */
public final class IncarnationHistory {
    private final Agent agent;
    private final long bornAt;
    private final Map<Integer, SortedMap<Long, Long>> disownedAt = new HashMap<>();
    private Beat lastBeat;
    private long lastBeatAt;
    private long statedUntil;
    private long lostAt = Long.MIN_VALUE;
    private boolean sealed;
    private boolean unconfirmed;
    private boolean sealedByOthers;

    IncarnationHistory(Agent agent, Beat first, long now) {
        this.agent = agent;
        this.bornAt = now;
        this.lastBeat = first;
        beat(first, now);
    }

    public Agent agent() {
        return agent;
    }

    public String incarnation() {
        return lastBeat.incarnation();
    }

    /** The last that it wrote itself and that was stored. */
    public Beat lastBeat() {
        return lastBeat;
    }

    public long lastBeatAt() {
        return lastBeatAt;
    }

    /** When its deadlines start: at its last beat, or when the object that showed what became of it was lost. */
    long silentSince() {
        return Math.max(lastBeatAt, lostAt);
    }

    /** Whether its last beat was deleted or corrupted, so that nothing tells its age or its lease. */
    boolean isBeatLost() {
        return lostAt >= lastBeatAt;
    }

    void loseBeat(long now) {
        lostAt = now;
    }

    /** The least time for which its last beat must stand before a seal. */
    long shortestLease() {
        WitnessTerm witness = lastBeat.witnesses();
        long millis = Math.min(
                lastBeat.leaseMillis(),
                witness == null || witness.onlyToRide() ? Long.MAX_VALUE : witness.leaseMillis());
        return millis * Timeline.MILLISECOND;
    }

    /** The furthest that any of its beats reached. A later one that states less cannot take back its word to an edge. */
    long statedUntil() {
        return statedUntil;
    }

    /** When a stored beat first gave that tenure up, or the end of time. */
    long disownedAt(Binding binding) {
        return disownedAt
                .getOrDefault(binding.slot(), Collections.emptySortedMap())
                .tailMap(binding.generation())
                .values()
                .stream()
                .reduce(Long.MAX_VALUE, Math::min);
    }

    boolean hasDisownedAny() {
        return !disownedAt.isEmpty();
    }

    long bornAt() {
        return bornAt;
    }

    public boolean isSealed() {
        return sealed;
    }

    /** Sealed from another machine, which could only go by its lease. */
    public boolean isSealedByOthers() {
        return sealedByOthers;
    }

    /** Its clock has stood still, so it may misjudge its lease. Only the fencing of its commits is promised. */
    boolean isDeceived() {
        return agent.machine().clockStoodSince(bornAt);
    }

    void beat(Beat beat, long now) {
        lastBeat = beat;
        lastBeatAt = now;
        WriteTrouble trouble = beat.load().trouble();
        if (trouble != null) {
            trouble.disowned()
                    .forEach((slot, generation) -> disownedAt
                            .computeIfAbsent(slot, _ -> new TreeMap<>())
                            .putIfAbsent(generation, now));
        }
        statedUntil = Math.max(statedUntil, now + shortestLease());
    }

    /** Sealed with its last beat riding out, and not yet said to have stopped. It may serve, and its heirs must not. */
    public boolean isUnconfirmed() {
        return unconfirmed;
    }

    void setUnconfirmed(boolean value) {
        WitnessTerm term = lastBeat.witnesses();
        unconfirmed = value && term != null && term.ridesOut();
    }

    void seal(boolean byOthers) {
        sealed = true;
        sealedByOthers = byOthers;
    }

    @Override
    public String toString() {
        return lastBeat.profile().box() + "/" + incarnation();
    }
}
