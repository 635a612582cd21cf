package lamplighter.protocol.routing;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.Member;

/**
 * Tells an edge that has lost the bucket from an outage of the bucket itself, by the boxes' word.
 *
 * <p>In an outage nobody can change the catalog, so the edge's copy stays right. If the bucket goes on answering boxes
 * while this edge's reads hang, the copy may be wrong. So it may if no more than half of the boxes are heard,
 * since those may be cut off along with the edge.
 */
final class Staleness {
    enum Level {
        CURRENT,
        /** The edge is unready. */
        CUT_OFF,
        /** The same, for want of most boxes' word: the bucket may be well. */
        ISOLATED,
        /** A box or another edge has seen a newer catalog, and balancers have had time to take this one out. It serves nothing. */
        OUTDATED
    }

    /** Several times the longest back-off of a read, since the bucket may return for the boxes first. */
    private static final Duration CUT_OFF_AFTER = Duration.ofSeconds(15);

    private static final Duration OUTDATED_AFTER = Duration.ofSeconds(30);
    /** Some box reads the roster more often than this. A longer gap in their answers was an outage, and the count starts again. */
    private static final Duration LONGEST_GAP = Duration.ofSeconds(8);

    /** A read that takes longer is not just the next poll. */
    private static final Duration BLIND_AFTER = Duration.ofSeconds(1);

    private static final Duration QUERY_GAP = Duration.ofSeconds(1);

    private static final int FEW_BOXES = 10;

    private final Context context;
    /** By the member's number. */
    private final Map<Integer, LocalTick> heardAt = new HashMap<>();

    private LocalTick queriedAt = LocalTick.LONG_AGO;
    private LocalTick boxesAnsweredSince = LocalTick.LONG_AGO;
    private LocalTick boxesAnsweredAt = LocalTick.LONG_AGO;
    private volatile long newestCatalog = -1;
    private volatile boolean isBlind;

    /** By the member's number: when the bucket last answered it, if it does not know that to have been luck. */
    private final Map<Integer, LocalTick> workedAt = new HashMap<>();

    private boolean mayBeBehind;
    private volatile Level level = Level.CURRENT;

    Staleness(Context context) {
        this.context = context;
    }

    /** Any thread may ask. */
    Level level() {
        return level;
    }

    /** The roster has a new floor. A recovery may lower the catalog's version, and the boxes repeat theirs in every word. */
    void recovered() {
        newestCatalog = -1;
    }

    /** Whether a box knows of a newer catalog than that, which this edge cannot read. Any thread may ask. */
    boolean isBehind(long catalog) {
        return isBlind && newestCatalog > catalog;
    }

    void left(Member member) {
        heardAt.remove(member.number());
        workedAt.remove(member.number());
    }

    void heard(Member member, ToEdge.Word word) {
        heardAt.put(member.number(), context.now());
        LocalTick answered = context.now().minus(Duration.ofMillis(word.bucketAgeMillis()));
        if (boxesAnsweredAt.plus(LONGEST_GAP).isBefore(answered)) {
            boxesAnsweredSince = answered;
        }
        boxesAnsweredAt = boxesAnsweredAt.orLater(answered);
        if (!word.readsFail()) {
            workedAt.merge(member.number(), answered, LocalTick::orLater);
        }
        newestCatalog = Math.max(newestCatalog, word.catalog());
    }

    /** When the bucket last worked for the boxes. Among many, one may have been too lucky to know that most reads fail. */
    private LocalTick workedFor(int boxes) {
        return workedAt.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(boxes > FEW_BOXES ? 1 : 0)
                .findFirst()
                .orElse(LocalTick.LONG_AGO);
    }

    /** Whether to ask the box that gave this word for the catalog's version. It may be that no edge can read it. */
    boolean takesQuery(ToEdge.Word word) {
        boolean due = (level == Level.CUT_OFF || (mayBeBehind && level != Level.OUTDATED))
                && context.elapsed(queriedAt, QUERY_GAP)
                && word.bucketAgeMillis() < LONGEST_GAP.toMillis();
        queriedAt = due ? context.now() : queriedAt;
        return due;
    }

    /**
     * @param unanswered for how long a read of the roster or the catalog has been under way
     * @param fromDisk whether the catalog is one that was saved before this edge started
     */
    void review(Duration unanswered, boolean fromDisk, long catalog, int boxes) {
        Level before = level;
        isBlind = fromDisk || unanswered.compareTo(BLIND_AFTER) >= 0;
        if (unanswered.compareTo(CUT_OFF_AFTER) < 0 && !fromDisk) {
            level = Level.CURRENT;
            mayBeBehind = false;
        } else {
            Duration missed = boxesAnsweredAt.since(
                    boxesAnsweredSince.orLater(context.now().minus(unanswered)));
            mayBeBehind = missed.compareTo(CUT_OFF_AFTER) >= 0;
            if (missed.compareTo(OUTDATED_AFTER) >= 0 && newestCatalog > catalog) {
                level = Level.OUTDATED;
            } else if (level == Level.CURRENT || level == Level.ISOLATED) {
                long heard = heardAt.values().stream()
                        .filter(at -> !context.elapsed(at, CUT_OFF_AFTER))
                        .count();
                Level unproven = 2 * heard > boxes ? Level.CURRENT : Level.ISOLATED;
                level = missed.minus(boxesAnsweredAt.since(workedFor(boxes))).compareTo(CUT_OFF_AFTER) >= 0
                        ? Level.CUT_OFF
                        : unproven;
            }
        }
        if (level != before) {
            context.report(Event.STATE_CHANGED, describe(level));
        }
    }

    static String describe(Level level) {
        return switch (level) {
            case CURRENT -> "this edge reaches the bucket, or the boxes, again";
            case CUT_OFF -> "this edge cannot read the bucket, though boxes can";
            case ISOLATED -> "this edge reaches neither the bucket nor most of the boxes";
            case OUTDATED -> "this edge cannot read the bucket, and refuses all requests: its catalog is out of date";
        };
    }
}
