package lamplighter.protocol.warden.detection;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.warden.placement.Alarm;

/**
 * Raises the alarm for a box before it has missed two beats, so that its heirs have most of its lease in which to prepare. There
 * are two signs: an edge finds the box silent, or the box misses one beat. Its next beat ends the alarm.
 *
 * <p>An alarm has heirs start apps, so false ones must not feed themselves (rule 27). One sign is enough only while few boxes show
 * just one, and while false alarms have been rare. A cut edge reports many boxes that beat on, and so raises hardly any. A box that
 * has caused a false alarm raises no other for a while, and none is raised while the bucket is strained.
 */
public final class Alarms {
    /** Of the fleet, and at least the number below. */
    private static final double FEW = 0.01;

    private static final int ALWAYS_FEW = 2;

    /** One false alarm is forgiven in this time, and one sign is enough while it could leave no more than the number below. */
    private static final Duration FORGIVEN_IN = Duration.ofSeconds(20);

    private static final int MOST_UNFORGIVEN = 3;
    private static final Duration DISBELIEVED_FOR = Duration.ofMinutes(2);

    private final Context context;
    private final BeatTable table;
    private final BeatScanner scanner;

    /** By the member's number. */
    private final Map<Integer, LocalTick> falseAt = new HashMap<>();

    private LocalTick allForgivenAt = LocalTick.LONG_AGO;
    private Alarm alarm = Alarm.NONE;

    public Alarms(Context context, BeatTable table, BeatScanner scanner) {
        this.context = context;
        this.table = table;
        this.scanner = scanner;
    }

    public Alarm current() {
        return alarm;
    }

    /** Returns whether an alarm has been raised, or has turned out to be false. */
    public boolean review(Roster roster) {
        falseAt.values().removeIf(at -> context.elapsed(at, DISBELIEVED_FOR));
        var raised = new TreeSet<Integer>();
        var unanswering = new TreeSet<Integer>();
        var withBothSigns = new ArrayList<Member>();
        var withOneSign = new ArrayList<Member>();
        int raisedOnOneSign = 0;
        boolean anyWasFalse = false;
        for (Member member : table.dueMembers()) {
            ObservedBeat observed = table.of(member.box());
            boolean wasRaised = alarm.raised().contains(member.number());
            if (observed.isUnanswering()) {
                unanswering.add(member.number());
            }
            if (!observed.isUnanswering() && !table.isOverdue(member)) {
                if (wasRaised) {
                    anyWasFalse = true;
                    falseAt.put(member.number(), context.now());
                    allForgivenAt = allForgivenAt.orLater(context.now()).plus(FORGIVEN_IN);
                }
            } else if (wasRaised) {
                raised.add(member.number());
                raisedOnOneSign += showsBothSigns(member) || table.isSuspect(member) ? 0 : 1;
            } else if (!table.isSuspect(member) && !Beat.signalsSeal(observed.signal)) {
                (showsBothSigns(member) ? withBothSigns : withOneSign).add(member);
            }
        }
        if (!context.bucketHealth().strained(context.now())) {
            raise(withBothSigns, raised);
            int doubtful = withOneSign.size() + raisedOnOneSign;
            Duration room = FORGIVEN_IN.multipliedBy(MOST_UNFORGIVEN - Math.min(doubtful, ALWAYS_FEW));
            if (doubtful <= Math.max(ALWAYS_FEW, FEW * roster.members().size())
                    && allForgivenAt.isBefore(context.now().plus(room))) {
                raise(withOneSign, raised);
            }
        }
        boolean anyIsNew = !alarm.raised().containsAll(raised);
        alarm = new Alarm(raised, unanswering);
        return anyIsNew || anyWasFalse;
    }

    private boolean showsBothSigns(Member member) {
        return table.of(member.box()).isUnanswering() && table.isLate(member);
    }

    /** Only a box's latest beat says which of its slots are awake, and who keeps their images. */
    private void raise(List<Member> members, Set<Integer> raised) {
        for (Member member : members) {
            ObservedBeat observed = table.of(member.box());
            Beat beat = observed.beat();
            boolean hasNothingToPrepare = observed.isIdle()
                    || (beat != null && beat.admitted() > 0 && beat.load().readiness() == null);
            if (hasNothingToPrepare || falseAt.containsKey(member.number())) {
                continue;
            }
            if (observed.isRead()) {
                raised.add(member.number());
            } else {
                scanner.read(observed);
            }
        }
    }
}
