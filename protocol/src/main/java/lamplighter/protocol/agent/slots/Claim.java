package lamplighter.protocol.agent.slots;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Orphan;
import lamplighter.protocol.state.budget.Job;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.InitialBindings;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import org.jspecify.annotations.Nullable;

/**
 * An heir's attempt to own one slot (rule 9).
 *
 * <pre>
 * queued --> reading --owner released or left the roster--> writing --landed--> (a Holding)
 *    ^          | owner alive                                  | lost
 *    +--- blocked <--------------------------------------------+
 * </pre>
 *
 * The first heir of a new slot may skip the read, given the roster's {@link InitialBindings}. A standby has read already by
 * the time that the owner leaves. If the binding has changed since, its write is refused, and it starts again.
 *
 * <p>A binding that looks free may have gone back. So it is compared with the {@link PeerSequences} of the boxes that may have held it.
 * An {@link Orphan}'s first heir may hold it without having said so, and is waited for.
 *
 * <p>A write is repeated until settled even if the box stops being the heir meanwhile, or it could own a slot unawares.
 */
final class Claim {
    private static final Duration FIRST_WAIT = Duration.ofMillis(300);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

    /** What the heir expects is only its own view: under a throttle it can be minutes, while the owner releases at once. */
    private static final Duration LONGEST_FIRST_WAIT = Duration.ofSeconds(6);

    /** A standby leaves a new slot to its first heir until it is this old. The rest of the deadline is for the standby. */
    private static final Duration FIRST_HEIRS_TIME = Deadlines.REBOUND.dividedBy(3);

    /** A box that stands in leaves an orphan to its unwell heir for longer than that heir waits between reads. */
    private static final Duration UNWELL_HEIRS_TIME = LONGEST_WAIT.plusSeconds(2);

    /** Fewer may be bad luck, or have waited for their turns. */
    static final int COPIES_IN_VAIN = 4;

    private static final Duration BETWEEN_CHECKS_OF_RIVAL = Duration.ofMillis(50);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);

    /** Longer than a usual handover. */
    private static final Duration RELEASE_OVERDUE = Deadlines.REBOUND.dividedBy(3);

    private final OwnershipContext ownership;
    private final Context context;
    private final int slot;
    private final Consumer<@Nullable Holding> over;
    private @Nullable Job queued;
    private int requestsLeft;
    private @Nullable LocalTick callingSince;
    private @Nullable LocalTick writingSince;
    private @Nullable Job caller;
    private @Nullable Owner blockedBy;
    private @Nullable Binding lastRead;
    private @Nullable Consumer<Job> writeOverEarlyRead;
    private Duration wait = FIRST_WAIT;
    private Scheduler.Timer retry = Scheduler.Timer.NONE;
    private Scheduler.Timer look = Scheduler.Timer.NONE;
    private boolean tried;
    private SlotReads.Known beforeCall = SlotReads.Known.NOTHING;

    /** Completes once the member that was last asked has been heard. */
    private CompletableFuture<Void> peerHeard = Futures.done();

    private int peerAsked;
    private CompletableFuture<Void> rivalHeardOut = Futures.done();
    private int rivalAsked;
    private boolean isFirstHeirs;
    private @Nullable LocalTick awaitsReleaseSince;

    private boolean queuedAsStandby;
    private boolean wantedMeanwhile;
    private boolean leftToFirstHeir;
    private boolean leftToUnwellHeir;
    private long claimed = -1;

    /** Whether the generation last claimed has been given up, so that it is not served even if the write has landed. */
    private boolean disowned;

    /** When the write was last known not to have landed. Null unless one is under way, and may still land. */
    private @Nullable LocalTick unknownSince;

    /** @param over is given the holding, or null if the claim was given up */
    Claim(OwnershipContext ownership, int slot, Consumer<@Nullable Holding> over) {
        this.ownership = ownership;
        this.context = ownership.context();
        this.slot = slot;
        this.over = over;
    }

    /** The first write is made over the blank object, unread. */
    void startUnread(InitialBindings blanks) {
        queue(1, job -> claimUnread(blanks, job));
    }

    /** The first read was made long ago. */
    void startFrom(BindingCopies.Copy copy) {
        if (ownership.roster().hasLeft(copy.owner())) {
            queue(
                    1,
                    job -> write(
                            copy.binding(), copy.tag(), ownership.follower().storeNow(), copy.epoch(), job));
        } else {
            block(copy.owner(), copy.binding(), copy.tag(), copy.epoch());
        }
    }

    /** That member is to hand the slot over, and a read before then would most likely be wasted. */
    void startAfter(Member former, Duration expected) {
        Owner releaser = former.asOwner();
        ask(former);
        requestsLeft = 2;
        blockedBy = releaser;
        ownership.preparation().expect(releaser, slot, null);
        retry = context.after(Spans.min(expected, LONGEST_FIRST_WAIT), this::queue);
    }

    private void ask(Member peer) {
        if (peer.number() != peerAsked) {
            peerAsked = peer.number();
            peerHeard =
                    CompletableFuture.allOf(peerHeard, ownership.reads().peers().ask(peer));
        }
    }

    /** Whether its last write was made as an orphan's first heir. */
    boolean isFirstHeirs() {
        return isFirstHeirs;
    }

    /** How many it expects to make. */
    int requestsLeft() {
        return requestsLeft;
    }

    boolean isCallingFor(Duration span) {
        return callingSince != null && context.elapsed(callingSince, span);
    }

    /** Whether it has had no verdict for that long, and not for want of turns. */
    boolean hangsFor(Duration span) {
        return callingSince != null
                && isCallingFor(span)
                && (caller == null || caller.sentSince(callingSince) >= COPIES_IN_VAIN);
    }

    /** How many copies it has sent, if it has had no verdict for that long, and otherwise 0. */
    long copiesInVainFor(Duration span) {
        return callingSince != null && caller != null && isCallingFor(span) ? caller.sentSince(callingSince) : 0;
    }

    /** Whether it has been writing for that long, and several copies have met neither a verdict nor a throttle. */
    boolean isWritingInVainFor(Duration span) {
        return writingSince != null
                && caller != null
                && context.elapsed(writingSince, span)
                && caller.sentSince(writingSince.orLater(context.bucketHealth().bindingThrottledAt()))
                        >= COPIES_IN_VAIN;
    }

    /** The write may have landed, and no standby could then take the slot from this box. */
    void disownIfUnknown() {
        if (!disowned && unknownSince != null && context.elapsed(unknownSince, DisownedSlots.PATIENCE)) {
            disowned = true;
            ownership.disowned().add(slot, claimed, "its claim is unanswered");
        }
    }

    void rosterChanged() {
        if (callingSince != null) {
            return;
        } else if (!ownership.shouldHold(slot)) {
            leaveQueue();
            over.accept(null);
        } else if (blockedBy != null && ownership.roster().hasLeft(blockedBy)) {
            queue(writeOverEarlyRead == null ? 2 : 1, requireNonNullElse(writeOverEarlyRead, this::read));
        } else if (blockedBy != null && lastRead != null && lastRead.isDisowned(ownership.roster())) {
            queue();
        } else if (blockedBy != null && writeOverEarlyRead != null && !isHeir(blockedBy)) {
            queue(); // It is to hand the slot over after all.
        } else if (blockedBy != null && ownership.preparation().hasNewsOf(slot)) {
            queue(); // Early runs must begin from the owner's last write.
        } else if (queued != null && queuedAsStandby && isHeir(ownership.self())) {
            queue(); // A write is to follow the read, and the box's pace depends on that.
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

    void queue() {
        queue(isHeir(ownership.self()) ? 2 : 1, this::read);
        queuedAsStandby = requestsLeft == 1;
    }

    private void queue(int requests, Consumer<Job> work) {
        leaveQueue();
        blockedBy = null;
        writeOverEarlyRead = null;
        queuedAsStandby = false;
        requestsLeft = requests;
        queued = ownership.budget().enqueue(Priority.CLAIM, placeInQueue(), requests, job -> {
            queued = null;
            callingSince = context.now();
            work.accept(job);
        });
    }

    /**
     * A slot that another heir was given lately may never have been claimed, and so be close to its deadline. Those go first,
     * beginning with the ones that came last in that heir's queue.
     */
    private LocalTick placeInQueue() {
        Duration ago = ownership
                .roster()
                .givenToAnotherAgo(
                        slot, ownership.self().number(), ownership.follower().storeNow());
        return tried || ago == null ? context.now() : LocalTick.LONG_AGO.plus(ago.minusNanos(slot));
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
        Binding blank = Binding.blank(slot, blanks.write(), blanks.at());
        Consumer<ETag> writeOver = tag -> write(
                blank, tag, ownership.follower().storeNow(), ownership.roster().epoch(), job);
        if (!blanks.listsTags()) {
            writeOver.accept(ETag.usualFor(blank.replacing(null).body()));
            return;
        }
        Futures.then(context.scheduler(), ownership.reads().initialTags(blanks, job.context()), tags -> {
            String tag = tags.get(slot);
            if (tag == null || !ownership.shouldHold(slot)) {
                read(job);
            } else {
                writeOver.accept(new ETag(tag));
            }
        });
    }

    private void read(Job job) {
        caller = job;
        callingSince = context.now();
        wantedMeanwhile = false;
        beforeCall = ownership.reads().known(slot);
        long epoch = ownership.roster().epoch();
        Binding.read(job.context(), slot, found -> judge(found, epoch, job));
    }

    private void judge(GetResult.@Nullable Found found, long epoch, Job job) {
        Binding binding = ownership.reads().check(slot, found, beforeCall);

        Owner owner = binding == null ? null : binding.owner();
        Member heir = ownership.roster().heir(slot);
        if (found != null && binding != null && isClaimed(binding) && !disowned) {
            // It landed unanswered, or an operator has amended it.
            finish(new Holding(ownership, binding, found.tag(), epoch), job);
        } else if (found == null || binding == null || !ownership.shouldHold(slot)) {
            finish(null, job);
        } else if (binding.generation() == 0 && heir != null && isFirstStandby() && !leftToFirstHeir) {
            leftToFirstHeir = true; // Nothing has gone dark, and the heir may only be late.
            block(heir.asOwner(), binding, found.tag(), epoch);
            Duration left =
                    FIRST_HEIRS_TIME.minus(Spans.max(Duration.ZERO, found.now().since(binding.since())));
            retry = context.after(Spans.max(Duration.ZERO, left), this::queue);
            job.end();
        } else if (owner == null || owner.equals(ownership.self()) || binding.holder(ownership.roster()) == null) {
            if (!leftToUnwellHeir && ownership.roster().lacksStandby(slot) && !isHeir(ownership.self())) {
                leftToUnwellHeir = true; // This box may be one that edges cannot reach.
                callingSince = null;
                blockedBy = null;
                requestsLeft = 0;
                retry = context.after(UNWELL_HEIRS_TIME, this::queue);
                job.end();
            } else {
                write(binding, found.tag(), found.now(), epoch, job);
            }
        } else if (!isHeir(ownership.self()) && !isNextAfter(owner)) {
            finish(null, job); // It was open to all, and is no orphan.
        } else {
            block(owner, binding, found.tag(), epoch);
            job.end();
        }
    }

    /** A binding that is behind another box's word may only have changed since it was read. The next read tells. */
    private void write(Binding current, ETag tag, StoreTime now, long epoch, Job job) {
        Member heir = ownership.roster().heir(slot);
        if (heir != null && !isHeir(ownership.self())) {
            ask(heir);
        }
        Member rival = Orphan.of(current, ownership.roster())
                .flatMap(orphan -> orphan.rivalOf(ownership.self()))
                .orElse(null);
        if (rival != null && rival.number() != rivalAsked) {
            rivalAsked = rival.number();
            rivalHeardOut = ownership.reads().peers().hearOut(rival);
            peerHeard =
                    CompletableFuture.allOf(peerHeard, ownership.reads().peers().ask(rival));
        }
        if (!peerHeard.isDone()) {
            Futures.then(context.scheduler(), peerHeard, _ -> write(current, tag, now, epoch, job));
        } else if (current.ownersSequence() < ownership.reads().peers().reached(slot)) {
            read(job);
        } else if (rival != null && !rivalHeardOut.isDone()) {
            callingSince = null;
            blockedBy = null;
            requestsLeft = 0;
            awaitRival(
                    rival.asOwner(),
                    next -> write(current, tag, ownership.follower().storeNow(), epoch, next));
            job.end();
        } else {
            send(current, tag, now, epoch, job);
        }
    }

    private void awaitRival(Owner rival, Consumer<Job> write) {
        if (rivalHeardOut.isDone() || ownership.roster().hasLeft(rival)) {
            queue(1, write);
        } else {
            retry = context.after(BETWEEN_CHECKS_OF_RIVAL, () -> awaitRival(rival, write));
        }
    }

    private void send(Binding current, ETag tag, StoreTime now, long epoch, Job job) {
        beforeCall = ownership.reads().known(slot);
        Binding next = current.next(context.uniqueId())
                .liftCeiling(ownership.disowned().generationOf(slot))
                .claim(ownership.self(), ownership.roster(), cause(current), now)
                .finish();
        claimed = next.generation();
        isFirstHeirs = Orphan.of(current, ownership.roster())
                .filter(orphan -> orphan.isFirstHeir(ownership.self()))
                .isPresent();
        disowned = false;
        if (current.owner() != null) {
            ownership.preparation().expect(current.owner(), slot, current);
        }

        LocalTick began = context.now();
        writingSince = began;
        unknownSince = began;
        caller = job;
        ConditionalWrite write = next.store(job.context(), tag, outcome -> {
            look.cancel();
            writingSince = null;
            unknownSince = null;
            switch (outcome) {
                case ConditionalWrite.Landed _ when disowned -> read(job);
                case ConditionalWrite.Landed landed -> {
                    ownership.reads().wrote(next);
                    report(next);
                    finish(new Holding(ownership, next, landed.tag(), epoch), job);
                }
                case ConditionalWrite.Lost lost -> {
                    context.report(Event.CLAIM_LOST, "slot %d changed under a claim".formatted(slot));
                    judge(lost.current(), epoch, job);
                }
            }
        });
        lookWhileUnanswered(tag, began, job, found -> {
            write.cancel();
            writingSince = null;
            unknownSince = null;
            report(next);
            judge(found, epoch, job);
        });
    }

    /**
     * A claim can land though no copy is ever answered, and no standby may then take the slot. One that is seen to have lost
     * goes on hanging: that is all that tells the fleet not to give the slot back to this box.
     */
    private void lookWhileUnanswered(ETag replaced, LocalTick began, Job job, Consumer<GetResult.Found> landed) {
        Runnable again = () -> lookWhileUnanswered(replaced, began, job, landed);
        look = context.after(BETWEEN_LOOKS, () -> {
            if (job.sentSince(began) < COPIES_IN_VAIN) {
                again.run();
                return;
            }
            look = RetriedReads.object(job.context(), Binding.key(slot), found -> {
                Binding stored = SlotReads.decode(slot, found);
                if (found == null || stored == null || found.tag().equals(replaced)) {
                    unknownSince = context.now();
                    again.run();
                } else if (isClaimed(stored)) {
                    landed.accept(found);
                } else {
                    unknownSince = null;
                }
            });
        });
    }

    private boolean isClaimed(Binding binding) {
        return ownership.self().equals(binding.owner()) && claimed == binding.generation();
    }

    private void report(Binding next) {
        context.report(
                Event.CLAIMED, "claimed slot %d at generation %d: %s".formatted(slot, next.generation(), next.cause()));
    }

    private String cause(Binding current) {
        Owner owner = current.owner();
        if (owner == null) {
            return current.cause();
        } else if (owner.admitted() <= ownership.roster().floor()) {
            return "the bucket was recovered";
        } else if (owner.equals(ownership.self()) || current.isDisowned(ownership.roster())) {
            return "box %s gave it up: it could not write the binding".formatted(owner.box());
        }
        Departure departure = ownership.roster().departure(owner.incarnation());
        return "box %s left the roster%s".formatted(owner.box(), departure == null ? "" : ": " + departure.cause());
    }

    private void block(Owner owner, Binding binding, ETag tag, long epoch) {
        writeOverEarlyRead =
                isHeir(owner) ? job -> write(binding, tag, ownership.follower().storeNow(), epoch, job) : null;
        callingSince = null;
        tried = true;
        leftToUnwellHeir = false;
        blockedBy = owner;
        lastRead = binding;
        ownership.preparation().expect(owner, slot, binding);
        ownership.follower().reach(owner.admitted(), () -> {});
        context.report(Event.CLAIM_BLOCKED, "slot %d is still held by %s".formatted(slot, owner.box()));
        askIfOverdue(owner);
        if (writeOverEarlyRead != null) {
            requestsLeft = 0; // The owner has no reason to release, so only the roster can bring news.
        } else if (wantedMeanwhile) {
            readAtOnce();
        } else {
            retry = context.after(context.jitter(wait), this::queue);
            wait = Spans.min(LONGEST_WAIT, wait.multipliedBy(2));
        }
    }

    /** The store may have forgotten the release. The owner's beat then belies the next read. */
    private void askIfOverdue(Owner owner) {
        Member member = ownership.roster().member(owner.number());
        if (member == null || !isHeir(ownership.self())) {
            awaitsReleaseSince = null;
        } else if (awaitsReleaseSince == null) {
            awaitsReleaseSince = context.now();
        } else if (context.elapsed(awaitsReleaseSince, RELEASE_OVERDUE)) {
            awaitsReleaseSince = context.now();
            var _ = ownership.reads().peers().ask(member);
        }
    }

    /** A box that stands in may die too, and the roster would then not change for this slot. So the others wait on. */
    private boolean isNextAfter(Owner owner) {
        return ownership.roster().standbyNumber(slot) == ownership.self().number()
                || (ownership.roster().lacksStandby(slot) && !isHeir(owner));
    }

    private boolean isFirstStandby() {
        return !isHeir(ownership.self()) && !ownership.roster().isOpenToAll(slot);
    }

    private boolean isHeir(Owner box) {
        return ownership.roster().heirNumber(slot) == box.number();
    }

    private void finish(@Nullable Holding holding, Job job) {
        over.accept(holding);
        job.end();
    }
}
