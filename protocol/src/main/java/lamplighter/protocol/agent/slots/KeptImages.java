package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppImage;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.link.HeirNote;
import org.jspecify.annotations.Nullable;

/**
 * This box as one of other boxes' {@link StandingHeirs}: it keeps the images that they ask for, the busiest apps' first, and tells each
 * owner which it has, and how busy it is. It refuses a slot whose apps it would have no room for, since placement would then pass it over.
 */
final class KeptImages {
    /** It outlasts the owner, since this box may be about to inherit. */
    private static final Duration KEPT_FOR = StandingHeirs.RENEW_EVERY.multipliedBy(3);

    /** Less busy apps' images are not kept. */
    private static final int MOST_IMAGES = 4096;

    /** Of its cores. A smaller change of load waits until an owner renews its note. */
    private static final double WORTH_TELLING = 0.1;

    private static final class Request {
        final List<HeirNote.Slot> slots;
        final LocalTick at;
        HeirNote.@Nullable Keeping answered;

        Request(List<HeirNote.Slot> slots, LocalTick at) {
            this.slots = slots;
            this.at = at;
        }
    }

    private final Context context;
    private final Apps apps;
    private final BindingCopies copies;
    private final BiConsumer<Integer, HeirNote> send;
    private final Map<Integer, Request> byOwner = new TreeMap<>();
    private boolean changed;

    KeptImages(OwnershipContext ownership, BindingCopies copies, BiConsumer<Integer, HeirNote> send) {
        this.context = ownership.context();
        this.apps = ownership.apps();
        this.copies = copies;
        this.send = send;
    }

    void heard(int owner, HeirNote.Keep note) {
        if (note.slots().isEmpty()) {
            changed |= byOwner.remove(owner) != null;
            send.accept(owner, answerTo(List.of(), null));
        } else {
            byOwner.put(owner, new Request(note.slots(), context.now()));
            changed = true;
        }
    }

    /** After each beat. */
    void review() {
        changed |= byOwner.values().removeIf(request -> context.elapsed(request.at, KEPT_FOR));
        if (changed) {
            changed = false;
            var sequences = new TreeMap<Integer, Long>();
            byOwner.values().stream()
                    .flatMap(request -> request.slots.stream())
                    .filter(slot -> slot.sequence() > 0)
                    .forEach(slot -> sequences.merge(slot.slot(), slot.sequence(), Math::max));
            copies.keep(sequences);
            apps.keepImages(byOwner.values().stream()
                    .flatMap(request -> request.slots.stream())
                    .flatMap(HeirNote.Slot::toKeep)
                    .sorted(Comparator.comparingInt(AppImage::perMinute).reversed())
                    .limit(MOST_IMAGES)
                    .toList());
        }
        byOwner.forEach((owner, request) -> {
            HeirNote.Keeping answer = answerTo(request.slots, request.answered);
            if (!answer.equals(request.answered)) {
                request.answered = answer;
                send.accept(owner, answer);
            }
        });
    }

    private HeirNote.Keeping answerTo(List<HeirNote.Slot> slots, HeirNote.@Nullable Keeping last) {
        Map<String, Boolean> fetched = apps.keptImages();
        Usage usage = apps.usage();
        var cpu = new HeirNote.Cpu(usage.limits().milliCores(), usage.total().milliCores());
        HeirNote.Cpu told = last == null ? null : last.cpu();
        boolean isNews = told == null
                || told.milliCores() != cpu.milliCores()
                || (cpu.milliCores() > 0 && Math.abs(cpu.used() - told.used()) > WORTH_TELLING * cpu.milliCores());
        var answer = new HeirNote.Keeping(new TreeSet<>(), new TreeSet<>(), isNews ? cpu : told);
        Cost coming = Cost.NONE;
        for (HeirNote.Slot slot : slots) {
            slot.images().forEach(image -> answer.digests().add(image.digest()));
            if (slot.images().stream().allMatch(image -> fetched.getOrDefault(image.key(), true))
                    && usage.hasMemoryFor(coming.plus(slot.cost()))) {
                coming = coming.plus(slot.cost());
            } else {
                answer.refused().add(slot.slot());
            }
        }
        slots.stream()
                .flatMap(slot -> slot.images().stream())
                .filter(image -> !fetched.getOrDefault(image.key(), false))
                .forEach(image -> answer.digests().remove(image.digest()));
        return answer;
    }
}
