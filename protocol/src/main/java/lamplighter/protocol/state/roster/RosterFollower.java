package lamplighter.protocol.state.roster;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Timings;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of the roster, and the one way to change it: a conditional write on the version last seen.
 *
 * <p>It enforces rule 3 for the roster. One that is gone, corrupt, another cluster's, or older than what was known
 * before the read began is {@linkplain #damage damage}, and stays so until {@code recover} has raised the floor. So is
 * any other proof that the bucket went backwards, this node's or another's. Either way it halts the fleet.
 */
public final class RosterFollower {
    static final String REMEDY = "; run 'lamplighter recover'";

    private static final String COPY =
            "this bucket is a copy, or was restored from one, so it may be out of date, and its fleet may be serving elsewhere. Stop any such fleet"
                    + REMEDY;

    private final Context context;
    private final Runnable changed;
    private final RosterReader reader;
    private final ReadQueue reads;
    private final HaltWriter halting;
    private final RevisionClock revisionClock = new RevisionClock();
    private final LastRun lastRun = new LastRun();

    private volatile Roster roster = Roster.EMPTY;
    private volatile @Nullable String damage;
    private volatile boolean isCopy;
    private boolean isResumed;
    private @Nullable RosterHead head;
    private @Nullable ETag tag;

    private @Nullable DamageReport report;

    private volatile StoreTime storeNow = new StoreTime(0);
    private LocalTick storeNowAt = LocalTick.LONG_AGO;
    private StoreTime lastRead = new StoreTime(0);
    private Duration dateLead = Duration.ZERO;

    private LocalTick readBegan = LocalTick.LONG_AGO;
    private LocalTick readAt = LocalTick.LONG_AGO;
    private LocalTick lastReadBegan = LocalTick.LONG_AGO;
    private ProgressMark.Seen mark = ProgressMark.Seen.NONE;
    private long markRevision;

    /** @param changed runs when the roster has a new epoch, or damage is found or cleared */
    public RosterFollower(Context context, Runnable changed) {
        this.context = context;
        this.changed = changed;
        reader = new RosterReader(context, this::roster);
        reads = new ReadQueue(context, this::readHead);
        halting = new HaltWriter(context, () -> refresh(() -> {}));
    }

    /** Before the first read: what this node knew when it last ran. */
    public void remember(RosterHead.Position position, @Nullable DamageReport found) {
        lastRun.sawHere(position, found);
    }

    /**
     * As above, of a bucket at another address. One that is simply behind it is halted. Where their histories part, either
     * may be the copy, so the node keeps out, and halts nobody.
     */
    public void rememberElsewhere(RosterHead.Position position) {
        lastRun.sawElsewhere(position);
    }

    /** As {@link #remember}, for an edge. It gives out no generations, so it may join any cluster that is new in its bucket. */
    public void rememberRouting(RosterHead.Position position) {
        lastRun.routedBy(position);
    }

    /** Before the first read: the {@link #report} that an edge had when it last ran. */
    public void rememberFinding(DamageReport found) {
        lastRun.found(found);
    }

    /**
     * Starts from a version that was saved earlier, unless one has been read. It may be another fleet's, so a bucket that turns out not
     * to follow it stops this node, and halts nobody.
     */
    public void resume(RosterHead saved, Roster atItsEpoch) {
        if (head == null && damage == null) {
            head = saved;
            roster = atItsEpoch;
            isResumed = true;
            changed.run();
        }
    }

    /** Before the first read: takes the roster as running nodes do, whatever has become of the cluster object. Not for one that serves. */
    public void skipClusterObject() {
        reader.skipCluster();
    }

    public boolean remembersAnEarlierRun() {
        return lastRun.isRemembered();
    }

    /** The newest roster seen, {@link Roster#EMPTY} before the first. Any thread may ask. */
    public Roster roster() {
        return roster;
    }

    /** Why nothing may be served, and what to do: this node found damage, or the roster says that another did. Any thread may ask. */
    public @Nullable String damage() {
        return damage != null ? damage : roster.halt() == null && isCopy ? COPY : roster.halt();
    }

    /** Whether the bucket is a copy of another, whose fleet may still run. */
    public boolean isCopy() {
        return isCopy;
    }

    /** Why this node distrusts the bucket, for other nodes. Null if it only obeys a halt. */
    public @Nullable DamageReport report() {
        return report;
    }

    /** What a warden that is no member adds to its admissions. */
    public ColdStart coldStart() {
        return new ColdStart(
                Math.max(roster.generations(), storeNow.epochMillis()),
                roster.start() == null ? reader.home() : roster.start().home());
    }

    /** Whether it distrusts the bucket, and has yet to see that the roster admits nobody. */
    public boolean owesHalt() {
        return halting.isOwed();
    }

    public @Nullable RosterHead head() {
        return head;
    }

    /** The store's clock in its latest reply. For records and messages, never for a decision. */
    public StoreTime storeNow() {
        return storeNow;
    }

    /** The same, carried on by this node's clock, as it must be through an outage. For schedules. */
    public StoreTime storeClock() {
        return storeNow.minus(storeNowAt.since(context.now()));
    }

    /** By so much {@link #storeClock} may be behind, since the reply may have waited. */
    public Duration lastReadTook() {
        return readAt.since(lastReadBegan);
    }

    private void heard(StoreTime now) {
        storeNow = now;
        storeNowAt = context.now();
    }

    /**
     * How far at least the time in the store's replies runs ahead of its stamps, as when a balancer writes {@code Date}. The
     * progress mark has the one, and the roster's stamp the other. A step of either clock falsifies it, so it decides nothing alone.
     */
    public Duration dateLead() {
        return dateLead;
    }

    /**
     * Whether a whole recovery could have passed between the last read and that stamp. It goes by the store's clock, since
     * a node's own may have stood still. Every recovery waits out more than the longest lease.
     */
    public boolean mayHaveMissedRecovery(StoreTime stamp) {
        return stamp.since(lastRead).abs().plus(StoreTime.WOBBLE).compareTo(Timings.LONGEST_LEASE) >= 0;
    }

    /** The newest progress mark seen. A head without one counts as a mark of its own time that names nobody. */
    public ProgressMark.Seen mark() {
        return mark;
    }

    /** When the last read was answered. */
    public LocalTick readAt() {
        return readAt;
    }

    /** Whether a read that began after that moment has been answered. */
    public boolean hasReadSince(LocalTick moment) {
        return moment.isBefore(lastReadBegan);
    }

    /** For how long a read has been going unanswered. */
    public Duration unanswered() {
        return reads.unanswered();
    }

    public RevisionClock revisionClock() {
        return revisionClock;
    }

    /** Reads the roster, unless a read is under way. */
    public void poll() {
        reads.readUnlessReading();
    }

    /** Runs the task after a read that begins now or later, however long the bucket takes. */
    public void refresh(Runnable then) {
        reads.afterFreshRead(then);
    }

    /** As {@link #refresh}, for a caller that has just seen the bucket work and cannot serve until it has the answer. */
    public void refreshAtOnce(Runnable then) {
        reads.afterReadBegunNow(then);
    }

    /** Runs the task once that epoch has arrived, or a read begun from now on has not brought it (rule 13). */
    public void reach(long epoch, Runnable then) {
        if (roster.epoch() >= epoch) {
            then.run();
        } else {
            reads.afterFreshReadOr(() -> roster.epoch() >= epoch, then);
        }
    }

    /**
     * Takes a revision that came by another way than the bucket, if it leads on from this node's own. It counts as no read. A node
     * that cannot read takes none, since it could not tell if the bucket went back.
     */
    public void accept(RosterUpdate update, Predicate<Signed> isAuthentic) {
        if (head == null || damage() != null || unanswered().compareTo(BucketHealth.OUTAGE) > 0) {
            return;
        }
        RosterHead next = update.onto(head).orElse(null);
        if (next == null || !isAuthentic.test(update.receipt())) {
            return;
        }
        // After a step of the store's clock it would seem long overdue, and every box would take over. A read will date
        // it.
        if (update.mark() != null
                && storeClock().since(update.mark().at()).abs().compareTo(Timings.MARK_LATE) < 0) {
            noteMark(update.mark(), next.revision(), storeClock());
        }
        boolean news = next.epoch() != roster.epoch();
        head = next;
        tag = null; // It is not the stored body, so nothing may be written on top of it.
        roster = requireNonNull(next.advance(roster));
        if (news) {
            changed.run();
        }
    }

    /** Abandons the read under way. For a node that is ending. */
    public void stop() {
        reader.cancel();
    }

    /**
     * Writes one change on top of {@link #roster}. The callback learns whether it surely landed. If not, the roster has
     * moved on and been read again; the change may or may not be part of it.
     */
    public void propose(Change change, Consumer<Boolean> landed) {
        propose(requireNonNull(head).with(change, context.uniqueId(), storeNow), landed);
    }

    /** As above, for a successor of {@link #head}. */
    public void propose(RosterHead next, Consumer<Boolean> landed) {
        if (tag == null) {
            refresh(() -> landed.accept(false));
            return;
        }
        var write = new Write(RosterHead.KEY, tag, Json.encode(next));
        ConditionalWrite.start(context, write, outcome -> {
            if (outcome instanceof ConditionalWrite.Landed(ETag newTag, StoreTime now)) {
                if (damage == null && next.revision() > requireNonNull(head).revision()) {
                    heard(now);
                    adopt(next, requireNonNull(next.advance(roster)), newTag, now);
                }
                landed.accept(true);
            } else {
                refresh(() -> landed.accept(false));
            }
        });
    }

    /** Stops trusting the bucket, on evidence that it has gone backwards, and halts the fleet through the roster. */
    public void distrust(String reason) {
        if (head != null) {
            heed(head.position().reportRollback(reason + REMEDY));
        }
    }

    /** As {@link #distrust}, on another node's evidence, unless a recovery has answered that. */
    public void heed(DamageReport evidence) {
        if (head != null && report == null && evidence.concerns(head)) {
            noteDamage(evidence);
            changed.run();
        }
    }

    private void noteDamage(DamageReport evidence) {
        report = evidence;
        damage = evidence.reason();
        tag = null;
        halting.owe();
        context.report(Event.DAMAGE_FOUND, damage);
        refresh(() -> {}); // A read under way may be a conditional one, and the halt needs the whole head.
    }

    private void readHead() {
        RosterHead known = head;
        readBegan = context.now();
        reader.head(tag, reading -> {
            switch (reading) {
                case RosterReader.Read(RosterHead read, GetResult.Found found, LocalTick began) -> {
                    heard(found.now());
                    revisionClock.read(read, began, context.now(), storeNow);
                    received(read, found, known == null ? 0 : known.revision());
                }
                case RosterReader.Unchanged(StoreTime now, LocalTick began) -> {
                    heard(now);
                    revisionClock.read(requireNonNull(known), began, context.now(), now);
                    finish();
                }
                case RosterReader.Damaged(String reason, StoreTime now) -> {
                    heard(now);
                    if (report != null) {
                        halting.forget();
                    }
                    unusable(reason);
                }
                case RosterReader.NoCluster(String objection) -> {
                    refuseToStart(objection);
                    finish();
                }
            }
        });
    }

    private void received(RosterHead read, GetResult.Found found, long knownRevision) {
        String objection =
                head == null ? lastRun.objectionToJoining(read, reader.home()) : objectionToResuming(head, read);
        if (objection != null) {
            refuseToStart(objection);
            finish();
        } else if (head == null || isRecovered(read)) {
            catchUp(read, found, Roster.EMPTY);
        } else if (report != null) {
            halt(read, found, report);
            finish();
        } else if (!read.cluster().equals(head.cluster())) {
            unusable("the bucket now holds another cluster");
        } else if (read.revision() < knownRevision || !read.mayFollow(head)) {
            unusable(wentBack(head.position(), read));
        } else if (read.revision() > head.revision()) {
            catchUp(read, found, roster);
        } else {
            // Our own write, or a relayed one, has come first.
            if (read.revision() == head.revision()) {
                adopt(read, roster, found.tag(), found.modified());
            } else if (read.progress() != null && read.revision() > markRevision) {
                noteMark(read.progress(), read.revision(), storeNow);
            }
            finish();
        }
    }

    /** An edge needs a box to write the halt, and boxes obey only a report that names their cluster. */
    private void halt(RosterHead read, GetResult.Found found, DamageReport evidence) {
        halting.halt(read, found, evidence);
        if (!evidence.cluster().equals(read.cluster())) {
            report = evidence.against(read);
            changed.run();
        }
    }

    private @Nullable String objectionToResuming(RosterHead saved, RosterHead read) {
        isResumed &=
                !isRecovered(read) && !(read.cluster().equals(saved.cluster()) && read.mayFollow(saved.position()));
        return isResumed ? "the bucket does not follow the roster in this node's --data; restart the node" : null;
    }

    private boolean isRecovered(RosterHead read) {
        return read.floor()
                > (report != null ? report.floor() : requireNonNull(head).floor());
    }

    static String wentBack(RosterHead.Position known, RosterHead read) {
        return "the roster went back from epoch %d (revision %d) to epoch %d (revision %d)"
                .formatted(known.epoch(), known.revision(), read.epoch(), read.revision());
    }

    private void catchUp(RosterHead read, GetResult.Found found, Roster known) {
        Roster next = read.advance(known);
        if (next != null) {
            // Damage may have been found while the snapshot was read, and a later revision does not undo it.
            if (head == null || isRecovered(read) || (report == null && read.revision() > head.revision())) {
                adopt(read, next, found.tag(), found.modified());
            }
            finish();
            return;
        }
        reader.snapshot(
                requireNonNull(read.snapshot()), base -> catchUp(read, found, base), this::unusable, this::readHead);
    }

    private void adopt(RosterHead read, Roster next, ETag newTag, StoreTime at) {
        boolean news = next.epoch() != roster.epoch() || damage != null;
        ProgressMark progress = Objects.requireNonNullElse(read.progress(), new ProgressMark(at, List.of()));
        noteMark(progress, read.revision(), storeNow);
        dateLead = Spans.max(Duration.ZERO, progress.at().since(at).minus(StoreTime.GRAIN));
        DamageReport evidence = head == null ? lastRun.evidenceAgainst(read, reader.home()) : null;
        if (head == null && !isAtHome(next)) {
            isCopy = true;
            context.report(Event.BUCKET_UNUSABLE, COPY);
        }
        head = read;
        tag = newTag;
        if (evidence != null) {
            noteDamage(evidence);
        }
        roster = next;
        if (evidence == null) {
            damage = null;
            report = null;
            halting.forget();
        }
        if (news) {
            changed.run();
        }
    }

    private void noteMark(ProgressMark progress, long revision, StoreTime now) {
        markRevision = revision;
        if (!progress.equals(mark.mark())) {
            mark = progress.seen(context.now(), now, lastReadBegan);
        }
    }

    private void unusable(String reason) {
        if (head != null) {
            distrust(reason);
        } else {
            refuseToStart(reason + REMEDY);
        }
        finish();
    }

    /** Nothing was trusted yet, so the first good read clears this. */
    private void refuseToStart(String objection) {
        if (!objection.equals(damage)) {
            damage = objection;
            context.report(Event.BUCKET_UNUSABLE, objection);
            changed.run();
        }
    }

    private boolean isAtHome(Roster read) {
        return read.start() == null || reader.isHome(read.start().home(), read.format());
    }

    private void finish() {
        if (isCopy && isAtHome(roster)) {
            isCopy = false;
            changed.run();
        }
        if (head == null || isCopy) {
            reader.forgetCluster(); // It may be replaced before there is a roster to trust.
        }
        readAt = context.now();
        lastReadBegan = readBegan;
        lastRead = storeNow;
        reads.finished();
    }
}
