package lamplighter.drill.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import lamplighter.drill.history.Run;
import lamplighter.drill.record.Time;
import lamplighter.drill.report.DarkTimes.Pair;

/**
 * Fails a run in which an orphan got a new owner, and was not served again before the end. One that got no owner is for the judge's
 * deadline. A fleet that has lost the memory for its apps cannot serve them all, and is not judged.
 */
final class OrphansComeBack {
    private static final String NAME = "orphans_come_back";
    private static final int LISTED = 20;

    private OrphansComeBack() {}

    /** @param report has the judge's verdict and the figures */
    static void judge(Run run, DarkTimes darkTimes, ObjectNode report) {
        long lost = darkTimes.victims().stream()
                .filter(victim -> victim.fault.span().to() >= run.end())
                .count();
        int boxes = run.setup().boxes();
        if (report.at("/containers/memory_share_at_start").asDouble() * boxes > Math.max(0, boxes - lost)) {
            return;
        }
        List<Pair> rebound = darkTimes.victims().stream()
                .flatMap(victim -> victim.pairs.stream())
                .filter(Pair::couldBeSeenBack)
                .toList();
        List<Pair> dark = rebound.stream().filter(Pair::neverBack).toList();
        report.withObjectProperty("checks")
                .putObject(NAME)
                .put("checked", rebound.size())
                .put("broken", dark.size());
        dark.stream()
                .map(pair -> "%s was still dark at the end, %.0f s after the fault of %s"
                        .formatted(
                                pair.hostname,
                                Time.seconds(run.end() - pair.victim.fault.at()),
                                pair.victim.fault.node()))
                .distinct()
                .limit(LISTED)
                .forEach(what -> report.withArrayProperty("violations")
                        .addObject()
                        .put("checker", NAME)
                        .put("what", what));
    }
}
