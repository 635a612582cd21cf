package lamplighter.apps;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.kernel.time.Spans;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a slot's apps stop for a handover. No app stays dark for a neighbour's slow stop (rules 14, 17 and 28).
 *
 * <p>Apps with a stop timeout of their own stop first, while the others serve. If a last save is late once the slot has closed, the
 * slot opens again. Both kinds of stop are slow. An app that has stopped while a slow stop goes on serves again, and is stopped anew
 * afterwards. If its own stop was slow, it first waits as long as that took. So the slowest app stops only once, and each round is
 * shorter than the last.
 *
 * <p>Only the {@link StopDeadline} comes before this rule, since an app that is killed with no warning may lose data.
 */
final class Departure {
    private static final Duration TICK = Duration.ofMillis(10);
    private static final Duration LATE_SAVE_TICK = Duration.ofMillis(100);
    private static final Duration UNREACHABLE_DRAIN = Duration.ofMillis(250);
    private static final Duration SAVE_IS_LATE_AFTER = Duration.ofSeconds(5);

    /** @param unreachable whether the box is, so that nearly every request that it waited for would have lost its client */
    record Ask(boolean urgent, boolean unreachable, Consumer<Boolean> quiet) {}

    /** An app that is stopping or has stopped, in a slot that is open. Its requests are held. */
    private static final class Stopped {
        final App app;
        final Duration timeout;

        /** Null unless it was stopped with its slot. It then never runs again, and these wait for it to be forgotten. */
        @Nullable
        List<Runnable> deferred;

        Duration took = Duration.ZERO;
        LocalTick awakeAt;
        boolean isLate;

        Stopped(App app, Duration timeout, LocalTick now) {
            this.app = app;
            this.timeout = timeout;
            awakeAt = now;
        }
    }

    private final SlotApps slot;
    private final BoxContext box;
    private final Scheduler scheduler;
    private final Map<AppTenure, Stopped> stopped = new LinkedHashMap<>();

    /** For a last save, and for a slow neighbour. It doubles with each new try, so that nothing can prevent the move. */
    private Duration patience = SAVE_IS_LATE_AFTER;

    private @Nullable QuietMoment ofSlowApps;
    private @Nullable QuietMoment ofAll;
    private Timer tick = Timer.NONE;
    private Timer lateSaveTick = Timer.NONE;
    private boolean isAsked;

    Departure(SlotApps slot, BoxContext box) {
        this.slot = slot;
        this.box = box;
        scheduler = box.host.traffic();
    }

    void awaitQuiet(Ask ask) {
        cancel();
        isAsked = true;
        proceed(ask);
    }

    private void proceed(Ask ask) {
        stopped.values().forEach(this::watch);
        if (ofSlowApps != null) {
            slot.stopOnceDrained(ofSlowApps, stopped.keySet());
        }
        boolean mustClose = box.stopDeadline.isNearFor(Duration.ZERO);
        boolean waits = !mustClose && stopped.values().stream().anyMatch(one -> one.app.isAwake());
        if (waits && hasSlowStop()) {
            stopped.values().stream().filter(this::hasWaitedEnough).toList().forEach(this::release);
        }
        List<App> next = slot.all()
                .filter(app -> isLong(slot.stopTimeoutOf(app)) && !stopped.containsKey(app.tenure))
                .filter(app -> !waits || box.stopDeadline.isNearFor(slot.stopTimeoutOf(app)))
                .toList();
        if (waits && next.isEmpty()) {
            tick = scheduler.after(TICK, () -> proceed(ask));
        } else if (!ask.urgent() && slot.all().anyMatch(App::asksToStayAwake)) {
            decline(ask);
        } else if (next.isEmpty() || mustClose || ask.unreachable()) {
            Duration drain = box.timeouts.drain();
            ofAll = slot.newWait(
                    _ -> true, ask.urgent(), ask.unreachable() ? Spans.min(UNREACHABLE_DRAIN, drain) : drain);
            await(ofAll, ask, () -> ask.quiet().accept(true));
        } else if (!ask.urgent() && slot.hasLastingRequest()) {
            decline(ask);
        } else {
            stopFirst(next, ask);
        }
    }

    private void stopFirst(List<App> slow, Ask ask) {
        if (ofSlowApps != null) {
            slot.endWait(ofSlowApps);
            patience = patience.multipliedBy(2);
        }
        Set<AppTenure> serving = new HashSet<>();
        slow.forEach(app -> serving.add(app.tenure));
        ofSlowApps = slot.newWait(request -> serving.contains(request.tenure()), ask.urgent(), box.timeouts.drain());
        await(ofSlowApps, ask, () -> {
            slot.all().filter(slow::contains).forEach(app -> {
                app.leave();
                noteStopped(app);
            });
            serving.clear();
            proceed(ask);
        });
    }

    private void await(QuietMoment wait, Ask ask, Runnable then) {
        wait.await(found -> {
            if (found) {
                then.run();
            } else {
                decline(ask);
            }
        });
    }

    private void decline(Ask ask) {
        cancel();
        ask.quiet().accept(false);
    }

    private Stopped noteStopped(App app) {
        return stopped.computeIfAbsent(app.tenure, _ -> new Stopped(app, slot.stopTimeoutOf(app), scheduler.now()));
    }

    private void watch(Stopped one) {
        if (one.app.phase() instanceof Phase.Stopping stopping) {
            one.took = stopping.run().stuckFor();
            one.awakeAt = scheduler.now();
        }
        if (isHeldUpByItsVolume(one.app, SAVE_IS_LATE_AFTER)) {
            one.isLate = true;
        }
    }

    private boolean isLong(Duration stopTimeout) {
        return stopTimeout.compareTo(box.timeouts.stop()) > 0;
    }

    private boolean isSlow(Stopped one) {
        return one.isLate || isLong(one.timeout);
    }

    private boolean hasSlowStop() {
        return stopped.values().stream().anyMatch(one -> one.app.isAwake() && isSlow(one));
    }

    private boolean hasWaitedEnough(Stopped one) {
        Duration enough = isSlow(one) ? Spans.max(one.took, patience) : Duration.ZERO;
        return !one.app.isAwake()
                && !scheduler.now().isBefore(one.awakeAt.plus(enough))
                && !box.stopDeadline.isNearFor(one.timeout);
    }

    private void release(Stopped one) {
        if (one.deferred == null) {
            stopped.remove(one.app.tenure);
            one.app.stay();
            slot.reconsiderHeld();
        } else if (!one.app.isAwake()) {
            slot.forget(one.app.tenure);
        }
    }

    /** The slot stays, unless it is asked again. */
    void cancel() {
        tick.cancel();
        isAsked = false;
        if (ofSlowApps != null) {
            slot.endWait(ofSlowApps);
            ofSlowApps = null;
        }
        if (ofAll != null) {
            slot.endWait(ofAll);
            ofAll = null;
        }
        review();
    }

    /** About once a second, and when an app has woken or gone to sleep. A handover that was called off may soon be asked for again. */
    void review() {
        if (!isAsked && !slot.isLeaving()) {
            stopped.values().forEach(this::watch);
            stopped.values().stream()
                    .filter(one -> one.deferred == null || !hasSlowStop() || hasWaitedEnough(one))
                    .toList()
                    .forEach(this::release);
        }
    }

    /** The slot closes. Returns the wait that found its quiet moment, if it had one. */
    @Nullable
    QuietMoment close() {
        tick.cancel();
        lateSaveTick.cancel();
        return ofAll;
    }

    /** Opens the closed slot again if a last save is late. */
    void watchLastSaves(LocalTick since, Runnable calledOff) {
        LocalTick now = scheduler.now();
        if ((!slot.usesVolumes() && !slot.hasRequests()) || box.stopDeadline.isNearFor(Duration.ZERO)) {
            return;
        }
        boolean isLate = !now.isBefore(since.plus(patience))
                && box.leaseRuns()
                && !slot.hasRequests()
                && slot.all().anyMatch(app -> isHeldUpByItsVolume(app, patience));
        if (isLate) {
            patience = patience.multipliedBy(2);
            slot.all()
                    .map(this::noteStopped)
                    .filter(one -> one.deferred == null)
                    .forEach(one -> one.deferred = new ArrayList<>(0));
            slot.openAgain();
            calledOff.run();
        } else {
            LocalTick from = box.leaseRuns() ? since : now;
            lateSaveTick = scheduler.after(LATE_SAVE_TICK, () -> watchLastSaves(from, calledOff));
        }
    }

    private static boolean isHeldUpByItsVolume(App app, Duration span) {
        return app.phase() instanceof Phase.Stopping stopping
                && (app.volume.isStuck() || stopping.run().waitedForVolume().compareTo(span) >= 0);
    }

    /** Whether the app's visitors wait for its own last save, which nothing bounds. */
    boolean awaitsSave(App app) {
        Stopped one = stopped.get(app.tenure);
        return (one != null && one.isLate) || isHeldUpByItsVolume(app, SAVE_IS_LATE_AFTER);
    }

    boolean holds(AppTenure app) {
        return !stopped.isEmpty() && stopped.containsKey(app);
    }

    /** Returns false, and does nothing, unless the app never runs again. The action is run once the app has been forgotten. */
    boolean defer(AppTenure app, Runnable action) {
        Stopped one = stopped.get(app);
        return one != null && one.deferred != null && one.deferred.add(action);
    }

    /** Returns whether the app's requests were held. */
    boolean forgotten(AppTenure app) {
        Stopped one = stopped.remove(app);
        if (one != null && one.deferred != null) {
            one.deferred.forEach(scheduler::execute);
        }
        return one != null;
    }
}
