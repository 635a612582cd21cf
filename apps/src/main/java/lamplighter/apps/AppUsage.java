package lamplighter.apps;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.beat.AppLoad;

/** One app with its requests in flight, and the deploys that wait for it. */
final class AppUsage {
    final App app;
    final Set<AppRequest> requests = new LinkedHashSet<>();

    /** The first is under way. */
    final Deque<Deployment> deploys = new ArrayDeque<>(0);

    private final Scheduler clock;
    private LocalTick lastAsked;

    AppUsage(App app, Scheduler clock) {
        this.app = app;
        this.clock = clock;
        lastAsked = clock.now();
    }

    void add(AppRequest request) {
        requests.add(request);
        app.footprint.asked(clock.now());
    }

    void remove(AppRequest request) {
        if (request.comesAgain()) {
            app.footprint.gaveBack(clock.now());
        } else if (request.isWithApp()) {
            app.footprint.served(clock.now());
        } else {
            app.footprint.refused(clock.now());
        }
        requests.remove(request);
        lastAsked = clock.now();
    }

    boolean mayBeForgotten(LocalTick now) {
        return requests.isEmpty()
                && deploys.isEmpty()
                && !now.isBefore(lastAsked.plus(AppLoad.FORGOTTEN_AFTER))
                && !app.takesRoom()
                && !app.volume.isLoaded()
                && !app.isAlwaysOn();
    }

    /** @param drain a request this old counts as lasting */
    AppLoad load(AppTenure tenure, Duration drain, LocalTick now) {
        long lasting = requests.stream()
                .filter(request -> request.isLasting(now, drain))
                .count();
        String trouble = app.trouble();
        return new AppLoad(
                tenure.app().name(),
                tenure.app().id(),
                tenure.tenure().slot(),
                // Placement takes an app with no requests for one that would sleep to make room.
                (int) Math.max(Math.round(app.demand.perMinute()), app.isAlwaysOn() || app.asksToStayAwake() ? 1 : 0),
                requests.size(),
                (int) Math.max(lasting, app.asksToStayAwake() ? 1 : 0),
                app.takesRoom() ? app.demand.uses() : Resources.NONE,
                app.takesRoom() ? app.demand.startCpu().toMillis() : 0,
                app.takesRoom() && (app.isStarting() || !app.isAwake()),
                app.takesRoom() ? tenure.routed(app.versionOfRun()) : null,
                trouble,
                trouble == null ? null : app.failingFor().toMillis(),
                app.volume.mark());
    }
}
