package lamplighter.drill.scenario;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A fault that someone else made during an attached drill. Its times are epoch milliseconds on the store's clock. */
public record OutsideFault(
        @Nullable Integer event, long atMs, @Nullable Long untilMs, Action action, Role role, List<String> nodes) {

    /** @throws BadInput if the file is not a valid list of faults */
    public static List<OutsideFault> read(Path file) {
        return Fields.of(file).allowing("faults").objects("faults").stream()
                .map(OutsideFault::of)
                .toList();
    }

    private static OutsideFault of(Fields fault) {
        Integer event = fault.has("event") ? fault.whole("event", 0, Integer.MAX_VALUE) : null;
        fault.allowing("event", "at_ms", "until_ms", "do", "role", "nodes");
        long atMs = fault.whole("at_ms");
        Long untilMs = fault.has("until_ms") ? fault.whole("until_ms") : null;
        if (untilMs != null && untilMs < atMs) {
            throw fault.bad("until_ms", "must not be before at_ms");
        }
        Action action = fault.oneOf("do", List.of(Action.values()));
        if (action == Action.STORE_RESTART || action == Action.STORE_THROTTLE) {
            return new OutsideFault(event, atMs, untilMs, action, Role.STORE, List.of("store"));
        }
        Role role = fault.has("role") ? fault.oneOf("role", List.of(Role.BOX, Role.EDGE)) : Role.BOX;
        return new OutsideFault(event, atMs, untilMs, action, role, fault.texts("nodes"));
    }
}
