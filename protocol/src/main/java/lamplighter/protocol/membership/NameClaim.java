package lamplighter.protocol.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.bucket.GetResult;
import lamplighter.protocol.calls.ConditionalWrite;
import lamplighter.protocol.calls.RetriedReads;
import lamplighter.protocol.cluster.BoxState;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.roster.RevisionClock;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;
import org.jspecify.annotations.Nullable;

/**
 * Waits until a box's name is free: it has no beat, or a sealed one (rule 5). If the holder is silent and no warden
 * seals it, as when a whole fleet comes back from a power cut, the newcomer does.
 */
public final class NameClaim {
    /** The version that the first beat replaces, and what it inherits from it. */
    public record Vacancy(
            @Nullable ETag tag,
            List<String> follows,
            @Nullable String cause,
            int strikes) {}

    private static final Duration LOOK_AGAIN = Duration.ofMillis(500);
    /** Leaves the seal to the wardens, who know better whether the bucket has been working. */
    private static final Duration DEFERENCE = Duration.ofSeconds(3);
    /** After the bucket has stumbled, a live holder of the name gets this long to beat again. */
    private static final Duration GRACE = Duration.ofSeconds(9);

    /** How long a collector's delete is given to land. */
    private static final Duration COLLECTION = Duration.ofSeconds(15);

    private static final Duration SHORT_LIFE = Duration.ofMinutes(5);
    private static final int FOLLOWS_KEPT = 32;

    private final Context context;
    private final String box;
    private final List<String> ownPast;
    private final RevisionClock revisionClock;
    private final Consumer<Vacancy> vacant;
    private @Nullable BeatAge silence;
    private boolean reported;

    /** @param ownPast incarnations that this agent has run and stopped, newest first */
    public NameClaim(
            Context context, String box, List<String> ownPast, RevisionClock revisionClock, Consumer<Vacancy> vacant) {
        this.context = context;
        this.box = box;
        this.ownPast = ownPast;
        this.revisionClock = revisionClock;
        this.vacant = vacant;
    }

    public void look() {
        LocalTick began = context.now();
        RetriedReads.object(context, Beat.key(box), found -> {
            if (found == null) {
                vacate(null, List.of(), null, 0);
                return;
            }
            boolean bucketStumbled = context.elapsed(began, DEFERENCE);
            if (silence == null || !silence.tag().equals(found.tag()) || bucketStumbled) {
                BeatAge first = BeatAge.first(found.tag(), found.modified(), found.now(), context.now());
                silence = silence == null ? first : first.after(silence, context.now());
            }
            silence = silence.at(found.now());
            judge(found, Beat.decode(found.body()).orElse(null), silence);
        });
    }

    private void judge(GetResult.Found found, @Nullable Beat beat, BeatAge quiet) {
        Duration wait = beat == null
                ? Timings.LONGEST_LEASE
                : beat.state() == BoxState.COLLECTED ? COLLECTION : beat.lease().plus(DEFERENCE);
        LocalTick now = context.now();
        if (beat != null && !beat.isSealed() && context.elapsed(quiet.since(), GRACE)) {
            quiet = quiet.watchedSince(revisionClock.writtenBy(beat.sent(), found.modified(), found.now(), now));
        }
        boolean over = quiet.outlasts(wait, now);
        if (beat == null && over) {
            vacate(found.tag(), List.of(), null, 0);
        } else if (beat != null && (beat.state() == BoxState.SEALED || (beat.isSealed() && over))) {
            var follows = new ArrayList<>(List.of(beat.incarnation()));
            if (beat.admitted() == 0) { // Otherwise its own predecessors have left the roster already.
                follows.addAll(beat.follows());
            }
            vacate(found.tag(), follows, beat.cause(), strikesAfter(beat));
        } else if (beat != null && !beat.isSealed() && ownPast.contains(beat.incarnation())) {
            OwnSeal.seal(
                    context, box, beat.incarnation(), "it had stopped, and its agent started anew", false, this::look);
        } else if (beat != null && over) {
            String cause =
                    "silent for its lease of %s, and sealed by its successor".formatted(Spans.text(beat.lease()));
            context.report(
                    Event.SEALING_PREDECESSOR, "incarnation %s of %s was %s".formatted(beat.incarnation(), box, cause));
            ConditionalWrite.start(
                    context, beat.sealed(context.uniqueId(), cause, true).replacing(found.tag()), _ -> look());
        } else {
            if (!reported) {
                reported = true;
                context.report(
                        Event.NAME_TAKEN,
                        beat == null || beat.isSealed()
                                ? "waiting: the old beat of %s is corrupt or being collected".formatted(box)
                                : "waiting: the name %s is held by incarnation %s at %s, which is alive or not yet sealed"
                                        .formatted(
                                                box,
                                                beat.incarnation(),
                                                beat.profile().address()));
            }
            context.after(LOOK_AGAIN, this::look);
        }
    }

    private static int strikesAfter(Beat sealed) {
        if (sealed.verdict() == null || !sealed.verdict().crashed()) {
            return 0;
        }
        return sealed.uptimeMillis() < SHORT_LIFE.toMillis() ? sealed.strikes() + 1 : 1;
    }

    private void vacate(@Nullable ETag tag, List<String> sealed, @Nullable String cause, int strikes) {
        vacant.accept(new Vacancy(
                tag,
                Stream.concat(
                                sealed.stream().limit(FOLLOWS_KEPT),
                                ownPast.stream().limit(1))
                        .distinct()
                        .toList(),
                cause,
                strikes));
    }
}
