package lamplighter.apps;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.AwakeApp;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.agent.slots.NextRun;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.agent.slots.Want;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.routing.RoutedRequest;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.link.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * The apps of one tenure, and the requests that they have in flight. An app without requests goes to sleep: after the
 * idle timeout, or at once in a handover. The slot is vacated only when every app is confirmed asleep (rule 9), which takes the last
 * save of its volume. Its {@link Departure} sees that the other apps serve if that takes long.
 */
final class SlotApps {
    private static final Duration CUT_TICK = Duration.ofMillis(10);

    /** An app serves again if its move has not followed its quiet moment by then. The mover may have died. */
    private static final Duration LULL_LASTS = Duration.ofSeconds(4);

    private final Tenure tenure;
    private final BoxContext box;
    private final AppTimeouts timeouts;
    private final Scheduler scheduler;
    private final Map<AppTenure, AppUsage> apps = new LinkedHashMap<>();
    private CompletableFuture<Void> vacated = new CompletableFuture<>();

    /** The handover's, and one for each restart or lull. */
    private final List<QuietMoment> waits = new ArrayList<>(0);

    /** Those of the waits that have found a quiet moment for an app's move to another slot. */
    private final Map<AppTenure, QuietMoment> lulls = new LinkedHashMap<>();

    private final Set<AppRequest> held = new LinkedHashSet<>();
    private final Departure departure;
    private boolean leaving;
    private volatile int awake;
    private volatile boolean usesVolumes;

    SlotApps(Tenure tenure, BoxContext box) {
        this.tenure = tenure;
        this.box = box;
        timeouts = box.timeouts;
        scheduler = box.host.traffic();
        departure = new Departure(this, box);
    }

    Tenure tenure() {
        return tenure;
    }

    /** Any thread may ask. */
    int appsAwake() {
        return awake;
    }

    /** Any thread may ask. */
    boolean usesVolumes() {
        return usesVolumes;
    }

    /** @param mustWait what {@link #isHeld} said of it */
    void serve(AppRequest request, boolean mustWait) {
        AppUsage usage = enter(request);
        if (!mustWait) {
            usage.app.serve(request);
        } else {
            held.add(request);
            scheduler.after(RoutedRequest.HELD_AT_A_BOX, () -> {
                if (held.contains(request)) {
                    // An edge waits for a move however long it takes, and nothing bounds a last save.
                    boolean awaitsSave = departure.awaitsSave(usage.app);
                    request.turnAway(awaitsSave && request.mayGoBack() ? Refusal.BUCKET_AWAY : Refusal.MOVING);
                }
            });
            request.whenEnded(() -> held.remove(request));
        }
    }

    private AppUsage enter(AppRequest request) {
        AppUsage usage = usageOf(request.tenure());
        usage.add(request);
        request.enter(usage.app, box.replies);
        request.whenEnded(() -> {
            usage.remove(request);
            waits.forEach(wait -> wait.noteEnded(request));
            if (leaving && usage.requests.isEmpty()) {
                usage.app.stop();
                review();
            }
        });
        return usage;
    }

    boolean isAtRest() {
        return apps.values().stream()
                .allMatch(usage -> usage.app.volume.isAtRest(usage.app.phase() instanceof Phase.Working));
    }

    Stream<SavedApp> save(CarriedRequests carried) {
        return apps.values().stream().flatMap(usage -> upgradeOf(usage).saveIfAwake(carried).stream());
    }

    void restore(AppTenure app, SavedApp saved, Function<SavedApp.Request, AppRequest> standIns) {
        WatchedRun run = upgradeOf(usageOf(app)).restore(saved);
        for (SavedApp.Request carried : saved.requests()) {
            AppRequest request = standIns.apply(carried);
            enter(request);
            run.inherit(request, carried.since());
        }
    }

    /** Those that {@link #save} leaves out, since they belong to no run. */
    List<AppRequest> outlasting() {
        return requests(AppRequest::outlastsItsRun);
    }

    void restoreOutlasting(AppRequest standIn, LocalTick since) {
        enter(standIn);
        standIn.handToApp(since);
        standIn.noteRunIsGone();
    }

    Stream<SavedApp.Asleep> saveAsleep() {
        return apps.values().stream().flatMap(usage -> upgradeOf(usage).saveIfAsleep().stream());
    }

    void restore(AppTenure app, SavedApp.Life life) {
        upgradeOf(usageOf(app)).restore(life);
    }

    void restoreOwed(AppTenure app) {
        usageOf(app).app.wants.add(Want.RETURN);
    }

    /** The agent has handed over. What no app has seen goes back to its edge, and from there to the next agent. */
    void passOn() {
        Set<AppRequest> staying = new HashSet<>(outlasting());
        apps.values().forEach(usage -> staying.addAll(upgradeOf(usage).retire()));
        requests(request -> !staying.contains(request)).forEach(request -> request.turnAway(Refusal.MOVING));
    }

    private AppUpgrade upgradeOf(AppUsage usage) {
        return new AppUpgrade(usage.app, box);
    }

    /** A copy, since an app that is told to end may be forgotten from within that call. */
    private List<AppUsage> eachApp() {
        return List.copyOf(apps.values());
    }

    private AppUsage usageOf(AppTenure app) {
        return apps.computeIfAbsent(app, _ -> new AppUsage(new App(box, app, this::review), scheduler));
    }

    /** Tends each app, forgets those that have long been asleep, and reports on those that take room or are in trouble. */
    void survey(Consumer<AppLoad> takingRoom, Consumer<AppLoad> others) {
        departure.review();
        LocalTick now = scheduler.now();
        new LinkedHashMap<>(apps).forEach((app, usage) -> {
            usage.app.tend(!usage.requests.isEmpty());
            if (usage.mayBeForgotten(now) && !app.isSaving()) {
                forget(app, usage);
                app.forget();
            } else if (usage.app.takesRoom()) {
                takingRoom.accept(usage.load(app, timeouts.drain(), now));
            } else if (usage.app.trouble() != null) {
                others.accept(usage.load(app, timeouts.drain(), now));
            }
        });
    }

    boolean hasDarkOrphan() {
        return apps.values().stream()
                .map(usage -> usage.app)
                .anyMatch(app -> app.wants.has(Want.FAILOVER) && app.isWanted() && app.trouble() == null);
    }

    /** Those that another box should be ready for. One whose save is late serves again as soon as that lands. */
    Stream<AwakeApp> awake() {
        return apps.entrySet().stream()
                .flatMap(app -> app.getValue().app.phase() instanceof Phase.Awake phase
                                && (app.getValue().app.trouble() == null
                                        || app.getValue().app.volume.isStuck())
                        ? Stream.of(new AwakeApp(
                                app.getKey().app(),
                                phase.run().definition(),
                                app.getValue().app.versions.settled(),
                                app.getValue().load(app.getKey(), timeouts.drain(), scheduler.now()),
                                box.host.starter().fetchesDefaultImage()))
                        : Stream.empty());
    }

    /** A read of its state may be under way. No handover would stop the run that followed, and the next visitor would start another. */
    private void forget(AppTenure app, AppUsage usage) {
        usage.app.leave();
        usage.app.volume.release();
        apps.remove(app);
        if (departure.forgotten(app)) {
            turnAwayUnseen(usage, Refusal.MOVING);
        }
    }

    void forget(AppTenure app) {
        Optional.ofNullable(apps.get(app)).ifPresent(usage -> forget(app, usage));
    }

    private static void turnAwayUnseen(AppUsage usage, Refusal why) {
        usage.requests.stream().filter(AppRequest::mayGoBack).toList().forEach(request -> request.turnAway(why));
    }

    /** @param due null unless a time of its schedule has come */
    void wake(AppTenure tenureOfApp, Want reason, @Nullable StoreTime due, int perMinute) {
        if (!departure.defer(tenureOfApp, () -> wake(tenureOfApp, reason, due, perMinute))
                && !leaving
                && tenureOfApp.isOpen()) {
            App app = usageOf(tenureOfApp).app;
            app.footprint.expect(perMinute, scheduler.now());
            if (due != null) {
                app.job.comes(due);
            }
            app.want(reason);
        }
    }

    void redefine(AppTenure app, NextRun next, Runnable done) {
        AppUsage usage = apps.get(app);
        if (usage == null || usage.app.redefine(next)) {
            done.run();
        } else {
            endRun(app, done);
        }
    }

    void deploy(AppTenure app, Definition next, Consumer<Optional<DeployFailure>> failure) {
        if (!departure.defer(app, () -> deploy(app, next, failure)) && !leaving && app.isOpen()) {
            AppUsage usage = usageOf(app);
            usage.deploys.add(new Deployment(box, this, app, usage, next, failure));
            if (usage.deploys.size() == 1) {
                usage.deploys.element().begin();
            }
        }
    }

    boolean isLeaving() {
        return leaving;
    }

    Stream<App> all() {
        return apps.values().stream().map(usage -> usage.app);
    }

    boolean hasRequests() {
        return !requests(_ -> true).isEmpty();
    }

    boolean hasLastingRequest() {
        return inFlight(_ -> true).stream().anyMatch(one -> one.isLasting(scheduler.now(), timeouts.drain()));
    }

    void awaitQuiet(boolean urgent, boolean unreachable, Consumer<Boolean> quiet) {
        departure.awaitQuiet(new Departure.Ask(urgent, unreachable, quiet));
    }

    /** Stops those apps if they have nothing in flight, after cutting what the wait does not wait for. */
    void stopOnceDrained(QuietMoment wait, Set<AppTenure> stopping) {
        Predicate<AppRequest> theirs = request -> stopping.contains(request.tenure());
        // One that waits for the app's next run would start it again.
        turnAwayUnseen(theirs.and(request -> !held.contains(request)), Refusal.MOVING);
        if (cutOverdue(wait, theirs)) {
            all().filter(app -> stopping.contains(app.tenure)).toList().forEach(App::stop);
        }
    }

    Duration stopTimeoutOf(App app) {
        return app.phase() instanceof Phase.Awake phase
                ? phase.run().definition().stopTimeout().orElse(timeouts.stop())
                : Duration.ZERO;
    }

    void awaitLull(AppTenure app, boolean urgent, Consumer<Boolean> quiet) {
        AppUsage usage = apps.get(app);
        if (!urgent && usage != null && usage.app.asksToStayAwake()) {
            quiet.accept(false);
            return;
        }
        QuietMoment wait = newWait(requestsOf(app), urgent, timeouts.drain());
        wait.await(found -> {
            if (found) {
                lulls.put(app, wait);
            }
            scheduler.after(found ? LULL_LASTS : Duration.ZERO, () -> endWait(wait));
            quiet.accept(found);
        });
    }

    boolean isAwaitingQuiet() {
        return !waits.isEmpty();
    }

    void cancelQuiet() {
        departure.cancel();
    }

    void restart(AppTenure app, Runnable done) {
        AppUsage usage = apps.get(app);
        if (usage == null) {
            done.run();
        } else {
            usage.app.endWorkingTrial();
            usage.app.awaitNextImage(() -> {
                if (app.tenure().isOpen()) {
                    endRun(app, done);
                }
            });
        }
    }

    void endRun(AppTenure app, Runnable done) {
        AppUsage usage = apps.get(app);
        if (usage == null) {
            done.run();
        } else {
            atQuietMoment(app, () -> usage.app.stopThen(done));
        }
    }

    void suspend(AppTenure app, Runnable done) {
        AppUsage usage = apps.get(app);
        if (usage == null) {
            done.run();
            return;
        }
        usage.app.serveWaiting();
        reconsiderHeld();
        endRun(app, () -> {
            usage.app.standDownIfSuspended();
            done.run();
        });
    }

    void editVolume(AppTenure app, String volume, VolumeEdit edit, Runnable done) {
        AppUsage usage = apps.get(app);
        if (usage == null) {
            done.run();
        } else if (edit.replaces()) {
            endRun(app, () -> usage.app.volume.edit(volume, edit, done));
        } else {
            usage.app.volume.edit(volume, edit, done);
        }
    }

    boolean hasVolumeLoaded(AppId id) {
        return apps.values().stream()
                .anyMatch(usage -> usage.app.tenure.app().id().equals(id) && usage.app.volume.isLoaded());
    }

    /** @param stop is run once the app has no request in flight */
    void atQuietMoment(AppTenure app, Runnable stop) {
        QuietMoment wait = newWait(requestsOf(app), true, timeouts.drain());
        wait.await(_ -> cutOverdue(wait, requestsOf(app), () -> {
            stop.run();
            endWait(wait); // What was held now waits for the next run.
        }));
    }

    /**
     * Done once the app, which runs on, is done with these routes. The gate admits no more of them. The app's other requests are not
     * even held (rule 17).
     */
    void endRequests(AppTenure app, Predicate<Route> routes, Runnable done) {
        Predicate<AppRequest> ending = requestsOf(app).and(request -> routes.test(request.route()));
        drain(app, ending, deadlinesFor(ending), done, waitBegan -> {
            AppUsage usage = apps.get(app);
            return usage != null && usage.app.mayStillHandle(routes, waitBegan);
        });
    }

    void evict(AppTenure app, Runnable done) {
        Runnable stop = () -> {
            AppUsage usage = apps.get(app);
            if (usage == null) {
                done.run();
            } else {
                usage.app.stopThen(() -> {
                    forget(app, usage);
                    done.run();
                });
            }
        };
        // Requests that a lull has waited for do not get the drain timeout twice.
        Optional<QuietMoment> lull = Optional.ofNullable(lulls.get(app));
        drain(app, requestsOf(app), lull.orElseGet(() -> deadlinesFor(requestsOf(app))), stop, _ -> false);
        lull.ifPresent(this::endWait);
    }

    CompletableFuture<Void> retire() {
        QuietMoment handover = departure.close();
        leave();
        leaving = true;
        cutOverdue(handover != null ? handover : newWait(_ -> true, true, timeouts.drain()), _ -> true, () -> {});
        eachApp().stream().filter(usage -> usage.requests.isEmpty()).forEach(usage -> usage.app.stop());
        review();
        return vacated;
    }

    /** After {@link #retire}, whose result never completes if the handover is called off. */
    void callOffForALateSave(Runnable calledOff) {
        departure.watchLastSaves(scheduler.now(), calledOff);
    }

    /** Each app is forgotten once it sleeps, so the slot begins afresh, as it would after it had been vacated. */
    void openAgain() {
        leaving = false;
        vacated = new CompletableFuture<>();
        cancelQuiet();
        List.copyOf(waits).forEach(this::endWait);
    }

    CompletableFuture<Void> kill() {
        departure.close();
        leaving = false; // Or an app whose last request ends below would be asked to stop gently.
        leave();
        // The requests first, or a reply that ends with its connection would look whole.
        // They end as in the box's death, so that an edge may give a read to the next owner.
        requests(_ -> true).forEach(AppRequest::cutOff);
        leaving = true;
        eachApp().forEach(usage -> usage.app.kill());
        review();
        return vacated;
    }

    /** Requests that no app has seen go back to their edges, which hold them for this box or the next. */
    void setLapsed(boolean lapsed) {
        eachApp().forEach(usage -> usage.app.setLapsed(lapsed));
        if (lapsed) {
            turnAwayUnseen(_ -> true, Refusal.LEASE_LAPSED);
            inFlight(_ -> true).stream().filter(AppRequest::isReopenedByClient).forEach(AppRequest::failForLapse);
            inFlight(_ -> true).stream().filter(AppRequest::hasReachedApp).forEach(box.replies::add);
        }
    }

    /** The requests that these apps have been given, or that cannot go back. */
    List<AppRequest> inFlight(Predicate<AppRequest> concerns) {
        return requests(concerns).stream().filter(AppRequest::isInFlight).toList();
    }

    void reconsiderHeld() {
        for (AppRequest request : List.copyOf(held)) {
            AppUsage usage = apps.get(request.tenure());
            if (usage != null && !isHeld(request) && held.remove(request)) {
                if (!request.takePlace(false)) {
                    request.turnAway(Refusal.MOVING);
                } else {
                    usage.app.serve(request);
                }
            }
        }
    }

    boolean isHeld(AppRequest request) {
        return (departure.holds(request.tenure())
                        || (!waits.isEmpty() && waits.stream().anyMatch(wait -> wait.holds(request))))
                && !request.tenure().isSuspended();
    }

    QuietMoment newWait(Predicate<AppRequest> concerns, boolean urgent, Duration drain) {
        var wait = new QuietMoment(this, concerns, urgent, drain, scheduler);
        waits.add(wait);
        return wait;
    }

    void endWait(QuietMoment wait) {
        wait.cancel();
        waits.remove(wait);
        lulls.values().remove(wait);
        reconsiderHeld();
    }

    private void leave() {
        eachApp().forEach(usage -> usage.app.leave());
        waits.forEach(QuietMoment::cancel);
        turnAwayUnseen(_ -> true, Refusal.MOVING);
    }

    private void turnAwayUnseen(Predicate<AppRequest> concerns, Refusal why) {
        requests(concerns).stream().filter(AppRequest::mayGoBack).forEach(request -> request.turnAway(why));
    }

    private QuietMoment deadlinesFor(Predicate<AppRequest> ending) {
        return new QuietMoment(this, ending, true, timeouts.drain(), scheduler);
    }

    /** @param appWorksOn whether it does though nothing is in flight, given when the wait began */
    private void drain(
            AppTenure app,
            Predicate<AppRequest> ending,
            QuietMoment wait,
            Runnable done,
            Predicate<LocalTick> appWorksOn) {
        // Each time, for one that its run has given back meanwhile, and that waits for the next.
        turnAwayUnseen(ending, Refusal.STALE_CATALOG);
        if (cutOverdue(wait, ending) && !appWorksOn.test(wait.countsFrom())) {
            done.run();
        } else if (!box.retired) {
            LocalTick before = scheduler.now();
            boolean wasHeldUp = box.holdsUp(app);
            scheduler.after(CUT_TICK, () -> {
                if (wasHeldUp || box.holdsUp(app)) {
                    wait.extend(scheduler.now().since(before));
                }
                drain(app, ending, wait, done, appWorksOn);
            });
        }
    }

    private static Predicate<AppRequest> requestsOf(AppTenure app) {
        return request -> request.tenure().equals(app);
    }

    /** Cuts what the wait does not wait for, until nothing is in flight. */
    private void cutOverdue(QuietMoment wait, Predicate<AppRequest> concerns, Runnable then) {
        if (cutOverdue(wait, concerns)) {
            then.run();
        } else {
            scheduler.after(CUT_TICK, () -> cutOverdue(wait, concerns, then));
        }
    }

    /** Returns whether nothing is left in flight. */
    private boolean cutOverdue(QuietMoment wait, Predicate<AppRequest> concerns) {
        LocalTick now = scheduler.now();
        inFlight(concerns).stream().filter(request -> wait.mayCut(request, now)).forEach(request -> request.cut(now));
        return inFlight(concerns).isEmpty();
    }

    private List<AppRequest> requests(Predicate<AppRequest> concerns) {
        return apps.values().stream()
                .flatMap(usage -> usage.requests.stream())
                .filter(concerns)
                .toList();
    }

    private void review() {
        awake = (int)
                apps.values().stream().filter(usage -> usage.app.isAwake()).count();
        usesVolumes = apps.values().stream().anyMatch(usage -> usage.app.isAwake() && usage.app.volume.isLoaded());
        apps.values().forEach(usage -> box.stopDeadline.noteStopTimeout(stopTimeoutOf(usage.app)));
        if (leaving && awake == 0 && requests(_ -> true).isEmpty()) {
            eachApp().forEach(usage -> usage.app.volume.release());
            vacated.complete(null);
        }
        departure.review();
    }
}
