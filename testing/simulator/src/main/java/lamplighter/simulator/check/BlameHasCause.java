package lamplighter.simulator.check;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.DeathChain;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.Suspicion;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Machine;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * An app is held back only if it has run on two boxes that then died with its slot. It starts, or loses a firm hold, only by an
 * order, for a retrial after its pause, if some other box died about then, or if one of its own had only lost the bucket (rule 20).
 * For how many such deaths it takes, a start goes by the product's own rule.
 */
final class BlameHasCause extends Checker {
    private record Held(int slot, long generation) {}

    private static final Duration ABOUT_THEN = Duration.ofMinutes(5);

    /** The manual's 15 minutes, less what a box may be out by in reckoning the store's time. */
    private static final Duration LEAST_PAUSE = Duration.ofMinutes(15).minusSeconds(5);

    private final Map<Held, Set<AppId>> ranUnder = new HashMap<>();
    private final Map<AppId, Set<String>> diedWith = new HashMap<>();

    /** The incarnations whose agents saw them end while their calls to the bucket failed. */
    private final Set<String> cutOff = new HashSet<>();

    BlameHasCause(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void reported(Machine machine, Event event, String message) {
        if (event == Event.DIED && machine instanceof BoxMachine box && isOutOfTouch(box)) {
            cutOff.add(box.agent().apps().incarnation());
        }
    }

    @Override
    public void woke(Agent agent, RunTenure run, byte @Nullable [] state) {
        AppId app = run.app().id();
        var held = new Held(run.slot().slot(), run.slot().generation());
        ranUnder.computeIfAbsent(held, _ -> new HashSet<>()).add(app);
        Binding binding = history.binding(held.slot);
        if (binding != null
                && binding.generation() == held.generation
                && binding.suspicion().heldBack().containsKey(app)
                && (!anotherBoxDied(binding.suspicion().heldBack().get(app))
                        || binding.suspicion()
                                .reviewed(history.roster())
                                .heldBack()
                                .containsKey(app))
                && !aBoxWasOnlyCutOff(binding.suspicion().heldBack().get(app))
                && !history.harm().toSlot(held.slot)
                && !hasOrderToStart(binding, app)) {
            throw broken("%s started %s, which is held back".formatted(agent.machine(), run.app()));
        }
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        before.suspicion().heldBack().forEach((app, hold) -> {
            if (hold.firm()
                    && !after.suspicion().heldBack().containsKey(app)
                    && after.write().equals(after.ownersWrite())
                    && !history.harm().toSlot(before.slot())
                    && !hasOrderToRelease(before, app)
                    && !isRetriedAfterAPause(after, app, hold)
                    && !aBoxWasOnlyCutOff(hold)
                    && !anotherBoxDied(hold)) {
                throw broken("%s released %s for no reason".formatted(writer, hold));
            }
        });
        if (before.owner() == null || after.owner() == null || after.generation() == before.generation()) {
            return;
        }
        for (AppId app : ranUnder.getOrDefault(new Held(before.slot(), before.generation()), Set.of())) {
            diedWith.computeIfAbsent(app, _ -> new HashSet<>())
                    .add(before.owner().incarnation());
        }
        after.suspicion().heldBack().forEach((app, why) -> {
            if (!before.suspicion().heldBack().containsKey(app)
                    && before.orders().stream().noneMatch(Order.Adopt.class::isInstance)) {
                fleet.world().counters().add(Milestone.APP_HELD_BACK);
                if (diedWith.getOrDefault(app, Set.of()).size() < 2) {
                    throw broken("%s held back %s, which has run on no dead owner but %s"
                            .formatted(writer, why, diedWith.get(app)));
                }
            }
        });
    }

    private boolean isRetriedAfterAPause(Binding after, AppId app, Suspicion.HeldBack hold) {
        return hold.equals(after.suspicion().retried().get(app))
                && fleet.store().table().date().since(hold.since()).abs().compareTo(LEAST_PAUSE) >= 0;
    }

    private static boolean hasOrderToStart(Binding binding, AppId app) {
        return binding.orders().stream().anyMatch(order -> switch (order) {
            case Order.Deploy deploy -> deploy.app().id().equals(app);
            case Order.Restart restart -> restart.app().equals(app);
            default -> false;
        });
    }

    private static boolean hasOrderToRelease(Binding binding, AppId app) {
        return hasOrderToStart(binding, app)
                || binding.orders().stream().anyMatch(order -> switch (order) {
                    case Order.Drop drop -> drop.app().equals(app);
                    case Order.Adopt adopt -> adopt.app().equals(app) && adopt.heldBack() == null;
                    default -> false;
                });
    }

    private boolean isOutOfTouch(BoxMachine box) {
        return box.inTouchSince() > fleet.world().now();
    }

    /** A cut that the hold had already discounted is no news. */
    private boolean aBoxWasOnlyCutOff(Suspicion.HeldBack hold) {
        return hold.chain().deaths().stream()
                .anyMatch(death -> !death.cutOff() && cutOff.contains(death.incarnation()));
    }

    private boolean anotherBoxDied(Suspicion.HeldBack hold) {
        List<DeathChain.Death> own = hold.chain().deaths();
        StoreTime first = own.getFirst().at();
        StoreTime last = own.getLast().at();
        Duration before = Spans.max(Duration.ofMinutes(1), last.since(first).multipliedBy(2));
        return history.roster().departures().stream()
                .anyMatch(gone -> gone.crashed()
                        && first.since(gone.at()).compareTo(before) <= 0
                        && gone.at().since(last).compareTo(ABOUT_THEN) <= 0
                        && own.stream().noneMatch(death -> death.incarnation().equals(gone.incarnation())));
    }
}
