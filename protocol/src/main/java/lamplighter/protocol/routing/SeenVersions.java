package lamplighter.protocol.routing;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.app.VolumeMark;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.Sequences;
import org.jspecify.annotations.Nullable;

/**
 * The newest version of each binding that this edge has seen, in a reply to a visitor or in a box's word of its claim (rule 3).
 *
 * <p>A box can confirm a commit and die before any beat tells of it. If the store then forgets that write, the bucket looks as if it
 * had never been made, and only the edge that carried the reply knows better. It tells the heir before the claim, and checks each
 * claim before it sends a request there. It tells the heir of the {@link SeenSaves} too, at the seal and again at the claim.
 */
final class SeenVersions {
    /** Beats tell of all but the last second or two. The disk is for a store that has lost those as well. */
    private static final Duration SAVE_EVERY = Duration.ofSeconds(5);

    /** About 25 KB of one notice. The beat alone tells of any others. */
    private static final int MOST_MARKS_TOLD = 1024;

    /** About 400 KB on the disk. */
    private static final int MOST_MARKS_KEPT = 16_384;

    private final Context context;
    private final RosterFollower follower;
    private final EdgeDisk disk;
    private final Map<Integer, BindingVersion> bySlot = new ConcurrentHashMap<>();

    private final SeenSaves saves = new SeenSaves();
    private volatile boolean isSaved = true;
    private boolean hasRecalled;

    SeenVersions(Context context, RosterFollower follower, EdgeDisk disk) {
        this.context = context;
        this.follower = follower;
        this.disk = disk;
    }

    /** Any thread may call, before the reply of that incarnation goes on to its visitor. */
    void noteReply(int slot, String incarnation, BindingVersion version) {
        note(slot, version);
        VolumeMark mark = version.saved();
        if (mark != null && saves.note(slot, incarnation, version.generation(), mark)) {
            isSaved = false;
        }
    }

    private void note(int slot, BindingVersion version) {
        BindingVersion known = bySlot.get(slot);
        if (known == null || version.isAfter(known)) {
            bySlot.merge(slot, version.with(null), (was, next) -> next.isAfter(was) ? next : was);
            isSaved = false;
        }
    }

    private void ageSaves() {
        saves.age();
        context.after(SeenSaves.TICK, this::ageSaves);
    }

    /** For the heir of these slots, before it opens their volumes. Null if there is nothing to tell. */
    @Nullable
    List<VolumeMark> volumesOf(Collection<Integer> slots) {
        List<VolumeMark> marks =
                savesBefore("", slots).stream().flatMap(Saves::marks).toList();
        return marks.isEmpty() ? null : marks;
    }

    /** For an incarnation that holds these slots, and may have opened their volumes. */
    List<Saves> savesBefore(String holder, Collection<Integer> slots) {
        return saves.latest(slots, holder, MOST_MARKS_TOLD, follower.roster().floor());
    }

    /** A first heir may serve, and die, before any beat tells of its claim. */
    void noteClaim(ToEdge.Held held) {
        if (held.claim() != null) {
            note(held.slot(), new BindingVersion(held.generation(), held.claim()));
        }
    }

    /** Call it with each roster, before any box is heard. What an earlier run saved holds only until a recovery. */
    void rosterRead() {
        RosterHead head = follower.head();
        if (head != null && !hasRecalled) {
            hasRecalled = true;
            disk.replies()
                    .filter(saved -> saved.cluster().equals(head.cluster()) && saved.floor() == head.floor())
                    .ifPresent(saved -> {
                        saved.versions().forEach(this::note);
                        requireNonNullElse(saved.saves(), List.<Saves>of()).forEach(saves::recall);
                    });
            context.after(SeenSaves.TICK, this::ageSaves);
            context.after(SAVE_EVERY, this::save);
        }
    }

    /** For the heir of these slots. Null if there is nothing to tell. */
    @Nullable
    Sequences of(Collection<Integer> slots) {
        var sequences = new TreeMap<Integer, Long>();
        for (int slot : slots) {
            BindingVersion seen = sinceRecovery(slot);
            if (seen != null) {
                sequences.put(slot, seen.sequence());
            }
        }
        return Sequences.of(follower.roster().floor(), sequences);
    }

    /** Proof that the slot was claimed from an older version than this edge has seen, or null. */
    @Nullable
    String refute(ToEdge.Held held) {
        BindingVersion seen = sinceRecovery(held.slot());
        Long claim = held.claim();
        return seen != null && claim != null && held.generation() > seen.generation() && claim <= seen.sequence()
                ? "%s went back from write %d, which an edge had seen, and was claimed"
                        .formatted(Binding.key(held.slot()), seen.sequence())
                : null;
    }

    /** A recovery accepts whatever the bucket holds, and puts every generation above its floor. */
    private @Nullable BindingVersion sinceRecovery(int slot) {
        BindingVersion seen = bySlot.get(slot);
        return seen != null && seen.generation() > follower.roster().floor() ? seen : null;
    }

    private void save() {
        RosterHead head = follower.head();
        if (!isSaved && head != null) {
            isSaved = true;
            disk.keepReplies(new EdgeDisk.Replies(
                    head.cluster(), head.floor(), new TreeMap<>(bySlot), saves.latest(MOST_MARKS_KEPT, head.floor())));
        }
        context.after(SAVE_EVERY, this::save);
    }
}
