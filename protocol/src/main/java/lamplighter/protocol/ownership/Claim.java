package lamplighter.protocol.ownership;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.bucket.ETag;
import lamplighter.protocol.bucket.GetResult;
import lamplighter.protocol.budget.Job;
import lamplighter.protocol.budget.Priority;
import lamplighter.protocol.calls.ConditionalWrite;
import lamplighter.protocol.calls.RetriedReads;
import lamplighter.protocol.roster.Departure;
import lamplighter.protocol.roster.InitialBindings;
import lamplighter.protocol.roster.Owner;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Scheduler;
import lamplighter.protocol.time.Spans;
import lamplighter.protocol.time.StoreTime;
import org.jspecify.annotations.Nullable;

/**
 * An heir's pursuit of one slot (rule 9).
 *
 * <pre>
 * queued --> reading --owner released or left the roster--> writing --landed--> (a Holding)
 *    ^          | owner alive                                  | lost
 *    +--- blocked <--------------------------------------------+
 * </pre>
 *
 * The first heir of a new slot may skip the read, given the roster's {@link InitialBindings}.
 *
 * <p>A write is pursued until settled even if the box stops being the heir meanwhile, or it could own a slot unawares.
 */
final class Claim {
    private static final Duration FIRST_WAIT = Duration.ofMillis(300);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

    private final OwnershipContext ownership;
    private final Context context;
    private final int slot;
    private final Consumer<@Nullable Holding> over;
    private @Nullable Job queued;
    private int requestsLeft;
    private @Nullable LocalTick callingSince;
    private @Nullable Owner blockedBy;
    private Duration wait = FIRST_WAIT;
    private Scheduler.Timer retry = Scheduler.Timer.NONE;
    private boolean wantedMeanwhile;
    private long claimed = -1;

    /**
     * @param blanks if given, the first write is made over the blank object, unread
     * @param over is given the holding, or null if the claim was given up
     */
    Claim(OwnershipContext ownership, int slot, @Nullable InitialBindings blanks, Consumer<@Nullable Holding> over) {
        this.ownership = ownership;
        this.context = ownership.context();
        this.slot = slot;
        this.over = over;
        if (blanks == null) {
            queue();
        } else {
            queue(1, job -> claimUnread(blanks, job));
        }
    }

    /** How many it expects to make. */
    int requestsLeft() {
        return requestsLeft;
    }

    boolean isCallingFor(Duration span) {
        return callingSince != null && context.elapsed(callingSince, span);
    }

    void rosterChanged() {
        if (callingSince != null) {
            return;
        } else if (!ownership.shouldHold(slot)) {
            leaveQueue();
            over.accept(null);
        } else if (blockedBy != null && ownership.roster().hasLeft(blockedBy)) {
            queue();
        }
    }

    /** Requests are waiting, and as far as the edge knows nobody holds the slot. */
    void wanted() {
        if (callingSince != null) {
            wantedMeanwhile = true;
        } else if (blockedBy != null) {
            readAtOnce();
        } else if (queued != null) {
            queued.hurry();
        }
    }

    private void queue() {
        queue(2, this::read);
    }

    private void queue(int requests, Consumer<Job> work) {
        leaveQueue();
        blockedBy = null;
        requestsLeft = requests;
        queued = ownership.budget().enqueue(Priority.CLAIM, context.now(), job -> {
            queued = null;
            work.accept(job);
        });
    }

    private void leaveQueue() {
        retry.cancel();
        if (queued != null) {
            queued.end();
            queued = null;
        }
    }

    private void readAtOnce() {
        leaveQueue();
        ownership.budget().overdraw(Priority.CLAIM, 2, this::read);
    }

    private void claimUnread(InitialBindings blanks, Job job) {
        callingSince = context.now();
        Binding blank = Binding.blank(slot, blanks.write(), blanks.at());
        ETag tag = ETag.usualFor(blank.replacing(null).body());
        write(blank, tag, ownership.follower().storeNow(), ownership.roster().epoch(), job);
    }

    private void read(Job job) {
        callingSince = context.now();
        wantedMeanwhile = false;
        long epoch = ownership.roster().epoch();
        RetriedReads.object(job.context(), Binding.key(slot), found -> judge(found, epoch, job));
    }

    private void judge(GetResult.@Nullable Found found, long epoch, Job job) {
        Binding binding = ownership.reads().check(slot, found);
        Owner owner = binding == null ? null : binding.owner();
        if (found != null && binding != null && ownership.self().equals(owner) && claimed == binding.generation()) {
            finish(
                    new Holding(ownership, binding, found.tag(), epoch),
                    job); // It landed, and an operator has amended it.
        } else if (found == null || binding == null || !ownership.shouldHold(slot)) {
            finish(null, job);
        } else if (owner == null
                || owner.equals(ownership.self())
                || ownership.roster().hasLeft(owner)) {
            write(binding, found.tag(), found.now(), epoch, job);
        } else {
            block(owner);
            job.end();
        }
    }

    private void write(Binding current, ETag tag, StoreTime now, long epoch, Job job) {
        Binding next = current.claimedBy(ownership.self(), ownership.roster(), context.uniqueId(), cause(current), now);
        claimed = next.generation();
        ConditionalWrite.start(job.context(), next.replacing(tag), outcome -> {
            switch (outcome) {
                case ConditionalWrite.Landed landed -> {
                    ownership.reads().wrote(next);
                    context.report(
                            Event.CLAIMED,
                            "claimed slot %d at generation %d: %s".formatted(slot, next.generation(), next.cause()));
                    finish(new Holding(ownership, next, landed.tag(), epoch), job);
                }
                case ConditionalWrite.Lost lost -> {
                    context.report(Event.CLAIM_LOST, "slot %d changed under a claim".formatted(slot));
                    judge(lost.current(), epoch, job);
                }
            }
        });
    }

    private String cause(Binding current) {
        Owner owner = current.owner();
        if (owner == null) {
            return current.cause();
        } else if (owner.admitted() <= ownership.roster().floor()) {
            return "the bucket was recovered";
        }
        Departure departure = ownership.roster().departure(owner.incarnation());
        return "box %s left the roster%s".formatted(owner.box(), departure == null ? "" : ": " + departure.cause());
    }

    private void block(Owner owner) {
        callingSince = null;
        blockedBy = owner;
        ownership.preparation().expect(owner.box(), slot);
        ownership.follower().reach(owner.admitted(), () -> {});
        context.report(Event.CLAIM_BLOCKED, "slot %d is still held by %s".formatted(slot, owner.box()));
        if (wantedMeanwhile) {
            readAtOnce();
        } else {
            retry = context.after(context.jitter(wait), this::queue);
            wait = Spans.min(LONGEST_WAIT, wait.multipliedBy(2));
        }
    }

    private void finish(@Nullable Holding holding, Job job) {
        over.accept(holding);
        job.end();
    }
}
