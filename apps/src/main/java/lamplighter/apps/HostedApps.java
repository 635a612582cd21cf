package lamplighter.apps;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Apps;
import lamplighter.protocol.agent.slots.AwakeApp;
import lamplighter.protocol.agent.slots.DeployFailure;
import lamplighter.protocol.agent.slots.ImageLookup;
import lamplighter.protocol.agent.slots.NextRun;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.agent.slots.Want;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppImage;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.app.VolumeEdit;
import lamplighter.protocol.state.app.VolumeMark;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Cost;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.beat.VolumeUse;
import lamplighter.protocol.state.catalog.AppName;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.link.Refusal;

/**
 * The protocol's view of a box's apps. News of the lease goes straight to the guard; everything else crosses to the
 * traffic thread. A tenure that nobody has asked for costs nothing here.
 */
public final class HostedApps implements Apps {
    private static final Duration SURVEY_GAP = Duration.ofSeconds(1);
    private static final Duration SHORTEST_SURVEY_GAP = Duration.ofMillis(50);

    private final AppHost host;
    private final AppTimeouts timeouts;
    private final Scheduler traffic;
    private final AppGuard guard;
    private final BoxContext box;
    private final DarkOrphans darkOrphans;
    private final Set<Carrier> earlierAgents = new HashSet<>();
    private final RecentCount refused = new RecentCount(Duration.ofSeconds(1));

    /** By slot: the protocol opens a slot's next tenure only once the last is vacated. */
    private final Map<Integer, SlotApps> appsBySlot = new ConcurrentHashMap<>();

    private volatile int mostRequests;
    private volatile boolean halted;
    private volatile boolean unreachable;
    private volatile List<AppLoad> load = List.of();
    private volatile List<AppLoad> saving = List.of();
    private volatile List<AwakeApp> awake = List.of();
    private volatile Usage usage = Usage.NONE;
    private volatile LocalTick surveyedAt = LocalTick.LONG_AGO;
    private boolean surveying;
    private boolean lapsed;

    public HostedApps(AppHost host, AppTimeouts timeouts, AppGuard guard) {
        this.host = host;
        this.timeouts = timeouts;
        this.guard = guard;
        traffic = host.traffic();
        box = new BoxContext(host, timeouts);
        darkOrphans = new DarkOrphans(traffic);
        guard.whenFrozenChanges(this::tellAppsOfLease);
    }

    /** Takes a request that the gate has just admitted, on the traffic thread. */
    public void serve(AppRequest request) {
        // A handover that begins after this check reaches this thread only once the request has been counted.
        if (!request.tenure().isOpen() || halted) {
            request.turnAway(Refusal.MOVING);
            return;
        }
        // A frozen app would not read the request, and yet it could no longer go to the next owner.
        if (guard.isFrozen()) {
            request.turnAway(Refusal.LEASE_LAPSED);
            return;
        }
        SlotApps slot = slotApps(request.tenure().tenure());
        boolean mustWait = slot.isHeld(request);
        if (request.takePlace(mustWait)) {
            slot.serve(request, mustWait);
        } else {
            // In a move, the edge has room for more that wait.
            if (!slot.isAwaitingQuiet()) {
                refused.add(1, traffic.now());
            }
            request.turnAway(slot.isAwaitingQuiet() ? Refusal.MOVING : Refusal.OVERLOADED);
        }
    }

    /** They are the only runs that can be shut off. */
    public boolean areContainers() {
        return host.starter().canShutOff();
    }

    public int appsAwake() {
        return appsBySlot.values().stream().mapToInt(SlotApps::appsAwake).sum();
    }

    public StopDeadline stopDeadline() {
        return box.stopDeadline;
    }

    /** The agent is about to exit: nothing more is served, and the protocol is never told that it may carry on. */
    public void halt() {
        halted = true;
        traffic.execute(() -> confirm(killEverything(), () -> {}));
    }

    /** Whether they can be {@linkplain #save saved}. This and what follows, up to {@link #passOn}, are for the traffic thread. */
    public boolean areAtRest() {
        Preparer preparer = host.preparer();
        return (preparer == null || preparer.isIdle())
                && box.early.isEmpty()
                && earlierAgents.stream().allMatch(Carrier::hasObeyed)
                && appsBySlot.values().stream().allMatch(SlotApps::isAtRest);
    }

    /** For another agent on this machine, while the box is at rest. It changes nothing here. */
    public List<SavedApp> save(CarriedRequests carried) {
        return new TreeMap<>(appsBySlot)
                .values().stream().flatMap(slot -> slot.save(carried)).toList();
    }

    /** The requests whose runs have ended, and whose clients are still taking their replies. */
    public List<SavedApp.Request> saveOutlasting(CarriedRequests carried) {
        return new TreeMap<>(appsBySlot)
                .values().stream()
                        .flatMap(slot -> slot.outlasting().stream())
                        .map(carried::add)
                        .toList();
    }

    public List<SavedApp.Asleep> saveAsleep() {
        return new TreeMap<>(appsBySlot)
                .values().stream().flatMap(SlotApps::saveAsleep).toList();
    }

    public List<SavedApp.Size> sizes() {
        return box.sizes();
    }

    /** Before the apps. An agent that had to guess them again could start more than fits. */
    public void restore(List<SavedApp.Size> sizes) {
        sizes.forEach(box::restore);
    }

    /** @param carriers by their processes */
    public void restore(Gate gate, AppTenure app, SavedApp saved, LongFunction<Carrier> carriers) {
        slotApps(app.tenure()).restore(app, saved, request -> standIn(gate, app, request, carriers));
    }

    /** One of {@link #saveOutlasting}. */
    public void restore(Gate gate, AppTenure app, SavedApp.Request saved, LongFunction<Carrier> carriers) {
        slotApps(app.tenure()).restoreOutlasting(standIn(gate, app, saved, carriers), saved.since());
    }

    private AppRequest standIn(Gate gate, AppTenure app, SavedApp.Request saved, LongFunction<Carrier> carriers) {
        Carrier carrier = carriers.apply(saved.carrier());
        earlierAgents.add(carrier);
        return carrier.standIn(gate, app, saved);
    }

    /** One of {@link #saveAsleep}. */
    public void restore(AppTenure app, SavedApp.Life life) {
        slotApps(app.tenure()).restore(app, life);
    }

    /** An app that an agent of 0.6.1 {@linkplain SavedApp.Owed owed} a run. */
    public void restoreOwed(AppTenure app) {
        slotApps(app.tenure()).restoreOwed(app);
    }

    /** What was saved is another agent's now. No task may have run in between. */
    public void passOn() {
        halted = true;
        box.retired = true;
        Optional.ofNullable(host.preparer())
                .ifPresent(preparer -> preparer.reserve().passOn());
        appsBySlot.values().forEach(SlotApps::passOn);
    }

    private SlotApps slotApps(Tenure tenure) {
        SlotApps slotApps = appsBySlot.computeIfAbsent(tenure.slot(), _ -> new SlotApps(tenure, box));
        if (!slotApps.tenure().equals(tenure)) {
            throw new IllegalStateException("slot %d is open at generation %d, but generation %d has not stopped"
                    .formatted(
                            tenure.slot(),
                            tenure.generation(),
                            slotApps.tenure().generation()));
        }
        if (!surveying) {
            surveyLater();
        }
        return slotApps;
    }

    private void surveyLater() {
        surveying = true;
        traffic.after(
                Spans.min(
                        SURVEY_GAP,
                        Spans.max(SHORTEST_SURVEY_GAP, timeouts.idle().dividedBy(4))),
                this::survey);
    }

    private void survey() {
        if (box.retired) {
            return;
        }
        var all = new ArrayList<AppLoad>();
        var asleep = new ArrayList<AppLoad>();
        appsBySlot.values().forEach(slotApps -> slotApps.survey(all::add, asleep::add));
        Cost limits =
                Cost.of(host.starts().capacity(), mostRequests, host.starter().mostAwake());
        usage = Usage.of(all, limits, (int) Math.round(refused.at(traffic.now())))
                .with(box.volumes.survey.finish(traffic.now()));
        all.addAll(asleep);
        surveyedAt = traffic.now();
        load = AppLoad.worthListing(all);
        saving = all.stream().filter(app -> app.saved() != null).toList();
        darkOrphans.surveyed(appsBySlot.values().stream().anyMatch(SlotApps::hasDarkOrphan));
        if (host.preparer() != null) {
            awake = appsBySlot.values().stream()
                    .flatMap(SlotApps::awake)
                    .sorted(Comparator.comparingInt(app -> -app.load().perMinute()))
                    .toList();
        }
        surveying = false;
        if (!appsBySlot.isEmpty()) {
            surveyLater();
        }
    }

    /** Before the box starts. */
    public void hasPlacesFor(int requests) {
        mostRequests = requests;
    }

    @Override
    public int newestFormat() {
        return guard.newestFormat();
    }

    @Override
    public void setFormat(int format) {
        box.volumes.canTakeBack = format >= Format.V5;
        Optional.ofNullable(box.host.starter().keeper()).ifPresent(keeper -> keeper.setFormat(format));
    }

    @Override
    public void runOn(Profile profile) {
        box.profile = profile;
        traffic.execute(() -> {
            if (!surveying) {
                survey();
            }
        });
    }

    /** Any thread may ask. */
    @Override
    public List<AppLoad> load() {
        List<AppLoad> surveyed = load;
        // An heir compares ages of a few seconds, to tell a harmful app from a coincidence.
        int seconds = (int) Math.round(Spans.seconds(traffic.now().since(surveyedAt)));
        return surveyed.stream()
                .filter(app -> appsBySlot.containsKey(app.slot()))
                .map(app -> app.olderBy(seconds))
                .toList();
    }

    @Override
    public Usage usage() {
        return usage;
    }

    @Override
    public boolean prepares() {
        return host.preparer() != null || host.starter().takesTime();
    }

    @Override
    public void prepare(Notice notice, Consumer<Optional<String>> prepared) {
        // A command that changes where an app may run moves it first.
        if (AppName.isValid(notice.app().name())
                && (notice.planned() || box.objectionTo(notice.definition()) == null)) {
            host.events().noticed(notice.app().name());
            traffic.execute(() -> box.arrivals.add(notice, prepared));
        } else {
            prepared.accept(Optional.empty()); // It will not run here, and needs nothing.
        }
    }

    @Override
    public void callOff(Notice notice) {
        traffic.execute(() -> box.arrivals.callOff(notice));
    }

    @Override
    public Duration prepareLead() {
        Preparer preparer = host.preparer();
        return preparer == null ? Duration.ZERO : preparer.lead();
    }

    @Override
    public void keepImages(List<AppImage> mostWantedFirst) {
        Optional.ofNullable(host.preparer())
                .ifPresent(preparer -> traffic.execute(() -> preparer.reserve().keep(mostWantedFirst)));
        if (mostWantedFirst.stream().anyMatch(image -> Boolean.TRUE.equals(image.hasVolume()))) {
            traffic.execute(box.volumes::expect);
        }
    }

    @Override
    public Map<String, Boolean> keptImages() {
        Preparer preparer = host.preparer();
        return preparer == null ? Map.of() : preparer.reserve().fetched();
    }

    @Override
    public List<AwakeApp> awake() {
        return awake;
    }

    @Override
    public void endNotices(int slot, boolean claimed) {
        traffic.execute(() -> box.arrivals.end(slot, claimed));
    }

    @Override
    public void expect(AppRef app, int perMinute, Cost cost) {
        traffic.execute(() -> {
            box.footprintOf(app).expect(perMinute, cost.resources(), traffic.now());
            box.footprintOf(app).expectStart(Duration.ofMillis(cost.startMillis()));
        });
    }

    @Override
    public void volumeWasSaved(VolumeMark mark) {
        traffic.execute(() -> box.volumes.marks.hear(mark));
    }

    @Override
    public List<VolumeUse.Loss> lostWrites() {
        return box.volumes.lost.latest();
    }

    @Override
    public void inheritLostWrites(List<VolumeUse.Loss> losses) {
        box.volumes.lost.inherit(losses);
        // A beat that lacked them would make a command take them for new in the next.
        usage = usage.with(VolumeUse.NONE.losing(losses));
    }

    @Override
    public void anotherOwnerSaved(String incarnation, VolumeMark mark) {
        traffic.execute(() -> box.volumes.marks.hearOfAnotherOwner(incarnation, mark));
    }

    @Override
    public List<AppLoad> savingApps() {
        return saving;
    }

    @Override
    public void wake(AppTenure app, Want reason, int perMinute) {
        whileOpen(app.tenure(), slotApps -> slotApps.wake(app, reason, null, perMinute));
        if (reason == Want.FAILOVER) {
            darkOrphans.woken();
        }
    }

    @Override
    public boolean hasOrphansToStart() {
        return darkOrphans.mayBeLeft();
    }

    @Override
    public void wakeFor(AppTenure app, StoreTime due, int perMinute) {
        whileOpen(app.tenure(), slotApps -> slotApps.wake(app, Want.SCHEDULE, due, perMinute));
    }

    @Override
    public void redefine(AppTenure app, NextRun next, Runnable done) {
        whileOpen(app.tenure(), slotApps -> slotApps.redefine(app, next, done));
    }

    @Override
    public void deploy(AppTenure app, Definition next, Consumer<Optional<DeployFailure>> failure) {

        whileOpen(app.tenure(), slotApps -> slotApps.deploy(app, next, failure));
    }

    @Override
    public void fetchAhead(AppRef app, Definition last, Definition next, BooleanSupplier isWanted, Runnable done) {
        Preparer preparer = host.preparer();
        traffic.execute(preparer == null ? done : () -> preparer.fetchAhead(app, last, next, isWanted, done));
    }

    @Override
    public void lookUpImage(AppRef app, Definition definition, Consumer<ImageLookup> answer) {
        traffic.execute(() -> host.starter().lookUpImage(app, definition, answer));
    }

    @Override
    public boolean canShutOff() {
        return host.starter().canShutOff();
    }

    @Override
    public boolean haveSameSecrets(AppId app, Definition one, Definition other) {
        return host.starter().haveSameSecrets(app, one, other);
    }

    @Override
    public void awaitQuiet(Tenure tenure, boolean urgent, Consumer<Boolean> quiet) {
        whileOpen(tenure, slotApps -> slotApps.awaitQuiet(urgent, unreachable, quiet));
    }

    @Override
    public void awaitLull(AppTenure app, boolean urgent, Consumer<Boolean> quiet) {
        whileOpen(app.tenure(), slotApps -> slotApps.awaitLull(app, urgent, quiet));
    }

    @Override
    public void setUnreachable(boolean value) {
        unreachable = value;
    }

    @Override
    public boolean keepsVolumes() {
        return host.starter().keeper() != null;
    }

    @Override
    public void setRidingOut(boolean value) {
        if (box.ridingOut != value) {
            box.outageMarks.incrementAndGet();
        }
        box.ridingOut = value;
    }

    @Override
    public void claimed(int slot, long sequence) {
        traffic.execute(() -> box.volumes.claimed(slot, sequence));
    }

    @Override
    public void cancelQuiet(Tenure tenure) {
        whileOpen(tenure, SlotApps::cancelQuiet);
    }

    @Override
    public void restart(AppTenure app, Runnable done) {
        whileOpen(app.tenure(), slotApps -> slotApps.restart(app, done));
    }

    @Override
    public void endRun(AppTenure app, Runnable done) {
        whileOpen(app.tenure(), slotApps -> slotApps.endRun(app, done));
    }

    @Override
    public void suspend(AppTenure app, Runnable done) {
        whileOpen(app.tenure(), slotApps -> slotApps.suspend(app, done));
    }

    @Override
    public void closeUntakenVolume(AppId app, Runnable done) {
        traffic.execute(() -> {
            if (!halted) {
                box.volumes.closeIfOpened(app);
                done.run();
            }
        });
    }

    @Override
    public void editVolume(AppTenure app, String volume, VolumeEdit edit, Runnable done) {
        whileOpen(app.tenure(), slotApps -> slotApps.editVolume(app, volume, edit, done));
    }

    @Override
    public void recordVolumeSize(Tenure tenure, AppRef app, long bytes, Runnable done) {
        whileOpen(tenure, slotApps -> {
            if (!slotApps.hasVolumeLoaded(app.id())) {
                box.volumes.survey.used(app, OptionalLong.of(bytes), 0);
            }
            done.run();
        });
    }

    @Override
    public void endRequests(AppTenure app, Predicate<Route> routes, Runnable done) {
        whileOpen(app.tenure(), slotApps -> slotApps.endRequests(app, routes, done));
    }

    @Override
    public void evict(AppTenure app, Runnable done) {
        whileOpen(
                app.tenure(),
                slotApps -> slotApps.evict(app, () -> {
                    var _ = guard.cut(sender -> sender.app().equals(app.app().id()), false)
                            .thenRun(done);
                }));
    }

    private void whileOpen(Tenure tenure, Consumer<SlotApps> action) {
        traffic.execute(() -> {
            if (tenure.isOpen() && !halted) {
                action.accept(slotApps(tenure));
            }
        });
    }

    @Override
    public Duration closingLead() {
        return guard.closingLead();
    }

    @Override
    public void leaseLasts(Duration length) {
        guard.leaseLasts(length);
    }

    @Override
    public void leaseExtended(String incarnation, LocalTick until) {
        box.leaseEnd = until;
        box.volumes.incarnation = incarnation;
        guard.leaseExtended(incarnation, until);
    }

    @Override
    public void freeze() {
        setLapsed(true);
    }

    @Override
    public void endSessions() {
        guard.endSessions();
    }

    @Override
    public void thaw() {
        setLapsed(false);
    }

    private void setLapsed(boolean isLapsed) {
        guard.setLapsed(isLapsed);
        box.outageMarks.incrementAndGet();
        traffic.execute(() -> {
            lapsed = isLapsed;
            tellAppsOfLease();
        });
    }

    /** For the apps, a lapse begins when they are frozen. */
    private void tellAppsOfLease() {
        box.lapsed = lapsed || guard.isFrozen();
        List.copyOf(appsBySlot.values()).forEach(slotApps -> slotApps.setLapsed(box.lapsed));
    }

    @Override
    public void retire(Tenure tenure, Runnable done) {
        host.events().slotHandedOver();
        traffic.execute(() -> confirm(thenCut(vacate(tenure, SlotApps::retire), tenure, false), done));
    }

    @Override
    public void retire(Tenure tenure, Runnable done, Runnable calledOff) {
        retire(tenure, done);
        traffic.execute(() -> Optional.ofNullable(appsBySlot.get(tenure.slot()))
                .filter(slotApps -> slotApps.tenure().equals(tenure))
                .ifPresent(slotApps -> slotApps.callOffForALateSave(calledOff)));
    }

    @Override
    public boolean useVolumes() {
        return appsBySlot.values().stream().anyMatch(SlotApps::usesVolumes);
    }

    @Override
    public void kill(Tenure tenure, Runnable done) {
        host.events().slotLost();
        traffic.execute(() -> confirm(thenCut(vacate(tenure, SlotApps::kill), tenure, true), done));
    }

    @Override
    public void killAll(Runnable done) {
        traffic.execute(() -> confirm(killEverything(), () -> {
            guard.leaseGivenUp();
            // A recovery may follow, and the next incarnation must not state these marks under its floor.
            load = List.of();
            saving = List.of();
            // Nothing is left to thaw, and the next incarnation begins without a lapse.
            thaw();
            done.run();
        }));
    }

    @Override
    public boolean isBusy(int slot) {
        SlotApps slotApps = appsBySlot.get(slot);
        return slotApps != null && slotApps.appsAwake() > 0;
    }

    private CompletableFuture<Void> killEverything() {
        box.arrivals.callOffAll();
        box.volumes.closeExpected();
        return CompletableFuture.allOf(List.copyOf(appsBySlot.values()).stream()
                        .map(slotApps -> vacate(slotApps.tenure(), SlotApps::kill))
                        .toArray(CompletableFuture[]::new))
                .thenCompose(_ -> guard.cut(_ -> true, true));
    }

    /** An app that has long been asleep may be among those that still send. */
    private CompletableFuture<Void> thenCut(CompletableFuture<Void> vacated, Tenure tenure, boolean atOnce) {
        return vacated.thenCompose(_ -> guard.cut(sender -> sender.slot() == tenure.slot(), atOnce));
    }

    private CompletableFuture<Void> vacate(Tenure tenure, Function<SlotApps, CompletableFuture<Void>> how) {
        SlotApps slotApps = appsBySlot.get(tenure.slot());
        return slotApps == null || !slotApps.tenure().equals(tenure)
                ? CompletableFuture.completedFuture(null)
                : how.apply(slotApps).thenRun(() -> appsBySlot.remove(tenure.slot(), slotApps));
    }

    private void confirm(CompletableFuture<Void> vacated, Runnable done) {
        var _ = vacated.thenRun(() -> {
            if (!halted) {
                done.run();
            }
        });
    }
}
