package lamplighter.protocol.state.roster;

import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/** What a node knew of the roster when it last ran. It holds the first roster that it reads against that. */
final class LastRun {
    private RosterHead.@Nullable Position remembered;
    private RosterHead.@Nullable Position elsewhere;
    private @Nullable DamageReport rememberedReport;
    private boolean hasServed;

    void sawHere(RosterHead.Position position, @Nullable DamageReport report) {
        remembered = position;
        rememberedReport = report;
        hasServed = true;
    }

    void routedBy(RosterHead.Position position) {
        remembered = position;
    }

    void found(DamageReport report) {
        rememberedReport = report;
    }

    boolean isRemembered() {
        return remembered != null;
    }

    void sawElsewhere(RosterHead.Position position) {
        elsewhere = position;
    }

    /**
     * What it remembers is at odds with this roster, and is no proof against it.
     *
     * @param made the store's stamp on that roster's cluster object
     */
    @Nullable
    String objectionToJoining(RosterHead first, StoreTime made) {
        boolean otherAddress = elsewhere != null && evidence(elsewhere, first) != null && !isBehind(elsewhere, first);
        boolean otherCluster = hasServed
                && remembered != null
                && !remembered.cluster().equals(first.cluster())
                && remembered.floor() > first.floor()
                && !isFromBefore(remembered.floor(), first, made);
        if (!otherAddress && !otherCluster) {
            return null;
        }
        return ("this box last ran on %s, which had come further. If the bucket was restored or emptied, run"
                        + " 'lamplighter recover'. If that was another fleet, delete bucket-seen.json in the box's --data,"
                        + " and start it again")
                .formatted(otherAddress ? "this cluster at another address" : "another cluster in this bucket");
    }

    /** Proof that the bucket has gone backwards since, if there is any. */
    @Nullable
    DamageReport evidenceAgainst(RosterHead first, StoreTime made) {
        if (rememberedReport != null) {
            DamageReport report = isFromBefore(rememberedReport.floor(), first, made)
                    ? rememberedReport.against(first)
                    : rememberedReport;
            if (report.concerns(first)) {
                return report;
            }
        }
        if (remembered != null && isFromBefore(remembered.floor(), first, made)) {
            return report(remembered, first).against(first);
        }
        RosterHead.Position before = elsewhere != null && isBehind(elsewhere, first) ? elsewhere : remembered;
        return before == null ? null : evidence(before, first);
    }

    /**
     * Whether that cluster was in this bucket before the recovery that set the floor, which is the store's time. Its id may be another,
     * since the recovery of an emptied bucket makes a new one. A cluster that {@code init} has made since is no proof of anything.
     */
    private static boolean isFromBefore(long floor, RosterHead first, StoreTime made) {
        return first.floor() < floor && made.epochMillis() < floor;
    }

    private static DamageReport report(RosterHead.Position before, RosterHead first) {
        return before.reportRollback(
                RosterFollower.wentBack(before, first) + " since this node last ran" + RosterFollower.REMEDY);
    }

    private static boolean isBehind(RosterHead.Position before, RosterHead first) {
        return first.floor() == before.floor() && first.revision() < before.revision();
    }

    private static @Nullable DamageReport evidence(RosterHead.Position before, RosterHead first) {
        DamageReport evidence = report(before, first);
        return !first.mayFollow(before) && evidence.concerns(first) ? evidence : null;
    }
}
