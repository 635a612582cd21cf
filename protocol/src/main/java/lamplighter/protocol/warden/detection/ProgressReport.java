package lamplighter.protocol.warden.detection;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.ProgressMark;

/** Writes down the table as a {@link ProgressMark}: every member that has not been seen to beat in time, and when it is due. */
public final class ProgressReport {
    private ProgressReport() {}

    /** @param before the mark that this one replaces, which the table has taken up */
    public static ProgressMark of(
            BeatTable table, List<Member> members, ProgressMark.Seen before, LocalTick now, StoreTime storeNow) {
        var dueBefore = new HashMap<Integer, LocalTick>();
        before.mark().silent().forEach(silent -> dueBefore.put(silent.member(), before.dueOf(silent)));
        var named = new ArrayList<ProgressMark.Silent>();
        for (Member member : members) {
            ObservedBeat observed = table.of(member.box());
            BeatAge watch = observed.age;
            LocalTick due;
            if (observed.displacement != null
                    && observed.displacement.tag().value().equals(member.incarnation())) {
                watch = observed.displacement;
                due = watch.watchEnds(Timings.LONGEST_LEASE);
            } else if (watch == null || observed.hasNews(member, now)) {
                // Only the body shows that a member is displaced, and its watch must outlive a mark written before the
                // read.
                watch = watch == null ? null : displacementIn(before, member).orElse(watch);
                due = LocalTick.LONG_AGO;
            } else if (observed.renewedAt.equals(LocalTick.LONG_AGO) || isOverdue(table, observed, now)) {
                due = watch.seemsOver(table.leaseOf(observed), now);
            } else {
                continue;
            }
            // The fleet hears of a due time before it passes, or all would step in together. It is put off only once.
            LocalTick notice = now.plus(Timings.MARK_PERIOD);
            due = due.orLater(notice.orEarlier(dueBefore.getOrDefault(member.number(), notice)));
            named.add(new ProgressMark.Silent(
                    member.number(),
                    due.since(now).toMillis(),
                    watch == null ? null : table.betweenWardens(watch).toHandOn(now),
                    observed.beatingAt));
        }
        named.sort(Comparator.comparingLong(ProgressMark.Silent::dueMillis));
        return new ProgressMark(
                storeNow, List.copyOf(named.subList(0, Math.min(ProgressMark.MOST_NAMED, named.size()))));
    }

    /** Whether the mark says that all is well, and a member has fallen silent since. */
    public static boolean isOutdated(ProgressMark mark, BeatTable table, LocalTick now) {
        return mark.silent().isEmpty()
                && table.dueMembers().stream()
                        .map(member -> table.of(member.box()))
                        .anyMatch(observed -> observed.age != null
                                && !observed.renewedAt.equals(LocalTick.LONG_AGO)
                                && isOverdue(table, observed, now));
    }

    private static boolean isOverdue(BeatTable table, ObservedBeat observed, LocalTick now) {
        return table.nextDue(observed).plus(Timings.BEAT_SLACK).isBefore(now);
    }

    private static Optional<BeatAge> displacementIn(ProgressMark.Seen seen, Member member) {
        for (ProgressMark.Silent silent : seen.mark().silent()) {
            ProgressMark.Watch watch = silent.watch();
            if (watch != null && watch.tag().equals(member.incarnation())) {
                return Optional.of(BeatAge.handedOn(watch, seen));
            }
        }
        return Optional.empty();
    }
}
