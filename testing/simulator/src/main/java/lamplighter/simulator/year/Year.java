package lamplighter.simulator.year;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.simulator.year.Blow.Kind;
import lamplighter.simulator.year.Candidate.Dark;

/** The dark time of a year: each kind of event is simulated in a fresh fleet, and multiplied by an estimate of its count. */
public final class Year {
    private enum Group {
        USUAL,
        DEPLOY,
        BUCKET,
        /** These two are no part of the usual year. */
        SHORT_PAUSE,
        LONG_OUTAGE
    }

    private record Event(String name, int count, Group group, Kind kind, double seconds) {
        Blow blow() {
            return new Blow(kind, Spans.min(Spans.ofSeconds(seconds), LONGEST_RUN));
        }
    }

    private static final Duration LONGEST_RUN = Duration.ofSeconds(60);

    private static final List<Event> EVENTS = List.of(
            new Event("silent death", 300, Group.USUAL, Kind.DEATH, 0),
            new Event("agent crash, back in 5 s", 600, Group.USUAL, Kind.CRASH, 5),
            new Event("pause of 3 s", 6000, Group.USUAL, Kind.PAUSE, 3),
            new Event("pause of 10 s", 600, Group.USUAL, Kind.PAUSE, 10),
            new Event("pause of 40 s", 60, Group.USUAL, Kind.PAUSE, 40),
            new Event("40 boxes die", 3, Group.USUAL, Kind.FORTY_DIE, 0),
            new Event("15 boxes reclaimed", 12, Group.USUAL, Kind.RECLAIM, 0),
            new Event("a pool dies", 1, Group.USUAL, Kind.POOL_DIES, 0),
            new Event("deploy by draining", 52, Group.DEPLOY, Kind.DEPLOY, 5),
            new Event("a pool loses the bucket for 5 s", 24, Group.BUCKET, Kind.POOL_LOSES_BUCKET, 5),
            new Event("a pool loses the bucket for 20 s", 12, Group.BUCKET, Kind.POOL_LOSES_BUCKET, 20),
            new Event("a pool loses the bucket for 120 s", 12, Group.BUCKET, Kind.POOL_LOSES_BUCKET, 120),
            new Event("a pool loses the bucket for 1 h", 3, Group.BUCKET, Kind.POOL_LOSES_BUCKET, 3600),
            new Event("outage of 3 s", 16, Group.BUCKET, Kind.OUTAGE, 3),
            new Event("outage of 10 s", 8, Group.BUCKET, Kind.OUTAGE, 10),
            new Event("outage of 22 s", 3, Group.BUCKET, Kind.OUTAGE, 22),
            new Event("outage of 60 s", 4, Group.BUCKET, Kind.OUTAGE, 60),
            new Event("brown-out of 1 min", 24, Group.USUAL, Kind.BROWN_OUT, 60),
            new Event("brown-out of 10 min", 6, Group.USUAL, Kind.BROWN_OUT, 600),
            new Event("brown-out of 60 min", 1, Group.USUAL, Kind.BROWN_OUT, 3600),
            new Event("(pause of 0.5 s)", 24_000, Group.SHORT_PAUSE, Kind.PAUSE, 0.5),
            new Event("(pause of 1.5 s)", 12_000, Group.SHORT_PAUSE, Kind.PAUSE, 1.5),
            new Event("(outage of 1 h)", 1, Group.LONG_OUTAGE, Kind.OUTAGE, 3600));

    private Year() {}

    /** By the name of each event that has that text in it, and then of each total. */
    public static SequencedMap<String, Dark> score(Candidate fleet, String only, Executor threads) {
        List<Event> events =
                EVENTS.stream().filter(event -> event.name.contains(only)).toList();
        Map<Blow, CompletableFuture<Candidate.Cost>> runs = events.stream()
                .map(Event::blow)
                .distinct()
                .collect(Collectors.toMap(
                        blow -> blow, blow -> CompletableFuture.supplyAsync(() -> fleet.suffer(blow), threads)));
        var rows = new LinkedHashMap<String, Dark>();
        var groups = new LinkedHashMap<Group, Dark>();
        for (Event event : events) {
            Candidate.Cost cost = requireNonNull(runs.get(event.blow())).join();
            double unsimulated = event.seconds - Spans.seconds(event.blow().length());
            Dark dark = cost.once().plus(cost.lasting().times(unsimulated)).times(event.count);
            rows.put(event.count + " x " + event.name, dark);
            groups.merge(event.group, dark, Dark::plus);
        }
        Dark bucket = groups.getOrDefault(Group.BUCKET, Dark.NONE);
        Dark undeployed = bucket.plus(groups.getOrDefault(Group.USUAL, Dark.NONE));
        Dark year = undeployed.plus(groups.getOrDefault(Group.DEPLOY, Dark.NONE));
        rows.put("The year", year);
        rows.put("  without deploys", undeployed);
        rows.put("  with the bucket lost three times as often", year.plus(bucket.times(2)));
        rows.put("  a third as often", year.plus(bucket.times(-2.0 / 3)));
        rows.put("  with the short pauses", year.plus(groups.getOrDefault(Group.SHORT_PAUSE, Dark.NONE)));
        rows.put("  with the outage of an hour", year.plus(groups.getOrDefault(Group.LONG_OUTAGE, Dark.NONE)));
        return rows;
    }
}
