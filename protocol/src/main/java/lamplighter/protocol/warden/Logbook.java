package lamplighter.protocol.warden;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lamplighter.protocol.Context;
import lamplighter.protocol.Json;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.bucket.Write;
import lamplighter.protocol.calls.Pursuit;
import lamplighter.protocol.calls.Reading;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.membership.Silence;
import lamplighter.protocol.roster.RosterHead;
import lamplighter.protocol.time.LocalTick;

/**
 * Hands a watch from one warden to the next. Otherwise wardens that die just before a seal cost a second whole lease,
 * which at 20 s breaks the 45 s promise.
 *
 * <p>An entry says that one version of a beat had stood for so long when the entry was written. That stays true however
 * late it is read, so a stale or lost logbook costs only time.
 */
final class Logbook {
    private static final String KEY = RosterHead.SNAPSHOTS + "logbook";

    /** A live box beats more often than this, so a quiet fleet writes no logbook. */
    private static final Duration WORTH_NOTING = Duration.ofSeconds(7);

    record Entry(String box, String tag, long stoodMillis) {
        Entry {
            requireNonNull(box);
            requireNonNull(tag);
        }
    }

    record Page(String write, List<Entry> entries) {
        Page {
            requireNonNull(entries);
        }
    }

    private final Context context;
    private final Watch watch;
    private LocalTick writtenAt;
    private boolean writing;

    Logbook(Context context, Watch watch) {
        this.context = context;
        this.watch = watch;
        writtenAt = context.now();
    }

    /** To be called after the first sweep. */
    void inherit() {
        Reading.object(context, KEY, found -> {
            if (found != null) {
                LocalTick now = context.now();
                Json.decode(found.body(), Page.class)
                        .ifPresent(page -> page.entries().forEach(entry -> credit(entry, now)));
            }
        });
    }

    /** To be called after each sweep of the leading warden. */
    void keep() {
        if (writing || !context.elapsed(writtenAt, Timings.PULSE)) {
            return;
        }
        writtenAt = context.now();
        var entries = new ArrayList<Entry>();
        for (Sighting sighting : watch.sightings()) {
            Silence silence = sighting.silence;
            Duration stood = silence == null ? Duration.ZERO : writtenAt.since(silence.since());
            if (silence != null && !Beat.signalsSeal(sighting.signal) && stood.compareTo(WORTH_NOTING) > 0) {
                entries.add(new Entry(sighting.box, silence.tag().value(), stood.toMillis()));
            }
        }
        if (!entries.isEmpty()) {
            writing = true;
            byte[] body = Json.encode(new Page(context.uniqueId(), entries));
            Reading.object(
                    context,
                    KEY,
                    found -> Pursuit.start(
                            context, new Write(KEY, found == null ? null : found.tag(), body), _ -> writing = false));
        }
    }

    private void credit(Entry entry, LocalTick now) {
        Sighting sighting = watch.of(entry.box());
        Silence own = sighting.silence;
        if (own != null && own.tag().equals(new ETag(entry.tag()))) {
            LocalTick since = now.minus(Duration.ofMillis(entry.stoodMillis()));
            sighting.silence = own.watchedSince(since);
        }
    }
}
