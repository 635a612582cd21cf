package lamplighter.protocol.routing;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/** The slots that requests have lately found dark. Their heirs are told, and claim them first, beginning with the busiest. */
final class Demand {
    private static final Duration REMEMBERED = Duration.ofSeconds(3);
    private static final Duration TELL_AGAIN = Duration.ofMillis(500);

    private static final class Want {
        /** It grows with the number of requests that wait, and with how long they have. */
        long asks;

        LocalTick asked = LocalTick.LONG_AGO;
        LocalTick told = LocalTick.LONG_AGO;

        @Nullable
        BoxSession toldWhom;
    }

    private final Context context;
    private final Routes routes;
    private final BoxSessions sessions;
    private final Map<Integer, Long> fresh = new ConcurrentSkipListMap<>();
    private final Map<Integer, Want> wants = new LinkedHashMap<>();

    Demand(Context context, Routes routes, BoxSessions sessions) {
        this.context = context;
        this.routes = routes;
        this.sessions = sessions;
    }

    /** Any thread may call. */
    void note(int slot) {
        fresh.merge(slot, 1L, Long::sum);
    }

    /** Tells the heir of every wanted slot, if it has not been told lately. */
    void passOn(Roster roster) {
        LocalTick now = context.now();
        fresh.keySet().forEach(slot -> takeUp(slot, now));
        wants.values().removeIf(want -> want.asked.plus(REMEMBERED).isBefore(now));
        busiestFirst(wants.keySet()).forEach(slot -> tell(slot, requireNonNull(wants.get(slot)), roster, now));
    }

    /** Those of the slots that are wanted. */
    List<Integer> busiestFirst(Collection<Integer> slots) {
        return slots.stream()
                .filter(wants::containsKey)
                .sorted(Comparator.comparingLong(slot -> -requireNonNull(wants.get(slot)).asks))
                .toList();
    }

    private void takeUp(int slot, LocalTick now) {
        Want want = wants.computeIfAbsent(slot, _ -> new Want());
        want.asks += requireNonNullElse(fresh.remove(slot), 0L);
        want.asked = now;
    }

    /**
     * The slot's route has changed. If it was released, its heir must hear of that at once. With ride-out that holds even if
     * nobody has asked for it, since an outage that begins before the claim leaves it dark.
     */
    void passOn(int slot, Roster roster) {
        LocalTick now = context.now();
        Routes.Entry route = routes.get(slot);
        boolean released = route != null && route.state() == Routes.State.RELEASED;
        if (fresh.containsKey(slot) || (released && roster.settings().rideOut())) {
            takeUp(slot, now);
        }
        Want want = wants.get(slot);
        if (want != null) {
            tell(slot, want, roster, now);
        }
    }

    private void tell(int slot, Want want, Roster roster, LocalTick now) {
        Routes.Entry route = routes.get(slot);
        BoxSession heir = route != null && route.hasHolder() ? null : sessions.of(roster.heir(slot));
        if (heir != null
                && (!heir.equals(want.toldWhom) || want.told.plus(TELL_AGAIN).isBefore(now))) {
            want.told = now;
            sessions.want(heir, slot);
        }
        want.toldWhom = heir;
    }
}
