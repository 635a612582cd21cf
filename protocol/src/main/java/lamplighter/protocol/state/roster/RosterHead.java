package lamplighter.protocol.state.roster;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.StoreTime;
import org.jspecify.annotations.Nullable;

/**
 * The roster as stored: the recent changes, and a snapshot for a reader that is further behind than they reach. So a
 * box that keeps up fetches what changed, not the whole fleet.
 *
 * @param revision rises with every write
 * @param writes names the last few writes, this one last, so that a reader can tell a successor from a rival history
 * @param epoch the epoch that the last change made
 * @param digest of every step since the last fresh start, each hashed onto those before it
 * @param snapshot null while the changes reach back to a fresh start
 * @param progress null until a warden has written one
 * @param format the roster's. It stands in the head, so that an older release stops at its next read.
 */
public record RosterHead(
        String cluster,
        long floor,
        long revision,
        List<String> writes,
        long epoch,
        String digest,
        @Nullable Snapshot snapshot,
        List<Step> steps,
        @Nullable ProgressMark progress,
        @Format.Stated int format)
        implements Checksum.Carried {
    public static final String KEY = "roster";
    public static final String SNAPSHOTS = "rosters/";

    /** Changes stay in the head for at least this long, which is more than two of the slowest polls. */
    public static final Duration STEPS_KEPT = Duration.ofSeconds(25);

    private static final Pattern SNAPSHOT_KEY = Pattern.compile(SNAPSHOTS + "([0-9]{1,18})-[0-9a-f]{16}");
    private static final int WRITES_KEPT = 32;

    /** An immutable object that holds the whole {@link Roster} of that epoch. */
    public record Snapshot(long epoch, String id) {

        public String key() {
            return SNAPSHOTS + epoch + "-" + id;
        }

        public static OptionalLong epochOfKey(String key) {
            Matcher matcher = SNAPSHOT_KEY.matcher(key);
            return matcher.matches() ? OptionalLong.of(Long.parseLong(matcher.group(1))) : OptionalLong.empty();
        }
    }

    /**
     * Enough of one version to tell whether another comes after it.
     *
     * @param epochAt when the change that made its epoch was written, if it still held that change
     */
    public record Position(
            String cluster,
            long floor,
            long revision,
            String write,
            long epoch,
            @Nullable StoreTime epochAt) {

        DamageReport reportRollback(String reason) {
            return new DamageReport(cluster, floor, revision, reason, Format.NEWEST);
        }
    }

    /** A change, and about when it was written. */
    public record Step(StoreTime at, Change change) {

        /** The digest of a history that had that one before this step. */
        String onto(String digest) {
            return Receipt.digestOf(digest, this);
        }

        /** A step from the future counts too, or a step back of the store's clock would let the head grow. */
        public boolean isOlderThan(Duration age, StoreTime now) {
            return now.since(at).abs().compareTo(age) > 0;
        }
    }

    public RosterHead {
        format = steps.stream().mapToInt(step -> step.change().format()).reduce(Format.known(format), Math::max);
        boolean complete = snapshot == null
                ? !steps.isEmpty() && steps.getFirst().change().floor() != null
                : snapshot.epoch() >= epoch - steps.size() && snapshot.epoch() <= epoch;
        if (!complete) {
            throw new IllegalArgumentException("the roster's changes do not reach back to its snapshot");
        }
    }

    /**
     * The head that {@code init} and {@code recover} write. Its epoch and revision lie above the floor.
     *
     * @param restart made by {@link Change#restarting}
     */
    public static RosterHead fresh(String cluster, String write, StoreTime now, Change restart) {
        long first = requireNonNull(restart.floor()) + 1;
        return new RosterHead(
                cluster,
                first - 1,
                first,
                List.of(write),
                first,
                write,
                null,
                List.of(new Step(now, restart)),
                null,
                restart.format());
    }

    /** The same roster under a new revision. */
    public RosterHead rewritten(String newWrite) {
        return new RosterHead(
                cluster, floor, revision + 1, writesWith(newWrite), epoch, digest, snapshot, steps, progress, format);
    }

    public RosterHead marked(ProgressMark mark) {
        return new RosterHead(cluster, floor, revision, writes, epoch, digest, snapshot, steps, mark, format);
    }

    public RosterHead with(Change change, String newWrite, StoreTime now) {
        var step = new Step(now, change);
        var longer = new ArrayList<>(steps);
        longer.add(step);
        return new RosterHead(
                cluster,
                floor,
                revision + 1,
                writesWith(newWrite),
                epoch + 1,
                step.onto(digest),
                snapshot,
                longer,
                progress,
                format);
    }

    /** Its revision is above the reporter's too, since {@code recover} starts above the halted one whatever the store's clock says. */
    RosterHead halted(DamageReport report, String newWrite, StoreTime now) {
        RosterHead next = with(Change.halting(report.reason()), newWrite, now);
        long above = Math.max(revision, report.revision()) + 1;
        return new RosterHead(
                cluster, floor, above, next.writes, next.epoch, next.digest, snapshot, next.steps, progress, format);
    }

    /** Points at the snapshot, and drops the changes that it covers and that every poller has had time to see. */
    public RosterHead restingOn(Snapshot base, StoreTime now, Duration keep) {
        int dropped = 0;
        while (epoch - steps.size() + dropped < base.epoch()
                && steps.get(dropped).isOlderThan(keep, now)) {
            dropped++;
        }
        return new RosterHead(
                cluster,
                floor,
                revision,
                writes,
                epoch,
                digest,
                base,
                List.copyOf(steps.subList(dropped, steps.size())),
                progress,
                format);
    }

    /** False if the two cannot be versions of one history: the bucket went back, and was then written again. */
    boolean mayFollow(RosterHead other) {
        return revision < other.revision ? other.mayFollow(position()) : mayFollow(other.position());
    }

    /** Whether this is that version, or may be a later one of its history. */
    boolean mayFollow(Position earlier) {
        long ahead = revision - earlier.revision;
        StoreTime epochAt = timeOf(earlier.epoch);
        return ahead >= 0
                && (epochAt == null || earlier.epochAt == null || epochAt.equals(earlier.epochAt))
                && floor >= earlier.floor
                && epoch >= earlier.epoch
                && (ahead >= writes.size()
                        || writes.get(writes.size() - 1 - (int) ahead).equals(earlier.write));
    }

    /** Whether this is that version, or names it among its last writes. */
    public boolean surelyFollows(Position earlier) {
        return writes.contains(earlier.write);
    }

    public Position position() {
        return new Position(cluster, floor, revision, writes.getLast(), epoch, timeOf(epoch));
    }

    private @Nullable StoreTime timeOf(long anEpoch) {
        long back = epoch - anEpoch;
        return back < 0 || back >= steps.size()
                ? null
                : steps.get(steps.size() - 1 - (int) back).at();
    }

    private List<String> writesWith(String write) {
        var recent = new ArrayList<>(writes.subList(Math.max(0, writes.size() + 1 - WRITES_KEPT), writes.size()));
        recent.add(write);
        return recent;
    }

    /** Brings an earlier roster up to this epoch; null if that takes the snapshot. */
    @Nullable
    Roster advance(Roster known) {
        long before = epoch - steps.size();
        boolean startsFresh = !steps.isEmpty() && steps.getFirst().change().floor() != null;
        if (known.epoch() == epoch) {
            return known;
        } else if (known.epoch() < before && !startsFresh) {
            return null;
        }
        var edit = new RosterEdit(known);
        steps.subList((int) Math.max(0, known.epoch() - before), steps.size()).forEach(edit::apply);
        return edit.finish();
    }
}
