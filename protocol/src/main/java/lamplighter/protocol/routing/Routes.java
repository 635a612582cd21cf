package lamplighter.protocol.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import org.jspecify.annotations.Nullable;

/** Which box holds each slot, as the boxes themselves have said. A generation here never falls. Any thread may read. */
final class Routes {
    enum State {
        HELD,
        /** Its owner has stopped admitting requests, and will release it. */
        LEAVING,
        RELEASED,
        /** Its owner has left the roster without releasing it. */
        ORPHANED
    }

    /** @param since when it entered that state */
    record Entry(BoxSession session, long generation, long claims, long catalog, State state, LocalTick since) {
        Entry state(State next, LocalTick now) {
            return new Entry(session, generation, claims, catalog, next, now);
        }

        /** The fence that a question must pass, if the slot had that entry as it came. */
        long fenceFor(@Nullable Entry then) {
            return then != null && then.generation == generation ? then.catalog : catalog;
        }

        boolean hasHolder() {
            return state == State.HELD || state == State.LEAVING;
        }
    }

    private final Map<Integer, Entry> routes = new ConcurrentHashMap<>();
    private final Map<BoxSession, Set<Integer>> slotsOf = new HashMap<>();
    private final SeenVersions seen;
    private final IntConsumer changed;
    private final Consumer<String> wentBack;

    /** @param wentBack is given any proof that the bucket went backwards (rule 3) */
    Routes(SeenVersions seen, IntConsumer changed, Consumer<String> wentBack) {
        this.seen = seen;
        this.changed = changed;
        this.wentBack = wentBack;
    }

    @Nullable
    Entry get(int slot) {
        return routes.get(slot);
    }

    void learn(BoxSession session, ToEdge.Word word, boolean complete, LocalTick now) {
        Set<Integer> slots = slotsOf.computeIfAbsent(session, _ -> new TreeSet<>());
        var dropped = new TreeSet<>(complete ? slots : word.dropped());
        List<Saves> saves = seen.savesBefore(
                session.member.incarnation(),
                word.held().stream().map(ToEdge.Held::slot).toList());
        if (!saves.isEmpty()) {
            session.send(new ToBox.Saved(saves));
        }
        for (ToEdge.Held held : word.held()) {
            dropped.remove(held.slot());
            String refutation = seen.refute(held);
            if (refutation != null) {
                wentBack.accept(refutation);
                continue;
            }
            seen.noteClaim(held);
            Entry known = routes.get(held.slot());
            if (known != null
                    && known.generation() == held.generation()
                    && !known.session().equals(session)) {
                // Only one claim can land on a version. Neither box need have seen the other's.
                wentBack.accept("%s went back, and gave generation %d to both %s and %s"
                        .formatted(
                                Binding.key(held.slot()),
                                held.generation(),
                                known.session().member.box(),
                                session.member.box()));
            }
            State state = held.leaving() ? State.LEAVING : State.HELD;
            // Words from two boxes can arrive in either order. One box's are in order, and it may reopen a slot.
            boolean newer = known == null || held.generation() > known.generation();
            if (newer
                    || (known != null
                            && known.session().equals(session)
                            && known.hasHolder()
                            && (known.state() != state || known.catalog() != held.catalog()))) {
                slots.add(held.slot());
                put(held.slot(), new Entry(session, held.generation(), held.claims(), held.catalog(), state, now));
            }
        }
        for (int slot : dropped) {
            slots.remove(slot);
            end(slot, session, State.RELEASED, now);
        }
    }

    /** Returns whether it left holding anything. */
    boolean memberLeft(BoxSession session, LocalTick now) {
        Set<Integer> slots = Objects.requireNonNullElse(slotsOf.remove(session), Set.of());
        slots.forEach(slot -> end(slot, session, State.ORPHANED, now));
        return !slots.isEmpty();
    }

    private void end(int slot, BoxSession session, State state, LocalTick now) {
        Entry route = routes.get(slot);
        if (route != null && route.session().equals(session) && route.hasHolder()) {
            put(slot, route.state(state, now));
        }
    }

    private void put(int slot, Entry route) {
        routes.put(slot, route);
        changed.accept(slot);
    }
}
