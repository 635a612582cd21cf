package lamplighter.protocol.state.beat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a box's apps take of it. Placement counts on this.
 *
 * @param limits what the box has for them
 * @param slots those with an app that is awake or waits to be, in order
 * @param refused requests that it has turned away in about the last second, because it had no place for them
 */
public record Usage(
        Cost limits,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<SlotLoad> slots,

        int refused,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable VolumeUse volumes) {
    public static final Usage NONE = new Usage(Cost.NONE, List.of(), 0);

    /** With no volume open. */
    public Usage(Cost limits, List<SlotLoad> slots, int refused) {
        this(limits, slots, refused, null);
    }

    public Usage with(VolumeUse use) {
        return new Usage(limits, slots, refused, use.open() == 0 && use.lost().isEmpty() ? null : use);
    }

    /** @param apps whose volumes are known to be nearly full, open or not */
    public Usage withFullVolumes(List<String> apps) {
        return apps.isEmpty()
                ? this
                : new Usage(limits, slots, refused, (volumes == null ? VolumeUse.NONE : volumes).withFull(apps));
    }

    /** @param apps all that are awake or wait to be, listed in the beat or not */
    public static Usage of(List<AppLoad> apps, Cost limits, int refused) {
        var slots = new TreeMap<Integer, SlotLoad>();
        apps.stream()
                .filter(app -> !isTooLarge(app, limits))
                .forEach(app -> slots.merge(app.slot(), SlotLoad.of(app), SlotLoad::plus));
        return new Usage(limits, List.copyOf(slots.values()), refused);
    }

    /** One that cannot start, and needs most of the box. It takes nothing there, and says nothing of the room for others. */
    public static boolean isTooLarge(AppLoad app, Cost limits) {
        return app.starting()
                && app.trouble() != null
                && limits.mebibytes() > 0
                && 2 * app.uses().mebibytes() > limits.mebibytes();
    }

    public Cost total() {
        return slots.stream().map(SlotLoad::cost).reduce(Cost.NONE, Cost::plus);
    }

    /** Whether it has the memory for that much more, once its idle apps sleep. */
    public boolean hasMemoryFor(Cost cost) {
        long inUse = slots.stream()
                .filter(slot -> !slot.isIdle())
                .mapToLong(slot -> slot.cost().mebibytes())
                .sum();
        return limits.mebibytes() == 0 || inUse + cost.mebibytes() <= limits.mebibytes();
    }

    /** Apps that wait for their start, or are in it. */
    public int starting() {
        return slots.stream().mapToInt(SlotLoad::starting).sum();
    }
}
