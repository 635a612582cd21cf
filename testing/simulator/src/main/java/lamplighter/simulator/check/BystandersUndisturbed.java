package lamplighter.simulator.check;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.agent.slots.Holding;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.DefinitionKeys;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.WriteTrouble;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.AppCost;
import lamplighter.simulator.fleet.DefinitionCommand;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * A change to one app or hostname ends no other app's run, and cuts none of its requests (rule 17). Nor does an app restart
 * because it gains or loses a hostname. While a slot stays open, a busy run ends only if its own app is restarted, moved or deleted.
 * Restoring an app's volume restarts the app, and a snapshot does not.
 * A slot is handed over for an app's sake only if no other app runs in it.
 */
final class BystandersUndisturbed extends Checker {
    /** A box whose apps would all fit in this share of its memory puts none to sleep for another. */
    private static final double ROOMY = 0.8;

    private record Tie(String hostname, String app) {}

    private record Held(int slot, long generation) {}

    /** The tenures whose slots have had another heir, or an order to hand over. */
    private final Set<Held> mayLeave = new HashSet<>();

    /** Those whose owner cannot write them, and those that it closed while it could not. */
    private final Set<Held> unwritable = new HashSet<>();

    /** By slot: the orders that its owner may have read. Unlike the binding, it keeps those that damage has taken away. */
    private final Map<Integer, Set<Order>> orders = new HashMap<>();

    /** The last version of the catalog at which the hostname was leaving the app. */
    private final Map<Tie, Long> left = new HashMap<>();

    /** By name: the apps that an operator has asked to move, and those that have failed to start. */
    private final Set<String> movable = new HashSet<>();

    /** The apps whose volumes have failed to open. That is a failed start, so they may move. It excuses no other stop. */
    private final Set<AppId> unopened = new HashSet<>();

    BystandersUndisturbed(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void openingFailed(String volume) {
        history.catalog().apps().stream()
                .filter(app -> history.versionsOf(app).hasVolume(volume))
                .forEach(app -> unopened.add(app.id()));
    }

    @Override
    public void mayMove(String app) {
        movable.add(app);
    }

    @Override
    public void asked(DefinitionCommand command) {
        if (command.verb() == DefinitionCommand.Verb.ROLLBACK
                || command.keys().keySet().stream().anyMatch(DefinitionKeys::places)) {
            movable.add(command.app());
        }
    }

    @Override
    public void rosterWritten(Roster before, Roster after) {
        if (tellsOfTrouble(after)) {
            IntStream.range(0, after.slots())
                    .mapToObj(history::binding)
                    .filter(Objects::nonNull)
                    .forEach(this::noteIfUnwritable);
        }
        for (Roster.Move move : after.movesSince(before)) {
            Binding binding = history.binding(move.slot());
            if (binding != null && binding.owner() != null) {
                mayLeave.add(new Held(move.slot(), binding.generation()));
            }
        }
    }

    private static boolean tellsOfTrouble(Roster roster) {
        return roster.members().stream()
                .anyMatch(member -> member.isStuck() || member.saidOfKeys().fails() != null);
    }

    /** The box's own word is not enough: its path to the bucket must truly be faulty. */
    private void noteIfUnwritable(Binding binding) {
        IncarnationHistory life = history.ownerIn(binding);
        if (life != null
                && saysUnwritable(life.lastBeat(), binding.slot())
                && life.agent().machine().uplink().openSince() > now()) {
            unwritable.add(new Held(binding.slot(), binding.generation()));
        }
    }

    @Override
    public void beatWritten(Uplink writer, @Nullable Beat before, @Nullable Beat after) {
        IncarnationHistory life = after == null || unwritable.isEmpty() ? null : history.life(after.incarnation());
        if (life != null && after != null && !after.isSealed()) {
            life.agent().box().gate().tenures().stream()
                    .filter(open -> open.isOpen() && !saysUnwritable(after, open.slot()))
                    .forEach(open -> unwritable.remove(new Held(open.slot(), open.generation())));
        }
    }

    private static boolean saysUnwritable(Beat beat, int slot) {
        WriteTrouble said = beat.load().trouble();
        WriteTrouble.Keys keys = beat.load().keys();
        return (said != null && said.stuck()) || (keys != null && Objects.equals(keys.fails(), slot));
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        // A stuck box's claim may land after the roster has said that it is stuck.
        if (after.generation() != before.generation() && tellsOfTrouble(history.roster())) {
            noteIfUnwritable(after);
        }
        Owner owner = after.owner();
        if (owner != null
                && (history.roster().heirNumber(after.slot()) != owner.number()
                        || after.orders().stream().anyMatch(Order.HandOver.class::isInstance))) {
            mayLeave.add(new Held(after.slot(), after.generation()));
        }
        if (before.orders().isEmpty() && after.orders().isEmpty()) {
            return;
        }
        Set<Order> known = orders.computeIfAbsent(after.slot(), _ -> new HashSet<>());
        if (!history.harm().toSlot(after.slot())) {
            known.clear();
        }
        known.addAll(after.orders());
        after.orders().stream()
                .filter(order -> !before.holds(order))
                .forEach(order -> checkIsCalledFor(writer, order, after.slot()));
    }

    @Override
    public void catalogWritten(Uplink writer, Map<String, List<Row>> before) {
        for (String name : before.keySet()) {
            for (Row row : history.catalog().named(name)) {
                if (row instanceof HostRow host && host.isLeaving()) {
                    left.merge(new Tie(name, host.app()), host.version(), Math::max);
                } else if (row instanceof AppRow app
                        && app.status() == AppRow.Status.MOVING
                        && !wasUnderWay(app, AppRow.among(before.getOrDefault(name, List.of())))
                        && !movable.contains(name)
                        && !unopened.contains(app.id())
                        && !isPartOfASplit(writer, AppRow.among(before.get(name)), app)
                        && !isMovedForItsCost(writer, name)) {
                    throw broken("%s moves %s, which nobody asked for".formatted(writer, name));
                }
            }
        }
    }

    @Override
    public void stoppedInUse(Agent agent, Tenure tenure, AppRef app) {
        if (!mayStop(agent, tenure, app)) {
            throw broken("%s stopped %s, beside the orders %s".formatted(agent.machine(), app, waitingIn(tenure)));
        }
    }

    /** The box may count on one more large app than it has, since it must guess the size of those that it has not run. */
    @Override
    public void gaveWay(Agent agent, AppRef app) {
        Set<Integer> slots =
                agent.box().gate().tenures().stream().map(Tenure::slot).collect(toSet());
        agent.apps().awake().forEach(run -> slots.add(run.slot().slot()));
        var sizes = history.catalog().apps().stream()
                .filter(row -> slots.contains(row.slot()))
                .mapToLong(row -> fleet.costOf(row.name()).mebibytes())
                .summaryStatistics();
        long memory = agent.machine().hardware().size().mebibytes();
        if (memory == 0 || (sizes.getSum() + sizes.getMax() < ROOMY * memory && !history.isDamaged())) {
            throw broken("%s put %s to sleep for room, but has %d MiB for %s"
                    .formatted(agent.machine(), app, memory, sizes));
        }
    }

    @Override
    public void cut(Agent agent, Tenure tenure, Route route) {
        AppRef app = route.app();
        boolean isFenced = ordersFor(tenure)
                .anyMatch(order ->
                        order instanceof Order.Fence fence && fence.app().equals(app.id()));
        if (!mayStop(agent, tenure, app)
                && !(isFenced && (hasLeft(route) || history.harm().toCatalog()))) {
            throw broken("%s cut a request for %s to %s, beside the orders %s"
                    .formatted(agent.machine(), route.hostname(), app, waitingIn(tenure)));
        }
    }

    /** That very move was judged as it began. The slots' counts may have changed since. */
    private static boolean wasUnderWay(AppRow app, @Nullable AppRow was) {
        return was != null
                && was.status() == app.status()
                && was.id().equals(app.id())
                && was.slot() == app.slot()
                && Objects.equals(was.move(), app.move());
    }

    /** {@link ComesToRest} sees that such moves end. */
    private boolean isMovedForItsCost(Uplink writer, String app) {
        boolean costs = !fleet.costOf(app).equals(AppCost.FREE);
        return costs && fleet.boxes().stream().anyMatch(box -> box.uplink() == writer) && movable.add(app);
    }

    /** The limit of slots has been raised, and an edge sends the app to an emptier slot. */
    private boolean isPartOfASplit(Uplink writer, @Nullable AppRow before, AppRow app) {
        CatalogHead head = history.catalog().head();
        boolean hadBegun = before != null && before.status() == AppRow.Status.MOVING;
        return head.splitting()
                && (hadBegun || fleet.edges().stream().anyMatch(edge -> edge.uplink() == writer))
                && app.slots()
                        .anyMatch(to -> head.counts().appsIn(to) < head.counts().appsIn(app.slot()));
    }

    private void checkIsCalledFor(Uplink writer, Order order, int slot) {
        AppId id = order instanceof Order.Fencing ? stoppedBy(order) : null;
        AppRow app =
                id == null || history.isDamaged() ? null : history.catalog().app(id);
        if (app != null && app.slot() == slot && app.status() != AppRow.Status.MOVING && !app.isDeleting()) {
            throw broken("%s placed %s in slot %d, but the catalog has %s".formatted(writer, order, slot, app));
        }
    }

    private boolean mayStop(Agent agent, Tenure tenure, AppRef app) {
        // A new version is for the next run, unless the box may no longer have this one, or the app is suspended.
        AppRow row = history.catalog().app(app.name());
        boolean mayBeBarred = movable.contains(app.name())
                || history.hasLostState(app.id())
                || (row != null
                        && row.id().equals(app.id())
                        && history.versionsOf(row).isSuspended());
        if (ordersFor(tenure)
                .anyMatch(order ->
                        app.id().equals(stoppedBy(order)) && (mayBeBarred || !(order instanceof Order.Define)))) {
            return true;
        }
        // An app whose own move has been ordered is no bystander of another's.
        boolean isForAnother = !waitingIn(tenure).contains(new Order.HandOver(app.id()))
                && waitingIn(tenure).stream()
                        .anyMatch(order -> order instanceof Order.HandOver one && one.app() != null);
        var held = new Held(tenure.slot(), tenure.generation());
        if (tenure instanceof Holding holding && holding.wasGivenUp() && unwritable.contains(held)) {
            return true; // No order closed it, and orders pile up because the box cannot answer them.
        }
        return !isOpen(agent, tenure)
                && !isForAnother
                && (mayLeave.contains(held) || unwritable.contains(held) || !isSettledWith(agent, tenure));
    }

    /** A request that was carried through an upgrade has the retired agent's copy of the tenure, which never closes. */
    private static boolean isOpen(Agent agent, Tenure tenure) {
        return tenure.isOpen()
                && (agent.upgrades() == 0
                        || agent.box().gate().tenures().stream()
                                .anyMatch(acting -> acting.slot() == tenure.slot()
                                        && acting.generation() == tenure.generation()
                                        && acting.isOpen()));
    }

    /** Whether the box is well, and it and the bucket agree that it is to keep the slot. */
    private boolean isSettledWith(Agent agent, Tenure tenure) {
        IncarnationHistory owner = history.owner(tenure.slot());
        Member heir = agent.box().roster().heir(tenure.slot());
        return owner != null
                && owner.agent() == agent
                && heir != null
                && heir.incarnation().equals(owner.incarnation())
                && agent.machine().willingSince() <= now()
                && history.soundSince() <= now()
                && !history.isBarred(heir.box());
    }

    private boolean hasLeft(Route route) {
        return Stream.concat(Stream.of(route.hostname()), Stream.ofNullable(Hostname.wildcardOver(route.hostname())))
                .anyMatch(name -> left.getOrDefault(new Tie(name, route.app().name()), 0L) > route.catalog());
    }

    private Stream<Order> ordersFor(Tenure tenure) {
        return orders.getOrDefault(tenure.slot(), Set.of()).stream();
    }

    private List<Order> waitingIn(Tenure tenure) {
        Binding binding = history.binding(tenure.slot());
        return binding == null || binding.generation() != tenure.generation() ? List.of() : binding.orders();
    }

    private static @Nullable AppId stoppedBy(Order order) {
        return switch (order) {
            case Order.Restart restart -> restart.app();
            case Order.Deploy deploy -> deploy.app().id();
            case Order.Define define -> define.app();
            case Order.EditVolume edit when edit.edit().replaces() -> edit.app();
            case Order.Stop stop -> stop.app();
            case Order.Drop drop -> drop.app();
            default -> null;
        };
    }
}
