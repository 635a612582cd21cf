package lamplighter.edge.admin;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import lamplighter.protocol.state.link.FailingApps;
import lamplighter.protocol.state.roster.Member;

/** The failing apps of which boxes have told this edge. It holds a few for each box, however many apps there are. For the views' thread. */
final class FailureWatch {
    /** An app that moves is named by neither box for a beat or two, which must not turn the page green. */
    private static final Duration KEPT_FOR = Duration.ofSeconds(5);

    record App(String app, String box, String why, long seconds) {}

    /** @param longest the few that have failed for longest */
    record Failures(long count, List<App> longest) {}

    private record Seen(App app, long at) {}

    private final Fleet fleet;
    private final Map<String, Seen> seen = new HashMap<>();

    FailureWatch(Fleet fleet) {
        this.fleet = fleet;
    }

    Failures look(long now) {
        long unnamed = 0;
        for (Member member : fleet.roster().members()) {
            FailingApps failing = fleet.failingOn(member);
            unnamed += failing.count() - failing.named().size();
            for (FailingApps.App one : failing.named()) {
                var app = new App(one.app(), member.box(), one.why(), TimeUnit.MILLISECONDS.toSeconds(one.millis()));
                seen.put(one.app(), new Seen(app, now));
            }
        }
        seen.values().removeIf(one -> now - one.at() > KEPT_FOR.toNanos());
        long named = seen.values().stream().filter(one -> one.at() == now).count();
        return new Failures(
                Math.max(seen.size(), named + unnamed), // One that is only kept may be among the unnamed.
                seen.values().stream()
                        .map(Seen::app)
                        .sorted(Comparator.comparingLong(App::seconds)
                                .reversed()
                                .thenComparing(App::app))
                        .limit(FailingApps.MOST_NAMED)
                        .toList());
    }
}
