package lamplighter.protocol.agent.slots;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.Hostname;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the orders in one holding's binding. Each concerns one app, and touches no other (rule 17). The holding's next
 * write takes those that are done out of the binding, which is their answer.
 */
final class OrderRunner {
    private final OwnershipContext ownership;
    private final Holding holding;
    private final FencedNames fencedNames;

    /** By {@link Order#key}. */
    private final Map<Object, CompletableFuture<Void>> begun = new HashMap<>();

    /** The apps that had no quiet moment, by the key of the order that asked for one. */
    private final Map<Object, AppId> tooBusy = new LinkedHashMap<>();

    /** Handovers whose takers could not prepare. A warden may take such a move back before the order has been answered. */
    private final Set<Order> declined = new HashSet<>();

    /** By the key of the order. */
    private final Map<Object, Order.Unprepared> unprepared = new LinkedHashMap<>();

    /** Closed apps stay with the holding until no order names them, so that no request can open them anew meanwhile. */
    private final Set<HeldApp> closed = new LinkedHashSet<>();

    OrderRunner(OwnershipContext ownership, Holding holding, FencedNames fencedNames) {
        this.ownership = ownership;
        this.holding = holding;
        this.fencedNames = fencedNames;
    }

    /** Begins the orders that are new. */
    void review(List<Order> orders) {
        begun.keySet().retainAll(orders.stream().map(Order::key).collect(toSet()));
        tooBusy.keySet().retainAll(begun.keySet());
        unprepared.keySet().retainAll(begun.keySet());
        declined.retainAll(orders);
        if (holding.handover().takerHasFailed()) {
            orders.stream()
                    .filter(order -> order instanceof Order.HandOver one && one.app() != null)
                    .forEach(declined::add);
        }
        for (HeldApp app : List.copyOf(closed)) {
            if (orders.stream().noneMatch(order -> order.evicts(app.app().id()))) {
                closed.remove(app);
                holding.startFailures().left(app.app().id());
                holding.faults().left(app.app().id());
                holding.forget(app);
            }
        }
        for (Order order : orders) {
            if (!begun.containsKey(order.key()) && !mustWait(order)) {
                var done = new CompletableFuture<Void>();
                begun.put(order.key(), done);
                begin(
                        order,
                        () -> ownership.context().scheduler().execute(() -> {
                            done.complete(null);
                            holding.proceed();
                        }));
            }
        }
    }

    /** Whether it cannot begin, since an earlier owner may still run its app. */
    boolean mustWait(Order order) {
        return order instanceof Order.Deploy && !holding.mayWake();
    }

    /** The holding has closed and opened again, which dropped the waits that were under way. */
    void beginAgain() {
        begun.clear();
    }

    /**
     * That write has landed, and others have followed it unseen. An edit that it answered may have been ordered again since, and the volume
     * may be open by now, so the old answer must not stand for the new order.
     */
    void wasFollowed(Binding written) {
        begun.keySet().removeIf(key -> key instanceof Order.EditVolume edit && !written.holds(edit));
    }

    /** Whether the next write may carry it out. */
    boolean isDone(Order order) {
        if (order instanceof Order.HandOver handOver) {
            return declined.contains(order)
                    || (handOver.app() != null && holding.hasNeighbourOf(handOver.app())); // It is declined.
        } else if (order instanceof Order.Deploy deploy) {
            return holding.definitions().hasVerdict(deploy);
        } else if (order instanceof Order.Adopt adopt) {
            // It waits for nothing but an earlier drop, which would take its state. So no commit can overtake it.
            return holding.binding().orders().stream()
                    .takeWhile(earlier -> !earlier.key().equals(order.key()))
                    .filter(earlier -> earlier.evicts(adopt.app()))
                    .allMatch(this::isDone);
        }
        CompletableFuture<Void> done = begun.get(order.key());
        // The answer to a stop says that the state is final.
        return done != null
                && done.isDone()
                && !(order instanceof Order.Stop stop && holding.commits().has(stop.app()));
    }

    List<AppId> tooBusy() {
        return List.copyOf(tooBusy.values());
    }

    List<Order.Unprepared> unprepared() {
        return List.copyOf(unprepared.values());
    }

    /** Whether the app has stopped, in order to leave the slot. */
    boolean hasStopped(AppId app) {
        return holding.binding().orders().stream()
                .anyMatch(
                        order -> order instanceof Order.Stop stop && stop.app().equals(app) && isDone(order));
    }

    private void begin(Order order, Runnable done) {
        if (order instanceof Order.Fencing fencing && !(order instanceof Order.Fence)) {
            fencedNames.forget(fencing.app());
        }
        if (order instanceof Order.Drop drop) {
            holding.faults().left(drop.app());
        }
        switch (order) {
            case Order.HandOver _, Order.Adopt _ -> {}
            case Order.WriteOff _ -> done.run();
            case Order.WriteBack(AppId app) ->
                Futures.then(
                        ownership.context().scheduler(),
                        ownership.pages().writeBack(holding.binding(), app),
                        _ -> done.run());
            case Order.Restart(AppId _, String _, Order.Lull(AppId id, boolean urgent), boolean _) ->
                ifHeld(id, done, app -> awaitLull(order, app, urgent, done));
            case Order.Restart restart -> {
                holding.faults().mended(restart.app(), holding.binding());
                ifHeld(restart.app(), done, app -> ownership.apps().restart(app, done));
            }
            case Order.Define define -> {
                holding.faults().mended(define.app(), holding.binding());
                holding.definitions().define(define, done);
            }
            case Order.Deploy deploy -> holding.definitions().deploy(deploy, done);
            case Order.Prepare prepare ->
                ownership.preparation().forOrder(prepare, holding.binding(), failure -> {
                    failure.ifPresent(why -> unprepared.put(order.key(), new Order.Unprepared(prepare.request(), why)));
                    done.run();
                });
            case Order.EditVolume change -> editVolume(change, done);
            case Order.RecordVolumeSize size ->
                ownership.apps().recordVolumeSize(holding, size.app(), size.bytes(), done);
            case Order.Fence fence -> fence(fence, done);
            case Order.Stop stop -> ifHeld(stop.app(), done, app -> evict(app, done));
            case Order.Drop drop ->
                ifHeld(drop.app(), done, app -> {
                    // Or a commit could be confirmed, and then dropped with the rest.
                    app.end();
                    holding.commits().fence(List.of(drop.app()));
                    evict(app, done);
                });
        }
    }

    /**
     * The answer lets the operator make the edit itself, so it must cover every opening that the box has (rule 31). The one made at the
     * claim is closed first, since the app could otherwise take that over after it was found to have none.
     */
    private void editVolume(Order.EditVolume order, Runnable done) {
        if (order.edit().replaces()) {
            holding.faults().mended(order.app(), holding.binding());
        }
        Apps apps = ownership.apps();
        Runnable edit =
                () -> ifHeld(order.app(), done, app -> apps.editVolume(app, order.volume(), order.edit(), done));
        apps.closeUntakenVolume(
                order.app(), () -> ownership.context().scheduler().execute(edit));
    }

    private void fence(Order.Fence fence, Runnable done) {
        Consumer<@Nullable Catalog> carryOut = catalog -> {
            fencedNames.note(fence, catalog, holding.binding());
            ifHeld(fence.app(), done, app -> endRequests(app, fence, catalog, done));
        };
        if (fencedNames.isWanted(fence.app()) || (holding.held(fence.app()) != null && !namesExactly(fence))) {
            Futures.then(
                    ownership.context().scheduler(),
                    ownership.catalog().read(holding.slot()),
                    read -> carryOut.accept(read.filter(found -> found.head().version() >= fence.version())
                            .orElse(null)));
        } else {
            carryOut.accept(null);
        }
    }

    /**
     * A name that has stopped leaving since has been fenced already, or is the app's again. A wildcard leaves without the names
     * beneath it that the app has in their own right. With no catalog, all are meant.
     */
    private void endRequests(HeldApp app, Order.Fence fence, @Nullable Catalog catalog, Runnable done) {
        if (catalog == null || namesExactly(fence)) {
            ownership.apps().endRequests(app, fence::covers, done);
            return;
        }
        String name = app.app().name();
        var named = fence.hostnames().isEmpty()
                ? new Order.Fence(fence.app(), fence.version(), catalog.leaving(holding.slot(), name))
                : fence;
        if (named.hostnames().isEmpty()) {
            done.run();
        } else {
            Set<String> staying = catalog.liveBeneath(named.hostnames(), holding.slot(), name);
            ownership
                    .apps()
                    .endRequests(app, route -> named.covers(route) && !staying.contains(route.hostname()), done);
        }
    }

    private static boolean namesExactly(Order.Fence fence) {
        return !fence.hostnames().isEmpty() && fence.hostnames().stream().noneMatch(Hostname::isWildcard);
    }

    private void awaitLull(Order order, HeldApp app, boolean urgent, Runnable done) {
        ownership
                .apps()
                .awaitLull(
                        app,
                        urgent,
                        found -> ownership.context().scheduler().execute(() -> {
                            if (!found) {
                                tooBusy.put(order.key(), app.app().id());
                            }
                            done.run();
                        }));
    }

    /** An app that has not been asked for has no run and no request. */
    private void ifHeld(AppId id, Runnable otherwise, Consumer<HeldApp> action) {
        HeldApp app = holding.held(id);
        if (app == null) {
            otherwise.run();
        } else {
            action.accept(app);
        }
    }

    private void evict(HeldApp app, Runnable done) {
        app.close();
        closed.add(app);
        ownership
                .apps()
                .evict(
                        app,
                        () -> ownership.context().scheduler().execute(() -> {
                            app.end();
                            done.run();
                        }));
    }
}
