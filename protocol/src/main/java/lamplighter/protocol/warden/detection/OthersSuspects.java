package lamplighter.protocol.warden.detection;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.warden.placement.Alarm;

/**
 * The members whose slots another warden has given standbys. This one may only lack the evidence, as when its own writes hang or it has
 * just started. So it calls those standbys off only for a beat that has come since, or the two would take turns.
 */
public final class OthersSuspects {
    private final Context context;
    private final BeatTable table;

    /** By the member's number: when this warden learnt of its standbys. */
    private final Map<Integer, LocalTick> since = new HashMap<>();

    private final Set<Integer> own = new HashSet<>();

    public OthersSuspects(Context context, BeatTable table, Roster roster) {
        this.context = context;
        this.table = table;
        follow(Roster.EMPTY, roster);
    }

    /** @param pairs of a slot and its standby, as this warden is about to write them */
    public void named(Roster roster, int[] pairs) {
        IntStream.range(0, pairs.length / 2)
                .filter(pair -> pairs[2 * pair + 1] != 0)
                .forEach(pair -> own.add(roster.heirNumber(pairs[2 * pair])));
    }

    /** Takes each new epoch, with the last one taken. */
    public void follow(Roster before, Roster roster) {
        roster.standbysSince(before)
                .map(roster::heirNumber)
                .filter(number -> !own.contains(number))
                .forEach(number -> since.put(number, context.now()));
        own.clear();
    }

    /** The alarm, with those that have not beaten since as unanswering too. */
    public Alarm addedTo(Alarm alarm, Roster roster) {
        LocalTick now = context.now();
        since.entrySet().removeIf(suspect -> {
            Member member = roster.member(suspect.getKey());
            return member == null
                    || table.of(member.box()).longestAge(now).compareTo(now.since(suspect.getValue())) < 0;
        });
        var unanswering = new HashSet<>(alarm.unanswering());
        unanswering.addAll(since.keySet());
        return new Alarm(alarm.raised(), unanswering);
    }
}
