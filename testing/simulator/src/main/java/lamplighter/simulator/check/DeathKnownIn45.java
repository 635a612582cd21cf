package lamplighter.simulator.check;

import static lamplighter.simulator.kernel.Timeline.SECOND;
import static lamplighter.simulator.kernel.World.seconds;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.SimulatedFleet;

/**
 * Every box that can reach the bucket knows of a death within 45 s of the last stored beat; or, where that is later,
 * within 15 s of the bucket's return to it.
 *
 * <p>An agent that has just started can vouch for no time before that, so it has 45 s from reaching the bucket. A box
 * that was not following the roster before the death, has restarted since with no chance to read it, or has seen a
 * clock jump, cannot date the last beat and must watch
 * it for a whole lease. For that box, a lease above 8 s lengthens the 15 s by as much. A beat that is lost
 * counts as one that was stored at that moment, states the longest lease, and cannot be dated.
 */
final class DeathKnownIn45 extends Checker {
    private static final Duration SWEEP = Duration.ofMillis(250);
    private static final long DEADLINE = 45 * SECOND - SWEEP.toNanos();
    private static final long AFTER_RETURN = 15 * SECOND - SWEEP.toNanos();

    private static final long BEYOND_A_WATCH = AFTER_RETURN - 8 * SECOND;

    /** The roster takes two calls. */
    private static final long FIRST_READ = 3 * SECOND / 4;

    /** A call that was lost in a cut is sent again within 2.5 s. */
    private static final long READ_AFTER_A_CUT = 3 * SECOND;

    /** Three slow calls. An agent that is given a former address and has not reached the cluster in this time counts as if it had. */
    private static final long TO_FOLLOW_A_MOVE = 2 * SECOND;

    private static final long TOO_YOUNG_TO_DATE = 3 * SECOND;

    private record Admitted(Member member, IncarnationHistory life) {}

    /** Everyone who was ever admitted, until no box can still believe in them. */
    private final List<Admitted> admitted = new ArrayList<>();

    /** For each box, from when until when. */
    private final Map<BoxMachine, TreeMap<Long, Long>> spellsInTouch = new HashMap<>();

    private final Map<Agent, Long> firstInTouch = new HashMap<>();
    private final Map<Agent, Long> firstChanceToRead = new HashMap<>();
    private final Consumer<Violation> missed;

    DeathKnownIn45(SimulatedFleet fleet, BucketHistory history, Consumer<Violation> missed) {
        super(fleet, history);
        this.missed = missed;
        fleet.world().timeline().every(SWEEP, () -> {
            noteWhoIsInTouch();
            admitted.removeIf(this::isKnownToAll);
        });
    }

    @Override
    public void rosterWritten(Roster before, Roster after) {
        for (Member member : after.members()) {
            IncarnationHistory life = member.admitted() > before.epoch() ? history.life(member.incarnation()) : null;
            if (life != null) {
                admitted.add(new Admitted(member, life));
            }
        }
    }

    private boolean isKnownToAll(Admitted silent) {
        long silence = now() - silent.life.silentSince();
        if (silence < DEADLINE) {
            return false;
        }

        Duration lease = silent.life.isBeatLost()
                ? Timings.LONGEST_LEASE
                : silent.life.lastBeat().lease();
        long afterAWatch = Math.max(AFTER_RETURN, lease.toNanos() + BEYOND_A_WATCH);
        if (now()
                        - Math.max(
                                history.soundSince(),
                                fleet.store().whereabouts().hiddenUntil(Beat.key(silent.member.box())))
                < afterAWatch) {
            return false;
        }
        boolean believed = lists(history.roster(), silent.member);
        for (BoxMachine box : fleet.boxes()) {
            if (box.process().isAlive() && lists(box.agent().box().roster(), silent.member)) {
                believed = true;
                long inTouch = now() - box.inTouchSince();
                if (inTouch >= AFTER_RETURN
                        && now() - firstReach(box.agent()) >= DEADLINE
                        && (inTouch >= afterAWatch || canDate(box, silent.life))) {
                    missed.accept(
                            broken("%s counts %s as alive %s s after its last beat, and %s s after reaching the bucket"
                                    .formatted(box, silent.life, seconds(silence), seconds(inTouch))));
                    return true;
                }
            }
        }
        return !believed;
    }

    private void noteWhoIsInTouch() {
        for (BoxMachine box : fleet.boxes()) {
            if (box.inTouchSince() <= now()) {
                spellsInTouch.computeIfAbsent(box, _ -> new TreeMap<>()).put(box.inTouchSince(), now());
                if (box.hasTheClustersAddress()
                        || box.uplink().hasReachedTheClusterSince(box.inTouchSince())
                        || now() - box.inTouchSince() >= TO_FOLLOW_A_MOVE) {
                    firstInTouch.putIfAbsent(box.agent(), box.inTouchSince());
                }
            }
            if (box.process().isAlive() && hasHadAChanceToRead(box)) {
                firstChanceToRead.putIfAbsent(box.agent(), now());
            }
        }
    }

    private boolean hasHadAChanceToRead(BoxMachine box) {
        long period = box.inTouchSince();
        boolean nothingWasLost =
                period == box.process().runningSince() && period == firstInTouch.getOrDefault(box.agent(), period);
        return now() - period >= (nothingWasLost ? FIRST_READ : READ_AFTER_A_CUT)
                || !box.agent().box().roster().members().isEmpty();
    }

    private long firstReach(Agent agent) {
        return Math.min(history.firstBeatOf(agent), firstInTouch.getOrDefault(agent, Long.MAX_VALUE));
    }

    /** A beat is dated from reads of the roster that lie up to one deadline before it, if its writer has seen a mark. */
    private boolean canDate(BoxMachine box, IncarnationHistory dead) {
        long lastBeat = dead.lastBeatAt();
        long since = lastBeat - DEADLINE;
        Map.Entry<Long, Long> period =
                spellsInTouch.getOrDefault(box, new TreeMap<>()).floorEntry(since);
        return history.firstBeatOf(dead.agent()) < lastBeat - TOO_YOUNG_TO_DATE
                && !dead.isBeatLost()
                && !forgot(box, lastBeat)
                && period != null
                && period.getValue() >= lastBeat - SECOND
                && !fleet.store().table().clockSteppedSince(since)
                && fleet.boxes().stream().noneMatch(other -> other.clockStoodSince(since));
    }

    /** Whether its agent is newer than that time, and has had no roster, nor a chance of one, before this spell. */
    private boolean forgot(BoxMachine box, long time) {
        long first = firstChanceToRead.getOrDefault(box.agent(), now());
        return first > time && first >= box.inTouchSince();
    }

    private static boolean lists(Roster roster, Member member) {
        Member listed = roster.member(member.number());
        return listed != null && listed.incarnation().equals(member.incarnation());
    }
}
