package lamplighter.operator.status;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lamplighter.operator.Beats;
import lamplighter.operator.LossWatch;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.operator.Slots;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.protocol.state.link.ReachReports;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.warden.placement.Accusations;
import org.jspecify.annotations.Nullable;

/**
 * Finds out who serves each slot, from the roster and the beats.
 *
 * <p>A beat carries a digest of the slots that its box holds. Where that matches the slots of which the box is the
 * heir, the beat settles all of them. Only the remaining slots are <em>doubtful</em>, and have their bindings read: in
 * a quiet fleet, none.
 */
public final class OwnerSurvey {
    private final Session session;

    private final Progress progress;
    private final SortedMap<String, Beats.Stored> beats = new TreeMap<>();
    private List<VolumeUse.Loss> lostByDeparted = List.of();
    private final Map<Integer, SlotStatus> byMatchingHeir = new HashMap<>();
    private final SortedMap<Integer, SlotStatus> byBinding = new TreeMap<>();
    private final List<Integer> doubtful = new ArrayList<>();
    private Roster roster;
    private ReachReports reach = ReachReports.NONE;
    private List<EdgeProfile> edges = List.of();
    private int moving;

    private OwnerSurvey(Session session, Roster roster, Progress progress) {
        this.session = session;
        this.roster = roster;
        this.progress = progress;
    }

    /** Reads the beats of the members of the roster last read, and of any box that waits to join. */
    static CompletableFuture<OwnerSurvey> begin(Session session, Progress progress) {
        var survey = new OwnerSurvey(session, session.rosters().roster(), progress);
        var directory = Futures.object(session.context(), EdgeDirectory.KEY);
        return Futures.list(session.context(), Beat.PREFIX)
                .thenCompose(survey::readListed)
                .thenCompose(_ -> directory)
                .thenApply(edges -> {
                    survey.edges = EdgeDirectory.Listing.in(edges.orElse(null)).edges();
                    survey.reach = ReachReports.in(edges.orElse(null), survey.roster);
                    return survey.compare();
                });
    }

    static CompletableFuture<OwnerSurvey> ofEverySlot(Session session, Progress progress) {
        return begin(session, progress)
                .thenCompose(survey -> survey.resolve(Integer.MAX_VALUE).thenApply(_ -> survey));
    }

    /** The slots that may not be with their heirs, by the roster last read. */
    public static CompletableFuture<List<Integer>> unsettledSlots(Session session) {
        return begin(session, Progress.NONE).thenApply(survey -> survey.doubtful);
    }

    /** Reads the bindings of up to that many doubtful slots. */
    CompletableFuture<Void> resolve(int most) {
        var some = new ArrayList<Integer>();
        while (some.size() < most && !doubtful.isEmpty()) {
            some.add(doubtful.removeLast());
        }
        if (some.isEmpty()) {
            return Futures.done();
        }
        var slots = session.slots();
        var bindings = new TreeMap<Integer, Optional<Slots.Stored>>();
        return session.each(
                        some,
                        "Reading bindings",
                        progress,
                        slot -> slots.find(slot).thenAccept(found -> bindings.put(slot, found)))
                .thenCompose(_ -> session.rosterEvenIfHalted())
                .thenAccept(newer -> bindings.forEach((slot, found) -> judge(slot, found, newer)));
    }

    /** Catches up with a fleet that is moving: a box's next beat may settle all of its slots in one read. */
    CompletableFuture<OwnerSurvey> reconsider() {
        roster = session.rosters().roster();
        compare();
        return readBeats(roster.members().stream()
                        .filter(member -> !byMatchingHeir.containsKey(member.number()))
                        .map(Member::box)
                        .toList())
                .thenApply(_ -> compare());
    }

    /** Null while the slot is doubtful. */
    @Nullable
    SlotStatus slotStatus(int slot) {
        if (roster.halt() != null) {
            return SlotStatus.dark("the fleet is halted: " + roster.halt(), null);
        }
        if (roster.members().isEmpty()) {
            return SlotStatus.dark("no box is running", null);
        }
        if (slot >= roster.slots()) {
            return SlotStatus.dark("it has only just been added", null);
        }
        SlotStatus found = byBinding.getOrDefault(slot, byMatchingHeir.get(roster.heirNumber(slot)));
        return found == null ? null : found.refusing(roster, slot);
    }

    /** For each slot whose owner starts none of its apps, the reason. */
    SortedMap<Integer, String> refusals() {
        var refusals = new TreeMap<Integer, String>();
        for (int slot = 0; slot < roster.slots(); slot++) {
            SlotStatus status = slotStatus(slot);
            if (status != null && !status.isDark() && status.refusal() != null) {
                refusals.put(slot, status.refusal());
            }
        }
        return refusals;
    }

    Roster roster() {
        return roster;
    }

    List<EdgeProfile> edges() {
        return edges;
    }

    ReachReports reach() {
        return reach;
    }

    int doubtful() {
        return doubtful.size();
    }

    /** Slots that were found not to be with their heirs. */
    int moving() {
        return moving;
    }

    List<BoxReport> boxes() {
        var names = new TreeSet<>(beats.keySet());
        var members = new HashMap<String, Member>();
        roster.members().forEach(member -> members.put(member.box(), member));
        names.addAll(members.keySet());
        roster.drained().stream()
                .filter(name -> !name.startsWith(Roster.poolMark("")))
                .forEach(names::add);
        var accusations = new Accusations(beats.values().stream()
                .map(stored -> stored.beat().load().starts())
                .toList());
        return names.stream()
                .map(name -> BoxReport.of(
                        name,
                        members.get(name),
                        beats.get(name),
                        beats.containsKey(name)
                                ? roster.isDrained(beats.get(name).beat().profile())
                                : roster.drained().contains(name),
                        reach,
                        accusations))
                .toList();
    }

    private CompletableFuture<Void> readListed(ListResult.Page listing) {
        var names = new TreeSet<String>();
        roster.members().forEach(member -> names.add(member.box()));
        listing.entries().stream()
                .filter(entry -> Beat.signalOfSize(entry.size()) != BoxState.SEALED.signal())
                .forEach(entry -> names.add(entry.key().substring(Beat.PREFIX.length())));
        List<String> departed = listing.entries().stream()
                .filter(entry -> listing.now().since(entry.modified()).compareTo(VolumeUse.Loss.TOLD_FOR) < 0)
                .map(entry -> entry.key().substring(Beat.PREFIX.length()))
                .filter(box -> !names.contains(box))
                .toList();
        return readBeats(names)
                .thenCompose(_ -> LossWatch.read(session, departed))
                .thenAccept(losses -> lostByDeparted = losses);
    }

    /** What the sealed beats of the last hour say that their boxes gave up. */
    List<VolumeUse.Loss> lostByDeparted() {
        return lostByDeparted;
    }

    private CompletableFuture<Void> readBeats(Collection<String> names) {
        return session.each(
                names,
                "Reading beats",
                progress,
                box -> new Beats(session)
                        .read(box)
                        .thenAccept(stored -> stored.ifPresent(beat -> beats.put(box, beat))));
    }

    private OwnerSurvey compare() {
        byMatchingHeir.clear();
        var due = new HashMap<Integer, Long>();
        for (int slot = 0; slot < roster.slots(); slot++) {
            due.merge(roster.heirNumber(slot), Beat.Load.digestOf(slot), Long::sum);
        }
        for (Member member : roster.members()) {
            Beats.Stored stored = beats.get(member.box());
            // A box that has shut down since the roster was read has released its slots.
            if (stored != null
                    && !stored.beat().cause().equals(Departure.SHUT_DOWN)
                    && stored.beat().incarnation().equals(member.incarnation())
                    && stored.beat().load().closed().isEmpty()
                    && stored.beat().load().digest() == due.getOrDefault(member.number(), 0L)) {
                byMatchingHeir.put(member.number(), SlotStatus.ownedBy(member, stored, reach));
            }
        }
        doubtful.clear();
        IntStream.range(0, roster.slots())
                .filter(slot -> slotStatus(slot) == null)
                .forEach(doubtful::add);
        // Heirs claim in order. Reading in that order too would follow them, and never meet a dark slot.
        Collections.shuffle(doubtful, session.context().random());
        return this;
    }

    private boolean isRunning(Member member) {
        Beats.Stored stored = beats.get(member.box());
        return stored != null && stored.isRunning();
    }

    private void judge(int slot, Optional<Slots.Stored> found, Roster newer) {
        SlotStatus slotStatus = found.map(stored -> SlotStatus.of(
                        stored.binding(),
                        newer,
                        // One admitted since the beats were read has just beaten.
                        member -> member.admitted() > roster.epoch()
                                ? SlotStatus.served(member, List.of(), null)
                                : SlotStatus.ownedBy(member, slot, beats.get(member.box()), reach),
                        member -> member.admitted() > roster.epoch() || isRunning(member)))
                .orElseGet(() -> SlotStatus.dark(Slots.damageTo(slot) + "; run 'lamplighter recover'", null));
        byBinding.put(slot, slotStatus);
        if (slotStatus.server() == null || slotStatus.server().number() != newer.heirNumber(slot)) {
            moving++;
        }
    }
}
