package lamplighter.protocol.agent.slots;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.calls.Backoff;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.JobResult;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.app.Schedule;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Branch;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.FailedStarts;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.binding.StateTree;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Wakes one holding's always-on and scheduled apps. It makes each a route from the catalog, as an edge would, and has the holding
 * admit that. So fences and generations hold as they do for requests. A route is kept until its app is fenced, so a wake needs no bucket.
 *
 * <p>The binding's branches say whether the slot has any such app. If it has none, nothing is read and no timer runs.
 */
final class UnaskedWakes {
    /** The longest that a slot may have been an orphan. A time that fell in it is made up for, unless the job's result covers it. */
    private static final Duration CATCH_UP = Duration.ofMinutes(1);

    /** A wait is worked out again this often, since the store's clock may step or drift. */
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

    private static final Duration FIRST_RETRY = Duration.ofMillis(100);
    private static final Duration FIRST_LOOK = Duration.ofSeconds(2);

    /** Requests a minute: such an app starts before those that nobody waits for, and after busy ones. */
    private static final int WORTH = 1;

    /** One app's place in its schedule, as an agent passes it to its successor. */
    record Saved(
            AppRef app,
            Definition definition,
            StoreTime plannedAt,
            @Nullable StoreTime due,
            @Nullable StoreTime lastTime) {}

    private static final class Sleeper {
        final AppRef app;
        Definition definition = Definition.NONE;

        @Nullable
        Schedule schedule;

        @Nullable
        StoreTime due;

        /** The last that it was woken for on this box. */
        @Nullable
        StoreTime lastTime;

        @Nullable
        Route route;

        StoreTime plannedAt = new StoreTime(0);

        /** Whether the apps have been told to keep it running, since it was last able to run. */
        boolean isOn;

        /** Whether its job was not over when it was last scanned. An earlier owner may have left that. */
        boolean hasOpenJob;

        Sleeper(AppRef app) {
            this.app = app;
        }

        void plan(StoreTime now, Duration catchUp) {
            plannedAt = now;
            due = schedule == null
                    ? null
                    : schedule.nextAfter(now.minus(catchUp)).orElse(null);
        }
    }

    private final OwnershipContext ownership;
    private final Context context;
    private final Holding holding;
    private final SortedMap<AppId, Sleeper> sleepers = new TreeMap<>();
    private List<Branch> branchesRead = List.of();
    private List<DefinitionEdit> editsRead = List.of();
    private long scans;
    private boolean scanning;
    private boolean owesScan;
    private boolean routing;
    private int routingAttempts;
    private Scheduler.Timer alarm = Scheduler.Timer.NONE;

    UnaskedWakes(OwnershipContext ownership, Holding holding) {
        this.ownership = ownership;
        this.context = ownership.context();
        this.holding = holding;
    }

    List<Saved> save() {
        return sleepers.values().stream()
                .filter(sleeper -> sleeper.schedule != null)
                .map(sleeper ->
                        new Saved(sleeper.app, sleeper.definition, sleeper.plannedAt, sleeper.due, sleeper.lastTime))
                .toList();
    }

    /** So the times that the last agent kept are not made up for, and those that came during the upgrade are. */
    void restore(List<Saved> schedules) {
        for (Saved saved : schedules) {
            var sleeper = new Sleeper(saved.app());
            sleeper.definition = saved.definition();
            sleeper.schedule =
                    saved.definition().schedule().map(Schedule::parse).orElse(null);
            sleeper.plannedAt = saved.plannedAt();
            sleeper.due = saved.due();
            sleeper.lastTime = saved.lastTime();
            sleepers.put(saved.app().id(), sleeper);
            owesScan = true;
        }
    }

    /** For {@link FailedStarts#due}. */
    @Nullable
    StoreTime lastTimeToStore(AppId app) {
        Sleeper sleeper = sleepers.get(app);
        StoreTime last = sleeper == null ? null : sleeper.lastTime;
        return ownership.roster().format() >= Format.V4 ? Objects.requireNonNullElse(last, FailedStarts.NO_TIME) : null;
    }

    /** Call it whenever the binding or the holding's phase may have changed. */
    void review() {
        alarm.cancel();
        if (!holding.isOpen()) {
            sleepers.values().forEach(sleeper -> sleeper.isOn = false); // It may open again, with its apps stopped.
            return;
        }
        Binding binding = holding.binding();
        scanIfChanged(binding);
        if (scanning || sleepers.isEmpty()) {
            return;
        }
        StoreTime now = ownership.follower().storeClock();
        for (Sleeper sleeper : sleepers.values()) {
            if (sleeper.plannedAt.since(now).compareTo(StoreTime.WOBBLE) > 0) {
                sleeper.plan(now, CATCH_UP); // The store's clock has stepped back.
            }
            if (sleeper.route != null && sleeper.route.catalog() < binding.fenceOf(sleeper.app.id())) {
                sleeper.route = null;
                sleeper.isOn = false;
            }
        }
        routeIfNeeded();
        if (holding.mayWake()) {
            sleepers.values().forEach(sleeper -> wakeIfDue(sleeper, now));
        }
        sleepers.values().stream()
                .map(sleeper -> sleeper.due)
                .filter(Objects::nonNull)
                .map(due -> due.since(now))
                .filter(Duration::isPositive)
                .min(Comparator.naturalOrder())
                .ifPresent(wait -> alarm = context.after(Spans.min(wait, LONGEST_WAIT), this::review));
    }

    private void wakeIfDue(Sleeper sleeper, StoreTime now) {
        boolean isTime = sleeper.due != null && !sleeper.due.since(now).isPositive();
        boolean turnsOn = !sleeper.isOn && sleeper.definition.alwaysOn().orElse(false);
        boolean resumesJob = !sleeper.isOn && sleeper.hasOpenJob;
        if (sleeper.route == null || !(isTime || turnsOn || resumesJob)) {
            return;
        }
        HeldApp app = holding.keep(sleeper.route.app());
        if (holding.admit(sleeper.route) != null) {
            if (isTime) {
                StoreTime time = requireNonNull(sleeper.schedule).latestBy(now).orElse(now);
                sleeper.lastTime = time;
                ownership.apps().wakeFor(app, time, WORTH);
            } else if (resumesJob) {
                ownership.apps().wake(app, Want.SCHEDULE, WORTH);
            }
            if (turnsOn) {
                ownership.apps().wake(app, Want.ALWAYS_ON, WORTH);
            }
            sleeper.isOn = true;
            sleeper.plan(now, Duration.ZERO);
        }
    }

    private void scanIfChanged(Binding binding) {
        List<Branch> branches = binding.state().unaskedBranches();
        boolean isAsRead =
                branches.equals(branchesRead) && binding.state().edits().equals(editsRead);
        if (!scanning && (owesScan || !isAsRead)) {
            scanning = true;
            owesScan = false;
            long scan = ++scans;
            branchesRead = branches;
            editsRead = binding.state().edits();
            var lost = new TreeSet<String>();
            Futures.then(context.scheduler(), new StateTree(binding, key -> read(key, lost)).unasked(), found -> {
                scanning = false;
                takeUp(found, binding);
                if (!lost.isEmpty()) {
                    awaitReturn(lost, scan, FIRST_LOOK);
                }
                review();
            });
        }
    }

    private CompletableFuture<Optional<StatePage>> read(String key, Set<String> lost) {
        return ownership.pages().read(key).thenApply(page -> {
            if (page.isEmpty()) {
                lost.add(key);
            }
            return page;
        });
    }

    /** A page that is written back changes no binding, so only a read shows it. */
    private void awaitReturn(Set<String> lost, long scan, Duration pause) {
        context.after(context.jitter(pause), () -> {
            if (scan != scans || !holding.isOwned()) {
                return;
            }
            var stillLost = new TreeSet<String>();
            Futures.then(context.scheduler(), Fanout.each(lost, 1, key -> read(key, stillLost)), _ -> {
                if (stillLost.equals(lost)) {
                    Roster roster = ownership.roster();
                    Duration round = roster.timings().pageRound(roster.slots());
                    awaitReturn(lost, scan, Spans.min(pause.multipliedBy(2), round));
                } else {
                    owesScan = true;
                    review();
                }
            });
        });
    }

    private void takeUp(Map<AppId, SavedState> found, Binding binding) {
        sleepers.keySet().retainAll(found.keySet());
        found.forEach((id, state) -> {
            Sleeper sleeper = sleepers.computeIfAbsent(id, _ -> new Sleeper(new AppRef(id, state.app())));
            Definition definition = state.versions().current();
            JobResult job = holding.jobs().latest(id, state);
            if (!definition.schedule().equals(sleeper.definition.schedule())) {
                boolean isNew = sleeper.definition.version() > 0
                        || binding.orders().stream()
                                .anyMatch(order -> order instanceof Order.Define define
                                        && define.app().equals(id));

                sleeper.schedule = definition.schedule().map(Schedule::parse).orElse(null);
                StoreTime now = ownership.follower().storeClock();
                sleeper.plan(now, isNew ? Duration.ZERO : catchUp(state.versions(), now));
                FailedStarts failed = binding.failedStarts().get(id);
                // Its last box may have tried for longer than a time is made up for.
                if (!isNew
                        && sleeper.schedule != null
                        && failed != null
                        && sleeper.schedule
                                .latestBy(sleeper.plannedAt)
                                .filter(failed::mayHaveMissed)
                                .isPresent()
                        && sleeper.plannedAt.since(failed.at()).compareTo(CATCH_UP) < 0) {
                    sleeper.due = sleeper.plannedAt;
                }
            }

            sleeper.isOn &= definition.version() == sleeper.definition.version() && !state.lost();

            sleeper.definition = definition;
            sleeper.hasOpenJob = sleeper.schedule != null && job != null && !job.isSettled();
            if (state.lost()) {
                sleepers.remove(id); // It is found again when it is given a state.
            }
        });
    }

    /** No further back than to when the schedule was set or resumed. */
    private static Duration catchUp(Versions versions, StoreTime now) {
        return versions.scheduledAt() == null
                ? CATCH_UP
                : Spans.max(Duration.ZERO, Spans.min(CATCH_UP, now.since(versions.scheduledAt())));
    }

    /** An app that is being created, or is arriving, is in the binding a moment before the catalog says so. */
    private void routeIfNeeded() {
        if (sleepers.values().stream().allMatch(sleeper -> sleeper.route != null)) {
            routingAttempts = 0;
        } else if (!routing) {
            routing = true;
            Duration pause = routingAttempts == 0 ? Duration.ZERO : Backoff.doubling(FIRST_RETRY, routingAttempts);
            routingAttempts++;
            Futures.then(
                    context.scheduler(),
                    Futures.sleep(context, pause)
                            .thenCompose(_ -> ownership.catalog().read(holding.slot())),
                    catalog -> {
                        routing = false;
                        catalog.ifPresent(read ->
                                sleepers.values().forEach(sleeper -> sleeper.route = routeIn(read, sleeper.app)));
                        review();
                    });
        }
    }

    /** A new app's offset may yet rise with no word to its slot, and one that is leaving may have been stopped already. */
    private @Nullable Route routeIn(Catalog catalog, AppRef app) {
        AppRow row = catalog.appIn(holding.slot(), app);
        if (row == null || (row.status() != AppRow.Status.LIVE && row.status() != AppRow.Status.MOVED)) {
            return null;
        }
        long generation = row.generation(holding.generation(), holding.binding().claims());
        return new Route(
                "",
                row.ref(),
                holding.slot(),
                holding.generation(),
                generation,
                catalog.head().version());
    }
}
