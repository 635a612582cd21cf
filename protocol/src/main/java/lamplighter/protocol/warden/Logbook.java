package lamplighter.protocol.warden;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import lamplighter.protocol.Context;
import lamplighter.protocol.Json;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.bucket.GetResult;
import lamplighter.protocol.bucket.Write;
import lamplighter.protocol.calls.ConditionalWrite;
import lamplighter.protocol.calls.RetriedReads;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.membership.BeatAge;
import lamplighter.protocol.roster.RosterHead;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.StoreTime;
import org.jspecify.annotations.Nullable;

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
    static final Duration WORTH_NOTING = Duration.ofSeconds(7);

    /** @param ageMillis by the store's clock, which may have stepped back since the stamp */
    record Entry(
            String box,
            String tag,
            long stoodMillis,
            @Nullable Long ageMillis) {
        Entry {
            requireNonNull(box);
            requireNonNull(tag);
        }

        BeatAge asOf(LocalTick now, StoreTime storeNow) {
            var stamped = new StoreTime(storeNow.epochMillis() - (ageMillis == null ? 0 : ageMillis));
            return new BeatAge(new ETag(tag), stamped, storeNow, now.minus(Duration.ofMillis(stoodMillis)));
        }
    }

    record Page(String write, List<Entry> entries) {
        Page {
            requireNonNull(entries);
        }
    }

    private final Context context;
    private final BeatScanner watch;
    private LocalTick comparedAt = LocalTick.LONG_AGO;
    private boolean busy;

    Logbook(Context context, BeatScanner watch) {
        this.context = context;
        this.watch = watch;
    }

    /** After each sweep. Takes over the logbook's longer watches, and writes down those that it lacks. */
    void compare() {
        boolean first = comparedAt.equals(LocalTick.LONG_AGO);
        if (busy || !context.elapsed(comparedAt, Timings.PULSE)) {
            return;
        }
        comparedAt = context.now();
        if (first || !entries().isEmpty()) {
            busy = true;
            RetriedReads.object(context, KEY, this::compareWith);
        }
    }

    private void compareWith(GetResult.@Nullable Found found) {
        LocalTick now = context.now();
        var logged = new HashMap<String, Long>();
        Page page = found == null ? null : Json.decode(found.body(), Page.class).orElse(null);
        for (Entry entry : page == null ? List.<Entry>of() : page.entries()) {
            logged.put(entry.tag(), entry.stoodMillis());
            watch.of(entry.box()).recall(entry.asOf(now, watch.storeNow()));
        }
        List<Entry> entries = entries();
        long worthAWrite = Timings.PULSE.toMillis() / 2;
        busy = entries.stream()
                .anyMatch(entry -> entry.stoodMillis() > logged.getOrDefault(entry.tag(), 0L) + worthAWrite);
        if (busy) {
            byte[] body = Json.encode(new Page(context.uniqueId(), entries));
            ConditionalWrite.start(
                    context, new Write(KEY, found == null ? null : found.tag(), body), _ -> busy = false);
        }
    }

    private List<Entry> entries() {
        LocalTick now = context.now();
        var entries = new ArrayList<Entry>();
        for (ObservedBeat observed : watch.observedBeats()) {
            BeatAge silence = observed.silence;
            Duration stood = silence == null ? Duration.ZERO : now.since(silence.since());
            if (silence != null && !Beat.signalsSeal(observed.signal) && stood.compareTo(WORTH_NOTING) > 0) {
                entries.add(new Entry(
                        observed.box,
                        silence.tag().value(),
                        stood.toMillis(),
                        silence.age().toMillis()));
            }
        }
        return entries;
    }
}
