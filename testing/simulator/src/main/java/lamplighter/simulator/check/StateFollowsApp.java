package lamplighter.simulator.check;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.AppState;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.store.Uplink;
import org.jspecify.annotations.Nullable;

/**
 * An app has its last saved commit wherever it goes, until it is deleted (rules 11 and 16). Its state never goes back in its own
 * slot, is whole in the next before the catalog says that it has moved, and is left nowhere else. An app whose binding or page
 * is lost does not wake without it, until an operator has accepted the loss.
 */
final class StateFollowsApp extends Checker {
    private record Saved(long count, int slot) {}

    /** Each app's last commit to land, and the slot that is to keep it. */
    private final Map<AppId, Saved> newest = new HashMap<>();

    private final Map<AppId, Long> confirmed = new HashMap<>();
    private final Set<AppId> deleted = new HashSet<>();

    StateFollowsApp(SimulatedFleet fleet, BucketHistory history) {
        super(fleet, history);
    }

    @Override
    public void bindingWritten(Uplink writer, Binding before, Binding after) {
        int slot = after.slot();
        if (history.harm().tookBack(slot) || isRestoring()) {
            return;
        }
        Map<AppId, Long> had = history.states().countsIn(before);
        Map<AppId, Long> has = history.states().countsIn(after);
        had.forEach((app, count) -> {
            long kept = has.getOrDefault(app, 0L);
            if (kept <= 0 && mayDrop(app, after)) {
                newest.computeIfPresent(app, (_, saved) -> saved.slot() == slot ? null : saved);
            } else if (kept == 0 && fleet.operator().isRecovering() && hasCopyBesides(app, count, slot)) {
                return; // A recovery ends a move, and keeps one of the two copies.
            } else if (kept < count && !history.isLossAccepted(app) && !(kept <= 0 && history.hasLostState(app))) {
                throw broken("%s took %s back from commit %d to %d in slot %d"
                        .formatted(writer, nameOf(app), count, kept, slot));
            }
        });
        has.forEach((app, count) -> {
            if (count > Math.max(0, had.getOrDefault(app, 0L))) {
                arrives(writer, app, new Saved(count, slot));
            }
        });
    }

    @Override
    public void catalogWritten(Uplink writer, Map<String, List<Row>> before) {
        before.forEach((name, rows) -> {
            AppRow was = AppRow.among(rows);
            AppRow is = history.catalog().app(name);
            if (is != null && is.isDeleting()) {
                deleted.add(is.id());
            }
            if (is != null && (was == null || !was.id().equals(is.id()))) {
                newest.remove(is.id()); // An import may give a new app the id of one that the catalog no longer has.
            }
            if (was != null && !isRestoring()) {
                checkStep(writer, was, history.catalog().app(was.id()));
            }
        });
    }

    @Override
    public void woke(Agent agent, RunTenure app, byte @Nullable [] state) {
        int slot = app.slot().slot();
        Saved saved = newest.get(app.app().id());
        Binding binding = history.binding(slot);
        Harm harm = history.harm();
        if (saved != null
                && AppState.countIn(state) < savedCommitOf(app.app().id())
                && !isRestoring()
                && (binding == null
                        ? !isDeceived(agent)
                        : binding.generation() == app.slot().generation())
                && !harm.tookBack(slot)
                && !harm.tookBack(saved.slot())
                && !(harm.toCatalog() && slot != saved.slot())
                && !history.isLossAccepted(app.app().id())) {
            throw broken("%s woke in slot %d with commit %d, but has %s"
                    .formatted(app.app(), slot, AppState.countIn(state), saved));
        }
    }

    @Override
    public void committed(RunTenure app, long count, AppTenure.Commit outcome) {
        if (outcome == AppTenure.Commit.SAVED) {
            confirmed.merge(app.app().id(), count, Math::max);
        }
    }

    /** An app that went with its state is over, and an import may give its id to a new one. */
    @Override
    public void rebuilt(TrueCatalog catalog) {
        newest.keySet().removeIf(id -> history.hasLostState(id) && catalog.app(id) == null);
    }

    @Override
    public void recovered(Harm mended) {
        newest.values().removeIf(saved -> isRestoring() || mended.tookBack(saved.slot()));
        for (AppId id : new TreeSet<>(newest.keySet())) {
            AppRow app = history.catalog().app(id);
            long kept = app == null ? 0 : history.countOf(id, app.slot());
            boolean isLost = history.isLossAccepted(id)
                    || (history.hasLostState(id) && (app == null || kept == TrueStates.LOST));
            if (Math.max(0, kept) < savedCommitOf(id) && !isLost && !deleted.contains(id)) {
                throw broken("the recovery left %s with commit %d as %s, but it had %s"
                        .formatted(id, kept, app, newest.get(id)));
            }
        }
        var before = new HashMap<>(newest);
        newest.clear();
        for (AppRow app : history.catalog().apps()) {
            long kept = history.countOf(app.id(), app.slot());
            Saved had = before.get(app.id());
            newest.put(app.id(), new Saved(kept == TrueStates.LOST && had != null ? had.count() : kept, app.slot()));
        }
    }

    long savedCommitOf(AppId app) {
        Saved saved = newest.get(app);
        return saved == null ? 0 : Math.min(saved.count(), confirmed.getOrDefault(app, 0L));
    }

    /** {@link BackupsHold} judges the result. */
    private boolean isRestoring() {
        return fleet.operator().beingRestored() != null;
    }

    private boolean hasCopyBesides(AppId app, long count, int slot) {
        return IntStream.range(0, history.roster().slots())
                .anyMatch(other ->
                        other != slot && Math.max(history.countOf(app, other), countAdopted(app, other)) >= count);
    }

    /** An adoption that waits has the state too, and leaves its binding only by being carried out. */
    private long countAdopted(AppId app, int slot) {
        Binding binding = history.binding(slot);
        return binding == null
                ? 0
                : binding.orders().stream()
                        .mapToLong(order -> order instanceof Order.Adopt adopt
                                        && adopt.app().equals(app)
                                ? AppState.countIn(adopt.state().bytes())
                                : 0)
                        .max()
                        .orElse(0);
    }

    private void arrives(Uplink writer, AppId id, Saved state) {
        AppRow app = history.catalog().app(id);
        if (history.harm().toCatalog() || (app != null && app.slot() == state.slot())) {
            newest.merge(id, state, (old, next) -> next.count() < old.count() ? old : next);
        } else if (app == null || app.slots().noneMatch(slot -> slot == state.slot())) {
            throw broken(
                    "%s gave %s state in slot %d, but the catalog has %s".formatted(writer, id, state.slot(), app));
        }
    }

    private void checkStep(Uplink writer, AppRow was, @Nullable AppRow is) {
        if (is != null && is.slot() != was.slot()) {
            fleet.world().counters().add(Milestone.APP_CHANGED_SLOT);
            boolean wentBack = was.slots().anyMatch(history.harm()::tookBack);
            Saved saved =
                    newest.computeIfPresent(is.id(), (_, old) -> wentBack ? null : new Saved(old.count(), is.slot()));
            long moved = history.countOf(is.id(), is.slot());
            if (saved != null
                    && moved < saved.count()
                    // A recovery may have doubted an app that had no commit, and the move carries that mark.
                    && !(saved.count() == 0 && history.countOf(is.id(), was.slot()) == TrueStates.LOST)
                    // Once its page is gone, nobody can tell that it had no state.
                    && !(saved.count() == 0 && history.hasLostAPage(was.slot()))
                    && !history.hasLostState(is.id())
                    && !history.harm().toSlot(is.slot())) {
                throw broken("%s moved %s with commit %d, but it has %s".formatted(writer, is.name(), moved, saved));
            }
        }
        was.slots()
                .filter(slot -> is == null || is.slots().noneMatch(kept -> kept == slot))
                .filter(slot -> !awaitsDrop(was.id(), slot))
                .filter(slot ->
                        history.countOf(was.id(), slot) != 0 && !history.harm().toSlot(slot))
                .forEach(slot -> {
                    throw broken(
                            "%s took %s out of slot %d, and left its state there".formatted(writer, was.name(), slot));
                });
    }

    /** Its owner has stopped, so the next claim is to carry the order out. */
    private boolean awaitsDrop(AppId app, int slot) {
        Binding binding = history.binding(slot);
        IncarnationHistory owner = history.owner(slot);
        return binding != null
                && owner != null
                && (owner.isSealed() || history.roster().hasLeft(requireNonNull(binding.owner())))
                && binding.orders().stream()
                        .anyMatch(order ->
                                order instanceof Order.Drop drop && drop.app().equals(app));
    }

    /** While the catalog is damaged, only the fence or the command shows that an operator has ordered it. */
    private boolean mayDrop(AppId id, Binding after) {
        AppRow app = history.catalog().app(id);
        return app == null
                || app.isDeleting()
                || (deleted.contains(id) && !newest.containsKey(id)) // An import has made it anew before the claim.
                || app.slot() != after.slot()
                || (history.harm().toCatalog()
                        && (after.fences().apps().containsKey(id)
                                || fleet.operator().isDeleting(app.name())));
    }

    private String nameOf(AppId id) {
        AppRow app = history.catalog().app(id);
        return app == null ? id.text() : app.name();
    }
}
