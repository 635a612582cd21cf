package lamplighter.apps;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import org.jspecify.annotations.Nullable;

/** An app's requests a minute, over several minutes. Counts of one minute differ twofold by chance, so they cannot rank quiet apps. */
final class UsualRate {
    private static final Duration SPAN = Duration.ofMinutes(5);

    private final RecentCount requests = new RecentCount(SPAN);
    private @Nullable LocalTick since;

    void add(int count, LocalTick now) {
        since = requireNonNullElse(since, now);
        requests.add(count, now);
    }

    /** What another box saw stands for a long watch. */
    void expect(int perMinute, LocalTick now) {
        if (perMinute > at(now)) {
            since = LocalTick.LONG_AGO;
            requests.raiseTo(perMinute * minutesWatched(now), now);
        }
    }

    double at(LocalTick now) {
        return requests.at(now) / minutesWatched(now);
    }

    private double minutesWatched(LocalTick now) {
        double spans = Spans.seconds(now.since(requireNonNullElse(since, now))) / Spans.seconds(SPAN);
        return Math.max(1, SPAN.toMinutes() * (1 - Math.exp(-spans)));
    }
}
