package lamplighter.protocol.agent.lease;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.WorkingTime;
import lamplighter.protocol.kernel.calls.Backoff;
import lamplighter.protocol.kernel.calls.HedgedRetry;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Timings;
import org.jspecify.annotations.Nullable;

/**
 * Writes one incarnation's beats, each conditional on the last (rule 5), and knows what they allow (rule 7).
 *
 * <p>A resend is a new beat on the same condition, so that the one which lands after an outage is young enough to
 * serve on. At most one of them lands, and which one settles them all. Until then the box obeys each.
 */
public final class BeatWriter {
    /** What the writer needs from its incarnation. */
    public interface Body {
        Beat compose(long sequence);

        Timings timings();

        /** How much sooner than usual the apps need a renewal. The default lease is that much longer. */
        Duration closingLead();

        /** The longest wait after a copy has failed. */
        Duration retryGap();

        /** The beat of that number is the one stored, and no other that was sent can land. */
        void landed(long sequence);

        /** {@link #allowsUntil} may have changed. If a beat is about to be sent, it has not left yet. */
        void termsChanged();

        /** No beat of this incarnation can land any more. */
        void stopped(String cause);

        /** The same, since it has been sealed. */
        void sealed(String cause);

        /** The bucket holds an older beat than one that it acknowledged. */
        void wentBack(String evidence);
    }

    private record Terms(LocalTick sent, Duration lease) {
        LocalTick until() {
            return sent.plus(Timings.surely(lease));
        }
    }

    private record Waiter(long lastSent, LocalTick since, Runnable task) {}

    private static final Terms EXPIRED = new Terms(LocalTick.LONG_AGO, Duration.ZERO);
    private static final Duration LEAST_GAP = Duration.ofMillis(100);
    private static final int UNSETTLED_KEPT = 64;

    private final Context context;
    private final String box;
    private final String incarnation;
    private final Body body;

    private final LocalTick born;
    private final BeatSchedule schedule;

    /**
     * Beats up to this number were sent as creates, and can land again once the key has been collected. A warden's
     * stand-in is number 0. Finding one of them is no sign that the bucket went back.
     */
    private long lastCreate;

    private @Nullable ETag tag;
    private long sequence;
    private long acknowledgedSequence;
    private long sequenceAtLastLanding;
    private Terms acknowledged = EXPIRED;
    private final TreeMap<Long, Terms> unsettled = new TreeMap<>();
    private @Nullable LocalTick strictestUnsettled;

    private Scheduler.Timer step = Scheduler.Timer.NONE;
    private @Nullable LocalTick roundBegan;
    private LocalTick steadySince = LocalTick.LONG_AGO;
    private final Deque<Waiter> waiters = new ArrayDeque<>(0);

    private boolean reading;
    private boolean suspended;
    /** The first beat to say all that there is to say. */
    private long firstWithNews;

    private LocalTick lastLanded = LocalTick.LONG_AGO;

    public BeatWriter(Context context, String box, String incarnation, @Nullable ETag replaces, Body body) {
        this.context = context;
        this.box = box;
        this.incarnation = incarnation;
        this.tag = replaces;
        this.body = body;
        born = context.now();
        schedule = new BeatSchedule(context.random());
    }

    /** As an agent passes it to its successor, while it {@link #isAtRest}. */
    public record Saved(
            ETag tag, long sequence, long acknowledged, long lastCreate, LocalTick sent, long leaseMillis) {}

    /** Whether no beat is unsettled. */
    public boolean isAtRest() {
        return roundBegan == null && !suspended;
    }

    public Saved save() {
        return new Saved(
                Objects.requireNonNull(tag),
                sequence,
                acknowledgedSequence,
                lastCreate,
                acknowledged.sent(),
                acknowledged.lease().toMillis());
    }

    /** Before its first beat. */
    public void restore(Saved saved) {
        tag = saved.tag();
        sequence = saved.sequence();
        sequenceAtLastLanding = sequence;
        acknowledgedSequence = saved.acknowledged();
        lastCreate = saved.lastCreate();
        acknowledged = new Terms(saved.sent(), Duration.ofMillis(saved.leaseMillis()));
        lastLanded = saved.sent();
    }

    /** Beats as soon as it can, because the beat has something new to say. */
    public void beatSoon() {
        firstWithNews = sequence + 1;
        if (roundBegan == null) {
            step.cancel();
            step = context.at(acknowledged.sent().plus(LEAST_GAP), this::beat);
        }
    }

    /** Beats one step of the {@link WorkingTime} after the last, though there is nothing new to say. */
    public void probe() {
        if (roundBegan == null && acknowledgedSequence >= Math.max(1, firstWithNews)) {
            step.cancel();
            step = context.at(acknowledged.sent().plus(WorkingTime.STEP), this::beat);
        }
    }

    /** Begins no further beat until {@link #resume}. One that is under way is still settled. */
    public void suspend() {
        suspended = true;
    }

    public boolean isSuspended() {
        return suspended;
    }

    public void resume() {
        suspended = false;
        beatSoon();
    }

    public LocalTick lastLanded() {
        return lastLanded;
    }

    /** Since when no beat has had to wait out an outage. Unlike the bucket's health, it says nothing of other calls. */
    public LocalTick steadySince() {
        return roundBegan != null && context.elapsed(roundBegan, BucketHealth.OUTAGE) ? context.now() : steadySince;
    }

    /** Runs the task once a beat that is sent from now on has landed, if beats have by then been steady since that moment. */
    public void ifSteady(LocalTick since, Runnable task) {
        if (steadySince().isBefore(since) && !suspended) { // So none gather in an outage.
            waiters.add(new Waiter(sequence, since, task));
        }
    }

    /** The earliest that anyone may seal this incarnation, whichever of its beats the bucket holds. */
    public LocalTick allowsUntil() {
        return strictestUnsettled == null
                ? acknowledged.until()
                : acknowledged.until().orEarlier(strictestUnsettled);
    }

    /** What the last beat that landed stated. */
    public Duration lease() {
        return acknowledged.lease();
    }

    /** Why the beats allow no more, for the log. */
    public String trouble() {
        Failure failure = context.bucketHealth().lastFailure();
        if (suspended) {
            return "it has stopped beating, because it cannot read the roster";
        } else if (roundBegan == null || !roundBegan.isBefore(allowsUntil().minus(Lease.STOP_MARGIN))) {
            return "the agent did not run in time to beat: it was paused or starved";
        }
        return "no beat was acknowledged for %s: %s"
                .formatted(
                        Spans.text(context.now().since(roundBegan)),
                        failure == null ? "no reply from the bucket" : failure.reason());
    }

    private void beat() {
        if (suspended && roundBegan == null) {
            return;
        }
        roundBegan = roundBegan == null ? context.now() : roundBegan;
        reading = false;
        step = HedgedRetry.<PutResult>write(context, backoff(), this::send, _ -> {});
    }

    /** Also for the read after a refusal, since no beat is sent until that is answered. */
    private Backoff backoff() {
        return new BeatBackoff(context, period(context.now()), body.retryGap(), this::renewalDue);
    }

    private void send(Consumer<PutResult> attempt) {

        long sent = ++sequence;
        Beat beat = body.compose(sent);
        if (beat.admitted() == 0 && context.elapsed(born.orLater(acknowledged.sent()), Timings.LONGEST_LEASE)) {
            // It may have been sealed and collected unawares. A first beat is a create, and would then
            // land and look like a newcomer's. It holds nothing, so starting anew costs nothing.
            body.stopped("it was silent for a whole lease while joining");
            return;
        }
        var terms = new Terms(context.now(), beat.lease());
        unsettled.put(sent, terms);
        if (unsettled.size() > UNSETTLED_KEPT) {
            unsettled.pollFirstEntry();
        }
        strictestUnsettled = strictestUnsettled == null ? terms.until() : strictestUnsettled.orEarlier(terms.until());
        long round = acknowledgedSequence;
        body.termsChanged();
        context.bucket().put(beat.replacing(tag), result -> {
            attempt.accept(result);
            if (round == acknowledgedSequence) {
                switch (result) {
                    case PutResult.Applied applied -> landed(sent, applied.tag());
                    case PutResult.Refused _ -> readBack();
                    case Failure _ -> {}
                }
            }
        });
    }

    private void readBack() {
        if (reading) {
            return;
        }
        reading = true;
        step.cancel();
        step = RetriedReads.object(context, Beat.key(box), backoff(), found -> {
            if (Objects.equals(found == null ? null : found.tag(), tag)) {
                step = context.after(LEAST_GAP, this::beat);
            } else if (found == null) {
                body.stopped("its beat is gone from the bucket");
            } else {
                Beat.decode(found.body())
                        .ifPresentOrElse(beat -> found(beat, found.tag()), () -> body.stopped("its beat is corrupt"));
            }
        });
    }

    private void found(Beat beat, ETag foundTag) {
        if (!beat.incarnation().equals(incarnation)) {
            body.sealed("its name has passed to incarnation " + beat.incarnation());
        } else if (beat.sequence() < acknowledgedSequence && beat.sequence() > lastCreate) {
            body.wentBack("the beat of %s went back from number %d to %d"
                    .formatted(box, acknowledgedSequence, beat.sequence()));
        } else if (beat.verdict() != null) {
            Consumer<String> ended = beat.isSealed() ? body::sealed : body::stopped;
            ended.accept("it was %s: %s".formatted(beat.state().text(), beat.cause()));
        } else if (beat.sequence() > sequenceAtLastLanding) {
            context.report(Event.BEAT_RECOGNISED, "a beat whose reply was lost had landed");
            landed(beat.sequence(), foundTag);
        } else if (beat.sequence() == acknowledgedSequence && acknowledgedSequence > 0) {
            tag = foundTag; // It has moved to another bucket.
            beat();
        } else {
            body.stopped("its beat was replaced by a stray copy of an old one");
        }
    }

    private void landed(long landed, ETag newTag) {
        LocalTick now = context.now();
        lastLanded = now;
        step.cancel();
        tag = newTag;
        if (acknowledgedSequence == 0) {
            lastCreate = sequence;
        }
        boolean hasNews = landed < firstWithNews;
        acknowledgedSequence = landed;
        sequenceAtLastLanding = sequence;

        acknowledged = unsettled.getOrDefault(landed, EXPIRED);
        unsettled.clear();
        strictestUnsettled = null;
        steadySince = steadySince();
        roundBegan = null;
        while (!waiters.isEmpty() && waiters.element().lastSent() < landed) {
            Waiter waiter = waiters.remove();
            if (steadySince.isBefore(waiter.since())) {
                context.scheduler().execute(waiter.task());
            }
        }

        LocalTick turn = schedule.turnAfter(acknowledged.sent(), period(now));
        step = context.at(hasNews ? acknowledged.sent().plus(LEAST_GAP) : turn, this::beat);
        body.landed(landed);
        body.termsChanged();
    }

    private LocalTick renewalDue() {
        return allowsUntil().minus(Lease.STOP_MARGIN).minus(body.closingLead());
    }

    private Duration period(LocalTick now) {
        Timings timings = body.timings();
        Duration unusable = body.closingLead().plus(context.bucketHealth().toReconnect());
        Duration usable = Spans.max(lease().minus(unusable), Spans.min(lease(), timings.lease()));
        return timings.beatPeriod(usable, context.bucketHealth().throttling(now));
    }
}
