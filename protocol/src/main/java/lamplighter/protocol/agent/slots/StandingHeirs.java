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
 * the bucket.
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

    /** In one slot. Less busy apps fetch their images when they fail over. */
    private static final int MOST_IMAGES = 256;

    private record Told(Set<String> images, LocalTick at, boolean answered) {}

    private final OwnershipContext ownership;
    private final Context context;
    private final BiConsumer<Integer, HeirNote> send;

    // By slot. Members go by their numbers.
    private SortedMap<Integer, HeirNote.Slot> awake = new TreeMap<>();
    private SortedMap<Integer, Integer> dealt = new TreeMap<>();
    private final Map<Integer, Integer> ready = new HashMap<>();

    /** Also of slots that have gone to sleep, whose heirs may have their images still. */
    private final Map<Integer, Integer> everDealt = new TreeMap<>();

    private final Map<Integer, Map<Integer, LocalTick>> refusedAt = new HashMap<>();

    private final Map<Integer, Told> toldByHeir = new TreeMap<>();
    private @Nullable Dealing dealing;

    StandingHeirs(OwnershipContext ownership, BiConsumer<Integer, HeirNote> send) {
        this.ownership = ownership;
        this.context = ownership.context();
        this.send = send;
    }

    /** For the beat. */
    SortedMap<Integer, Integer> stated() {
        var stated = new TreeMap<>(dealt);
        stated.putAll(ready);
        return stated;
    }

    /** The number of the member that has the slot's images, or 0. */
    int readyFor(int slot) {
        return ready.getOrDefault(slot, 0);
    }

    /** After each beat. */
    void review() {
        awake = awakeSlots();
        Roster roster = ownership.roster();
        Member self = roster.member(ownership.self().number());
        if (self == null || (awake.isEmpty() && toldByHeir.isEmpty())) {
            return;
        } else if (dealing == null || dealing.epoch() != roster.epoch()) {
            dealing = new Dealing(roster, self);
        }
        ready.entrySet().removeIf(heir -> !awake.containsKey(heir.getKey()) || roster.member(heir.getValue()) == null);
        refusedAt.values().forEach(byHeir -> byHeir.values().removeIf(at -> context.elapsed(at, REFUSAL_COUNTS_FOR)));
        refusedAt.values().removeIf(Map::isEmpty);
        everDealt.entrySet().removeIf(heir -> hasGivenUpOn(heir.getKey(), heir.getValue()));
        var costs = new TreeMap<Integer, Cost>();
        awake.forEach((slot, load) -> costs.put(slot, load.cost()));
        dealt = dealing.deal(
                costs,
                everDealt,
                (slot, heir) -> refusedAt.getOrDefault(slot, Map.of()).containsKey(heir.number()),
                Set.copyOf(ready.values()),
                ready.equals(dealt));
        everDealt.putAll(dealt);
        tellHeirs(roster);
    }

    void heard(int heir, HeirNote.Keeping answer) {
        toldByHeir.computeIfPresent(heir, (_, told) -> new Told(told.images(), told.at(), true));
        awake.forEach((slot, wanted) -> {
            if (answer.refused().contains(slot)) {
                refusedAt.computeIfAbsent(slot, _ -> new HashMap<>()).putIfAbsent(heir, context.now());
            } else if (dealt.getOrDefault(slot, 0) == heir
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

    private SortedMap<Integer, HeirNote.Slot> awakeSlots() {
        var slots = new TreeMap<Integer, HeirNote.Slot>();
        ownership.apps().awake().stream()
                .filter(app -> app.image().isPresent())
                .collect(Collectors.groupingBy(AwakeApp::slot))
                .forEach((slot, apps) -> slots.put(
                        slot,
                        new HeirNote.Slot(
                                slot,
                                apps.stream().map(app -> app.load().cost()).reduce(Cost.NONE, Cost::plus),
                                imagesOf(apps, AwakeApp::image),
                                imagesOf(apps, AwakeApp::nextImage))));
        return slots;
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
        awake.forEach((slot, wanted) -> Stream.of(dealt, ready)
                .flatMap(heirs -> Stream.ofNullable(heirs.get(slot)))
                .distinct()
                .forEach(heir -> slotsByHeir
                        .computeIfAbsent(heir, _ -> new ArrayList<>())
                        .add(wanted)));
        slotsByHeir.forEach(this::tell);
    }

    private void tell(int heir, List<HeirNote.Slot> slots) {
        var images = new TreeSet<String>();
        slots.forEach(slot -> slot.toKeep().forEach(image -> images.add(slot.slot() + " " + image.digest())));
        Told last = toldByHeir.get(heir);
        if (last == null
                || !last.images().equals(images)
                || context.elapsed(last.at(), last.answered() ? RENEW_EVERY : UNANSWERED)) {
            send.accept(heir, new HeirNote.Keep(slots));
            toldByHeir.compute(heir, (_, _) -> slots.isEmpty() ? null : new Told(images, context.now(), false));
        }
    }
}
