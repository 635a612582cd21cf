package lamplighter.protocol.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import lamplighter.protocol.time.LocalTick;

/**
 * When the bucket was working, as this box's own beats show. After an outage every beat looks old, so a warden seals
 * nobody until the bucket has worked for long enough that the living could have beaten. The time adds up across
 * interruptions, so a flapping bucket does not put off a seal for ever.
 */
public final class OutageGrace {
    private static final Duration PROMPT = Duration.ofMillis(450);
    private static final Duration LABOURED = Duration.ofSeconds(4);
    /** A beat speaks for this long before it was sent, and so not for a pause of our own. */
    private static final Duration REACH = Duration.ofMillis(1100);

    private static final double WORTH_OF_THROTTLED_TIME = 0.3;
    private static final double WORTH_OF_SLOW_TIME = 0.45;
    private static final int SPELLS_KEPT = 128;

    private record Spell(LocalTick from, LocalTick to, double worth) {}

    private final Deque<Spell> spells = new ArrayDeque<>();
    private LocalTick lastLanded = LocalTick.LONG_AGO;
    private LocalTick lastOutage = LocalTick.LONG_AGO;

    void beatLanded(LocalTick firstSent, LocalTick now, boolean throttled) {
        Duration took = now.since(firstSent);
        if (took.compareTo(LABOURED) > 0) {
            lastOutage = now;
        } else {
            double worth = throttled ? WORTH_OF_THROTTLED_TIME : took.compareTo(PROMPT) > 0 ? WORTH_OF_SLOW_TIME : 1;
            spells.addFirst(new Spell(lastLanded.orLater(firstSent.minus(REACH)), now, worth));
            if (spells.size() > SPELLS_KEPT) {
                spells.removeLast();
            }
        }
        lastLanded = now;
    }

    public boolean workedFor(Duration needed, LocalTick since) {
        double nanos = 0;
        for (Spell spell : spells) {
            if (!since.isBefore(spell.to()) || nanos >= needed.toNanos()) {
                break;
            }
            nanos += spell.worth()
                    * (spell.to().nanos() - spell.from().orLater(since).nanos());
        }
        return nanos >= needed.toNanos();
    }

    public LocalTick lastLanded() {
        return lastLanded;
    }

    /** When a beat last got through after a long struggle. */
    public LocalTick lastOutage() {
        return lastOutage;
    }
}
