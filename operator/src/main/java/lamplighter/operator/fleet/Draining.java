package lamplighter.operator.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import lamplighter.operator.Beats;
import lamplighter.operator.LossWatch;
import lamplighter.operator.Meanwhile;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Progress;
import lamplighter.operator.RosterConditions;
import lamplighter.operator.Session;
import lamplighter.operator.Slots;
import lamplighter.operator.status.OwnerSurvey;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.SlotClass;
import lamplighter.protocol.warden.placement.Fitness;
import org.jspecify.annotations.Nullable;

/**
 * Empties boxes. Draining marks them all in one write of the roster, so that none is given another's slots, and their agents
 * hand the slots over. Evicting also bars a box's beats, so that the wardens seal it once its lease has run out (rule 6). A mark
 * holds until it is taken off. A slot that no other box may run, or has room for, stays and is served.
 */
public final class Draining {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(5);

    private final Session session;
    private final DrainTarget target;
    private final RosterConditions conditions;
    private final Progress progress;

    /** The slots of which the boxes have been seen to be the heir or owner, and those of them that no other box owns yet. */
    private final Set<Integer> given = new HashSet<>();

    private final SortedSet<Integer> left = new TreeSet<>();

    /** The boxes that the target has been seen to cover. */
    private final Set<String> boxes = new TreeSet<>();

    /** Their beats when nothing was left. */
    private final Map<String, Beat> earlierBeats = new HashMap<>();

    /** Whether a box was marked before, and so may have released some slots. */
    private boolean repeated;

    /** What one of the boxes says that a slot waits for, by the last look at its beat. */
    private @Nullable String awaited;

    /** Whether one of them could not save a volume, by that look. */
    private boolean awaitsSave;

    private LocalTick lookedAt;

    private Draining(Session session, String command, DrainTarget target, Progress progress) {
        conditions = new RosterConditions(
                session.context().sentBy(session.sender()), command, new TreeSet<>(target.marks()));
        this.session = session;
        this.target = target;
        this.progress = progress;
        boxes.addAll(target.boxes());
        lookedAt = session.context().now();
    }

    /**
     * Completes, with the number of slots that moved, once other boxes own them.
     *
     * @param force whether to move what fits, if not all the apps in use would fit on the other boxes
     */
    public static CompletableFuture<Integer> drain(
            Context context, DrainTarget target, boolean force, Duration limit, Progress progress) {
        return Session.once(context, session -> {
            var draining = new Draining(session, "drain", target, progress);
            var checks = new DrainChecks(session, draining.target);
            return checks.checkKnown()
                    .thenCompose(meanwhile -> LossWatch.over(
                            session,
                            target.members(session.rosters().roster()).stream()
                                    .map(Member::box)
                                    .toList(),
                            _ -> true,
                            () -> (force
                                            ? Futures.done()
                                            : checks.checkRoom(session.rosters().roster(), progress))
                                    .thenCompose(_ -> draining.mark(meanwhile))
                                    .thenCompose(_ -> draining.awaitEmpty(limit))));
        });
    }

    public static CompletableFuture<Integer> drain(Context context, String box, Duration limit, Progress progress) {
        return drain(context, DrainTarget.boxes(List.of(box)), false, limit, progress);
    }

    /** As {@link #drain}, without the box's help. */
    public static CompletableFuture<Integer> evict(Context context, String box, Duration limit, Progress progress) {
        return Session.once(context, session -> {
            var draining = new Draining(session, "evict", DrainTarget.boxes(List.of(box)), progress);
            var checks = new DrainChecks(session, draining.target);
            return checks.checkKnown().thenCompose(meanwhile -> {
                Member member = session.rosters().roster().named(box);
                return LossWatch.overEviction(
                        session,
                        member,
                        () -> draining.evict(box, meanwhile, limit).thenCompose(_ -> draining.awaitEmpty(limit)));
            });
        });
    }

    /** Completes with whether any of it was drained. A pool's boxes lose their own marks too. */
    public static CompletableFuture<Boolean> undrain(Context context, DrainTarget target) {
        return Session.once(context, session -> {
            var draining = new Draining(session, "undrain", target, Progress.NONE);
            var checks = new DrainChecks(session, draining.target);
            return checks.checkKnown().thenCompose(meanwhile -> {
                Roster roster = session.rosters().roster();
                checks.checkPoolIsOpen(roster);
                draining.noteSlots(roster);
                List<String> marks = Stream.concat(target.marks().stream(), draining.boxes.stream())
                        .distinct()
                        .toList();
                return draining.setDrained(marks, false, meanwhile)
                        .thenApply(_ ->
                                marks.stream().anyMatch(mark -> roster.drained().contains(mark)));
            });
        });
    }

    public static CompletableFuture<Boolean> undrain(Context context, String box) {
        return undrain(context, DrainTarget.boxes(List.of(box)));
    }

    private CompletableFuture<Void> mark(Meanwhile meanwhile) {
        Roster roster = session.rosters().roster();
        noteSlots(roster);
        repeated = target.marks().stream().anyMatch(mark -> roster.drained().contains(mark))
                || target.members(roster).stream().anyMatch(member -> roster.isDrained(member.profile()));
        return setDrained(target.marks(), true, meanwhile);
    }

    /** Slots that have another heir already, as after a drain that timed out. One that was released does not say by whom. */
    private CompletableFuture<Void> noteStrays() {
        var slots = session.slots();
        return OwnerSurvey.unsettledSlots(session)
                .thenCompose(unsettled -> session.each(
                        unsettled,
                        slot -> slots.find(slot)
                                .thenAccept(found -> found.map(Slots.Stored::binding)
                                        .filter(binding -> binding.owner() == null
                                                ? repeated && binding.generation() > 0
                                                : boxes.contains(binding.owner().box()))
                                        .ifPresent(_ -> note(slot)))));
    }

    private void note(int slot) {
        given.add(slot);
        left.add(slot);
    }

    /** Wardens may name a box an heir until they have seen the mark, so every roster that is read counts. */
    private void noteSlots(Roster roster) {
        target.members(roster).forEach(member -> boxes.add(member.box()));
        for (int slot = 0; slot < roster.slots(); slot++) {
            if (isOurs(roster.heir(slot))) {
                note(slot);
            }
        }
    }

    private CompletableFuture<Void> setDrained(List<String> marks, boolean drained, Meanwhile meanwhile) {
        return session.amendChoices(conditions, roster -> {
            List<String> others = marks.stream()
                    .filter(mark -> roster.drained().contains(mark) != drained)
                    .toList();
            if (others.isEmpty()) {
                return Optional.empty();
            }
            meanwhile.checkNone(
                    change -> change.drained() != null
                            && others.stream().anyMatch(mark -> change.drained().containsKey(mark)),
                    "somebody has %s %s".formatted(drained ? "undrained" : "drained", target.name()));
            return Optional.of(Change.draining(marks.stream().collect(toMap(mark -> mark, _ -> drained))));
        });
    }

    private CompletableFuture<Void> evict(String box, Meanwhile meanwhile, Duration limit) {
        Member member = session.rosters().roster().named(box);
        // A repeat spares an incarnation that has joined since the request was made.
        if (member == null
                || conditions.wasMadeBefore(
                        member.asOwner().admitted(), session.rosters().roster())) {
            return mark(meanwhile);
        }
        meanwhile.checkNone(
                change -> change.joined() != null
                        && change.joined().stream().anyMatch(joined -> joined.number() == member.number()),
                box + " has joined the fleet");
        return mark(meanwhile)
                .thenCompose(_ -> bar(member, limit))
                .thenCompose(_ -> session.await(
                        limit,
                        () -> box + " can no longer beat, but no other box has sealed it; is any running?",
                        () -> session.roster().thenApply(roster -> roster.hasLeft(member.asOwner()))));
    }

    /** After a stall of a lease it looks at the roster again, since the box may have been undrained. */
    private CompletableFuture<Void> bar(Member member, Duration limit) {
        Context context = session.context();
        return session.await(
                limit,
                () -> "the bucket is too slow to bar the beats of " + member.box(),
                () -> session.roster().thenCompose(roster -> {
                    checkMarked(roster);
                    LocalTick read = context.now();
                    Duration took = session.rosters().lastReadTook();
                    var isFresh = new AtomicBoolean(true);
                    return new Beats(session)
                            .evict(member.box(), member.incarnation(), "evicted by an operator", beat -> {
                                Meanwhile.checkAwaited(session.sender());
                                isFresh.set(!context.elapsed(read, beat.lease().minus(took)));
                                return isFresh.get();
                            })
                            .thenApply(_ -> isFresh.get());
                }));
    }

    private void checkMarked(Roster roster) {
        if (!target.isMarked(roster)) {
            throw OperatorException.conflict(target.is() + " no longer drained: somebody has undrained meanwhile");
        }
    }

    private CompletableFuture<Integer> awaitEmpty(Duration limit) {
        return noteStrays()
                .thenCompose(_ -> session.await(
                        limit, () -> whyNotEmpty(limit), () -> session.roster().thenCompose(this::isEmpty)))
                .thenApply(_ -> given.size());
    }

    private String whyNotEmpty(Duration limit) {
        Roster roster = session.rosters().roster();
        boolean noneFit = !target.members(roster).isEmpty()
                && boxes.stream().noneMatch(box -> DrainChecks.isUnconfirmed(roster, box))
                && Fitness.of(roster, _ -> false).fit().isEmpty();
        String remedy = awaitsSave
                ? "a volume's last writes are not saved yet, and an eviction would lose them; see 'lamplighter status'"
                : awaited != null
                        ? "its apps serve on, waiting for " + awaited
                        : noneFit
                                ? "no other box is fit to take them; see 'lamplighter boxes'. A clean restart ends a box's probation"
                                : !left.isEmpty() && left.stream().allMatch(slot -> isOurs(roster.heir(slot)))
                                        ? "no other box has had room to start them yet, and they move once one has; see 'lamplighter status'"
                                        : "see 'lamplighter status'. 'lamplighter evict %s' does not need its help"
                                                .formatted(boxes.size() == 1 ? String.join("", boxes) : "BOX");
        return "%s marked as drained, but the hostnames have not all moved after %s; %s"
                .formatted(target.is(), Spans.text(limit), remedy);
    }

    private CompletableFuture<Boolean> isEmpty(Roster roster) {
        checkMarked(roster);
        noteSlots(roster);
        return dropMoved(roster).thenCompose(_ -> lookAtWaits(roster)).thenCompose(_ -> {
            progress.update(
                    awaited == null ? "Moving slots" : "Waiting for " + awaited,
                    given.size() - left.size(),
                    given.size());
            if (left.isEmpty()) {
                var holding = new HashSet<String>();
                return session.each(
                                boxes,
                                box -> holdsNothing(roster, box).thenAccept(empty -> {
                                    if (!empty) {
                                        holding.add(box);
                                    }
                                }))
                        .thenApply(_ -> holding.isEmpty());
            }
            earlierBeats.clear();
            return checkCanMove(roster);
        });
    }

    private CompletableFuture<Void> lookAtWaits(Roster roster) {
        if (!session.context().elapsed(lookedAt, LOOK_EVERY)) {
            return Futures.done();
        }
        lookedAt = session.context().now();
        var waits = new TreeMap<Integer, String>();
        var isStuck = new AtomicBoolean();
        return session.each(
                        target.members(roster),
                        member -> new Beats(session).read(member.box()).thenAccept(stored -> {
                            var load = stored.map(found -> found.beat().load());
                            load.map(said -> said.readiness())
                                    .ifPresent(readiness ->
                                            readiness.waiting().forEach(slot -> waits.put(slot.slot(), slot.awaits())));
                            load.map(said -> said.usage().volumes())
                                    .filter(volumes -> volumes.stuck() > 0)
                                    .ifPresent(_ -> isStuck.set(true));
                        }))
                .thenRun(() -> {
                    awaited = waits.values().stream().findFirst().orElse(null);
                    awaitsSave = isStuck.get();
                });
    }

    private CompletableFuture<Void> dropMoved(Roster roster) {
        var slots = session.slots();
        // A slot whose heir is still one of these boxes cannot have moved.
        List<Integer> reassigned =
                left.stream().filter(slot -> !isOurs(roster.heir(slot))).toList();
        return session.each(
                reassigned,
                slot -> slots.read(slot).thenAccept(stored -> {
                    Owner owner = stored.binding().holder(roster);
                    if (owner != null && !boxes.contains(owner.box())) {
                        left.remove(slot);
                    }
                }));
    }

    /**
     * The box may also hold slots that were on their way elsewhere before we looked, and only its beat counts those. The
     * stored beat may be older than a claim, and the next may be in flight, so it takes the one after that.
     */
    private CompletableFuture<Boolean> holdsNothing(Roster roster, String box) {
        Member member = roster.named(box);
        // An earlier life counts too: its hostnames stay dark until it is confirmed to be off.
        if (member == null || DrainChecks.isUnconfirmed(roster, box)) {
            return completedFuture(!DrainChecks.isUnconfirmed(roster, box));
        }
        return new Beats(session).read(box).thenApply(stored -> {
            Beat beat = stored.map(Beats.Stored::beat).orElse(null);
            if (beat == null || !beat.incarnation().equals(member.incarnation())) {
                return false;
            }
            Beat earlierBeat = earlierBeats.merge(
                    box, beat, (first, next) -> first.incarnation().equals(next.incarnation()) ? first : next);
            return beat.isSealed() || (beat.load().slots() == 0 && beat.sequence() >= earlierBeat.sequence() + 2);
        });
    }

    /** Fails once all that is left has nowhere to go. */
    private CompletableFuture<Boolean> checkCanMove(Roster roster) {
        boolean noBox = roster.members().stream().allMatch(member -> roster.isDrained(member.profile()));
        if (noBox) {
            throw nowhereToGo("");
        } else if (!left.stream().allMatch(slot -> isOurs(roster.heir(slot)) && isConfined(roster, slot))) {
            return completedFuture(false);
        }
        return session.catalog(List.of()).thenCompose(catalog -> {
            // A slot keeps its class after its last app has gone, and wardens do not read the catalog.
            var freed = new TreeMap<Integer, SlotClass>();
            left.stream()
                    .filter(slot -> catalog.head().counts().appsIn(slot) == 0)
                    .forEach(slot -> freed.put(
                            slot,
                            new SlotClass(Constraint.NONE, roster.classOf(slot).apart())));
            if (freed.isEmpty()) {
                throw nowhereToGo(" that need "
                        + roster.classOf(left.first()).constraint().text());
            }
            return session.slots().give(roster, freed, new TreeMap<>()).thenApply(_ -> false);
        });
    }

    private OperatorException nowhereToGo(String needs) {
        return OperatorException.unavailable(
                "%s marked as drained, but no other box can take the hostnames%s, so they stay and are served; start another, or run 'lamplighter undrain %s'"
                        .formatted(target.is(), needs, target.arguments()));
    }

    /** Whether its apps run where they are, and may run on no box that stays. */
    private boolean isConfined(Roster roster, int slot) {
        return requireNonNull(roster.heir(slot))
                        .profile()
                        .meets(roster.classOf(slot).constraint())
                && !target.hasOtherBox(roster, slot);
    }

    private boolean isOurs(@Nullable Member member) {
        return member != null && boxes.contains(member.box());
    }
}
