package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppImage;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.link.HeirNote;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.warden.placement.Dealing;
import org.jspecify.annotations.Nullable;

/**
 * Has another box keep the images of each of this box's awake slots, so that a failover needs no registry (rule 26). The beat names
 * those standing heirs, and a warden reads it before any seal. Edges carry the {@linkplain HeirNote notes}, so none of this calls
 * the bucket. With witnesses every slot has a standing heir, which keeps a {@linkplain BindingCopies copy of its binding} too.
 *
 * <p>When a slot changes its heir, the one that has the images keeps them, and stays in the beat, until the new one has them too.
 * That holds after a refusal as well, since in an outage of the registry no other box would get any of them.
 */
final class StandingHeirs {
    /** An heir forgets an owner that has not renewed its note for a few times this long. */
    static final Duration RENEW_EVERY = Duration.ofMinutes(1);

    private static final Duration UNANSWERED = Duration.ofSeconds(5);

    /** A slot leaves an heir that has refused it for this long, doubled for each earlier refusal. The registry may be down for all. */
    private static final Duration FIRST_PATIENCE = Duration.ofSeconds(10);

    private static final int MOST_DOUBLINGS = 5;
    private static final Duration REFUSAL_COUNTS_FOR = Duration.ofMinutes(30);

    /** No slot changes its heir just to even them out while so many wait for their images. */
    private static final int MOST_AWAITED = 4;

    /** In one slot. Less busy apps fetch their images when they fail over. */
    private static final int MOST_IMAGES = 256;

    /** The beat names the heir of each. */
    private static final int MOST_SLOTS_A_BOX = 256;

    /** A binding that changes more often would be read again and again, and its copy still be stale. */
    private static final Duration SETTLED_AFTER = Duration.ofSeconds(10);

    private record Written(long sequence, LocalTick at) {}

    private record Told(Set<String> contents, LocalTick at, boolean answered) {}

    private final OwnershipContext ownership;
    private final Context context;
    private final Map<Integer, Holding> held;
    private final Map<Integer, Written> written = new HashMap<>();
    private final BiConsumer<Integer, HeirNote> send;

    // By slot. Members go by their numbers.
    private SortedMap<Integer, HeirNote.Slot> toKeep = new TreeMap<>();
    private SortedMap<Integer, Integer> dealt = new TreeMap<>();
    private final Map<Integer, Integer> ready = new HashMap<>();

    /** Also of slots that have gone to sleep, whose heirs may have their images still. */
    private final Map<Integer, Integer> everDealt = new TreeMap<>();

    private final Map<Integer, Map<Integer, LocalTick>> refusedAt = new HashMap<>();

    private final Map<Integer, Told> toldByHeir = new TreeMap<>();

    /** As each box last said. */
    private final Map<Integer, HeirNote.Cpu> cpus = new TreeMap<>();

    private LocalTick askedAroundAt = LocalTick.LONG_AGO;
    private @Nullable Dealing dealing;

    StandingHeirs(OwnershipContext ownership, Map<Integer, Holding> held, BiConsumer<Integer, HeirNote> send) {
        this.ownership = ownership;
        this.context = ownership.context();
        this.held = held;
        this.send = send;
    }

    /** Whether every slot has a standing heir, which keeps a copy of its binding. Without witnesses, the lease leaves time to read it. */
    static boolean keepBindings(Roster roster) {
        return roster.settings().witness()
                && roster.slots() <= MOST_SLOTS_A_BOX * roster.members().size();
    }

    /** For the beat: the heirs of the slots that have images to keep. */
    SortedMap<Integer, Integer> stated() {
        SortedMap<Integer, Integer> stated = dealt(true);
        stated.putAll(ready);
        return stated;
    }

    /** For the beat: the heirs of the rest. */
    SortedMap<Integer, Integer> keepersOfCopies() {
        return dealt(false);
    }

    private SortedMap<Integer, Integer> dealt(boolean withImages) {
        var some = new TreeMap<>(dealt);
        some.keySet().removeIf(slot -> hasImages(slot) != withImages);
        return some;
    }

    private boolean hasImages(int slot) {
        HeirNote.Slot wanted = toKeep.get(slot);
        return wanted != null && !wanted.images().isEmpty();
    }

    /** The number of the member that has the slot's images, or 0. */
    int readyFor(int slot) {
        return ready.getOrDefault(slot, 0);
    }

    /** After each beat. */
    void review() {
        toKeep = slotsToKeep();
        Roster roster = ownership.roster();
        Member self = roster.member(ownership.self().number());
        if (self == null || (toKeep.isEmpty() && toldByHeir.isEmpty())) {
            return;
        } else if (dealing == null || dealing.epoch() != roster.epoch()) {
            dealing = new Dealing(roster, self);
        }
        ready.entrySet().removeIf(heir -> !hasImages(heir.getKey()) || roster.member(heir.getValue()) == null);
        refusedAt.values().forEach(byHeir -> byHeir.values().removeIf(at -> context.elapsed(at, REFUSAL_COUNTS_FOR)));
        refusedAt.values().removeIf(Map::isEmpty);
        everDealt.entrySet().removeIf(heir -> hasGivenUpOn(heir.getKey(), heir.getValue()));
        var costs = new TreeMap<Integer, Cost>();
        toKeep.forEach((slot, load) -> costs.put(slot, load.cost()));
        // A copy of a binding is cheap to make again, so a slot is dealt afresh when it first has images.
        SortedMap<Integer, Integer> earlier = dealt(false);
        earlier.putAll(everDealt);
        cpus.keySet().removeIf(heir -> roster.member(heir) == null);
        dealt = dealing.deal(
                costs,
                earlier,
                cpus,
                (slot, heir) -> refusedAt.getOrDefault(slot, Map.of()).containsKey(heir.number()),
                ready.keySet(),
                awaitedFetches() < MOST_AWAITED);
        everDealt.putAll(dealt(true));
        tellHeirs(roster);
        askAround(dealing.worthAsking(costs));
    }

    /** Heirs say how busy they are. An owner with few slots has few heirs, and must ask others to find room for a busy one. */
    private void askAround(List<Integer> boxes) {
        if (context.elapsed(askedAroundAt, RENEW_EVERY)) {
            cpus.keySet().removeIf(box -> !toldByHeir.containsKey(box) && !boxes.contains(box));
            boxes.stream()
                    .filter(box -> !toldByHeir.containsKey(box))
                    .forEach(box -> send.accept(box, new HeirNote.Keep(List.of())));
            askedAroundAt = boxes.isEmpty() ? askedAroundAt : context.now();
        }
    }

    /** A slot that its heir has refused awaits nothing. One that is too large for all is refused for ever. */
    private long awaitedFetches() {
        return dealt(true).entrySet().stream()
                .filter(heir -> !heir.getValue().equals(ready.get(heir.getKey()))
                        && !refusedAt.getOrDefault(heir.getKey(), Map.of()).containsKey(heir.getValue()))
                .count();
    }

    void heard(int heir, HeirNote.Keeping answer) {
        toldByHeir.computeIfPresent(heir, (_, told) -> new Told(told.contents(), told.at(), true));
        cpus.compute(heir, (_, _) -> answer.cpu());
        toKeep.forEach((slot, wanted) -> {
            if (answer.refused().contains(slot)) {
                refusedAt.computeIfAbsent(slot, _ -> new HashMap<>()).putIfAbsent(heir, context.now());
            } else if (hasImages(slot)
                    && dealt.getOrDefault(slot, 0) == heir
                    && wanted.images().stream().map(AppImage::digest).allMatch(answer.digests()::contains)) {
                ready.put(slot, heir);
                refusedAt.getOrDefault(slot, new HashMap<>()).remove(heir);
            }
        });
    }

    private boolean hasGivenUpOn(int slot, int heir) {
        Map<Integer, LocalTick> byHeir = refusedAt.getOrDefault(slot, Map.of());
        LocalTick since = byHeir.get(heir);
        return since != null
                && context.elapsed(
                        since, FIRST_PATIENCE.multipliedBy(1L << Math.min(MOST_DOUBLINGS, byHeir.size() - 1)));
    }

    private SortedMap<Integer, HeirNote.Slot> slotsToKeep() {
        var slots = new TreeMap<Integer, HeirNote.Slot>();
        boolean all = keepBindings(ownership.roster());
        written.keySet().retainAll(held.keySet());
        if (all) {
            held.keySet()
                    .forEach(slot -> slots.put(
                            slot, new HeirNote.Slot(slot, Cost.NONE, List.of(), List.of(), settledSequence(slot))));
        }
        ownership.apps().awake().stream()
                .map(app -> app.inFormat(ownership.roster().format()))
                .filter(app -> all || app.image().isPresent())
                .collect(Collectors.groupingBy(AwakeApp::slot))
                .forEach((slot, apps) -> slots.put(
                        slot,
                        new HeirNote.Slot(
                                slot,
                                apps.stream().map(app -> app.load().cost()).reduce(Cost.NONE, Cost::plus),
                                imagesOf(apps, AwakeApp::image),
                                imagesOf(apps, AwakeApp::nextImage),
                                all ? settledSequence(slot) : 0)));
        return slots;
    }

    /** 0 while the binding is changing. */
    private long settledSequence(int slot) {
        Holding holding = held.get(slot);
        long sequence = holding == null ? 0 : holding.binding().sequence();
        Written last = written.merge(
                slot,
                new Written(sequence, LocalTick.LONG_AGO),
                (was, _) -> was.sequence() == sequence ? was : new Written(sequence, context.now()));
        return context.elapsed(last.at(), SETTLED_AFTER) ? sequence : 0;
    }

    private static List<AppImage> imagesOf(List<AwakeApp> apps, Function<AwakeApp, Optional<AppImage>> which) {
        return apps.stream()
                .map(which)
                .flatMap(Optional::stream)
                .limit(MOST_IMAGES)
                .toList();
    }

    private void tellHeirs(Roster roster) {
        toldByHeir.keySet().removeIf(heir -> roster.member(heir) == null);
        var slotsByHeir = new TreeMap<Integer, List<HeirNote.Slot>>();
        toldByHeir.keySet().forEach(heir -> slotsByHeir.put(heir, new ArrayList<>()));
        toKeep.forEach((slot, wanted) -> Stream.of(dealt, ready)
                .flatMap(heirs -> Stream.ofNullable(heirs.get(slot)))
                .distinct()
                .forEach(heir -> slotsByHeir
                        .computeIfAbsent(heir, _ -> new ArrayList<>())
                        .add(wanted)));
        slotsByHeir.forEach(this::tell);
    }

    private void tell(int heir, List<HeirNote.Slot> slots) {
        var contents = new TreeSet<String>();
        slots.forEach(slot -> slot.toKeep().forEach(image -> contents.add(slot.slot() + " " + image.key())));
        slots.forEach(slot -> contents.add(slot.slot() + " " + slot.sequence()));
        Told last = toldByHeir.get(heir);
        if (last == null
                || !last.contents().equals(contents)
                || context.elapsed(last.at(), last.answered() ? RENEW_EVERY : UNANSWERED)) {
            send.accept(heir, new HeirNote.Keep(slots));
            toldByHeir.compute(heir, (_, _) -> slots.isEmpty() ? null : new Told(contents, context.now(), false));
        }
    }
}
