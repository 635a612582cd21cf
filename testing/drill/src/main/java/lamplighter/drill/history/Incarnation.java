package lamplighter.drill.history;

import java.util.HashMap;
import java.util.Map;
import lamplighter.drill.record.StoreWrite;
import lamplighter.drill.record.Time;

/** One run of an agent, as the store saw it. What has not happened is at {@code Time.NEVER}. */
public final class Incarnation {
    private final long firstBeatAt;
    private final Map<Map.Entry<Integer, Long>, Long> disownedAt = new HashMap<>();
    private StoreWrite.Beat lastBeat;
    private long lastBeatAt;
    private long sealedAt = Time.NEVER;
    private boolean sealedItself;
    private String sealCause = "";
    private long leftRosterAt = Time.NEVER;

    Incarnation(long at, StoreWrite.Beat first) {
        firstBeatAt = at;
        lastBeatAt = at;
        lastBeat = first;
    }

    /** An eviction is neither a beat nor a seal, and nothing counts after the seal. */
    void apply(StoreWrite write, StoreWrite.Beat beat) {
        if (isSealed()) {
            return;
        }
        if (beat.sealed()) {
            sealedAt = write.at();
            sealedItself = write.isBy(box());
            sealCause = beat.cause();
        } else if (!beat.evicted()) {
            lastBeat = beat;
            lastBeatAt = write.at();
            write.disowned().forEach(tenure -> disownedAt.putIfAbsent(tenure, write.at()));
        }
    }

    /** When its beat first gave up that slot at that generation. */
    long disownedAt(int slot, long generation) {
        return disownedAt.entrySet().stream()
                .filter(said -> said.getKey().getKey() == slot && said.getKey().getValue() >= generation)
                .mapToLong(Map.Entry::getValue)
                .min()
                .orElse(Time.NEVER);
    }

    void leftRoster(long at) {
        leftRosterAt = at;
    }

    public static String name(String box, String incarnation) {
        return box + "/" + incarnation;
    }

    /** {@code BOX/INCARNATION}. */
    public String name() {
        return name(box(), lastBeat.incarnation());
    }

    public String box() {
        return lastBeat.box();
    }

    public StoreWrite.Beat lastBeat() {
        return lastBeat;
    }

    public long firstBeatAt() {
        return firstBeatAt;
    }

    public long lastBeatAt() {
        return lastBeatAt;
    }

    public boolean isSealed() {
        return sealedAt != Time.NEVER;
    }

    public long sealedAt() {
        return sealedAt;
    }

    /** Whether its agent or its guard wrote the seal. */
    public boolean sealedItself() {
        return sealedItself;
    }

    public String sealCause() {
        return sealCause;
    }

    public long leftRosterAt() {
        return leftRosterAt;
    }
}
