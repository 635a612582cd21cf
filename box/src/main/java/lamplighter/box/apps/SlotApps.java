package lamplighter.box.apps;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_GATEWAY;
import static io.netty.handler.codec.http.HttpResponseStatus.GATEWAY_TIMEOUT;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.box.apps.AdmittedRequest.Length;
import lamplighter.protocol.ownership.Tenure;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Scheduler;
import lamplighter.protocol.time.Scheduler.Timer;

/**
 * The apps of one tenure, and the requests that they have in flight. An app without requests goes to sleep: after the
 * idle timeout, or at once in a handover. The tenancy is vacated only when every app is confirmed asleep (rule 9).
 */
final class SlotApps {
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);

    /** How long a reply of unstated length may keep the slot's other apps waiting in a handover. */
    private static final Duration NEIGHBOURS_PATIENCE = Duration.ofSeconds(2);

    private final Tenure tenure;
    private final App.Factory factory;
    private final AppTimeouts patience;
    private final Scheduler scheduler;
    private final Map<String, Tenant> tenants = new HashMap<>();
    private final CompletableFuture<Void> vacated = new CompletableFuture<>();
    private boolean leaving;
    private volatile int awake;

    SlotApps(Tenure tenure, App.Factory factory, AppTimeouts patience, Scheduler scheduler) {
        this.tenure = tenure;
        this.factory = factory;
        this.patience = patience;
        this.scheduler = scheduler;
    }

    Tenure tenure() {
        return tenure;
    }

    /** Any thread may ask. */
    int appsAwake() {
        return awake;
    }

    int requestsFor(String app) {
        Tenant tenant = tenants.get(app);
        return tenant == null ? 0 : tenant.visits.size();
    }

    void serve(String app, AdmittedRequest visit) {
        tenants.computeIfAbsent(app, name -> new Tenant(factory.create(tenure, name, this::review)))
                .serve(visit);
    }

    CompletableFuture<Void> retire() {
        leaving = true;
        for (Tenant tenant : tenants.values()) {
            tenant.app.turnAwayWaiting();
            tenant.rest();
        }
        hurry(scheduler.now());
        review();
        return vacated;
    }

    CompletableFuture<Void> kill() {
        leaving = true;
        for (Tenant tenant : tenants.values()) {
            tenant.app.kill();
            tenant.app.turnAwayWaiting();
        }
        visits().forEach(visit -> visit.fail(BAD_GATEWAY, "the box no longer owns the app"));
        review();
        return vacated;
    }

    void closeStreams() {
        visits().stream().filter(visit -> visit.length() == Length.ENDLESS).forEach(AdmittedRequest::failForLapse);
    }

    /** New requests for the whole slot wait for the last one here, so each kind of reply gets only so long. */
    private void hurry(LocalTick began) {
        Duration waited = scheduler.now().since(began);
        for (AdmittedRequest visit : visits()) {
            boolean overdue = waited.compareTo(patience.drain()) >= 0
                    || switch (visit.length()) {
                        case BOUNDED -> false;
                        case UNSTATED -> tenants.size() > 1 && waited.compareTo(NEIGHBOURS_PATIENCE) >= 0;
                        case ENDLESS -> true;
                    };
            if (overdue) {
                visit.fail(GATEWAY_TIMEOUT, "it did not finish before the app had to move");
            }
        }
        if (!visits().isEmpty()) {
            scheduler.after(LOOK_EVERY, () -> hurry(began));
        }
    }

    private List<AdmittedRequest> visits() {
        return tenants.values().stream()
                .flatMap(tenant -> tenant.visits.stream())
                .toList();
    }

    private void review() {
        awake = (int)
                tenants.values().stream().filter(tenant -> tenant.app.isAwake()).count();
        if (leaving && awake == 0 && visits().isEmpty()) {
            vacated.complete(null);
        }
    }

    private final class Tenant {
        private final App app;
        private final Set<AdmittedRequest> visits = new HashSet<>();
        private LocalTick lastUsed = LocalTick.LONG_AGO;
        private Timer idleCheck = Timer.NONE;
        private boolean checking;

        Tenant(App app) {
            this.app = app;
        }

        void serve(AdmittedRequest visit) {
            visits.add(visit);
            visit.whenEnded(() -> {
                visits.remove(visit);
                lastUsed = scheduler.now();
                rest();
            });
            app.serve(visit);
        }

        /** One timer covers a whole burst of requests: when it fires early, it is set again. */
        void rest() {
            if (!visits.isEmpty() || (checking && !leaving)) {
                return;
            }
            idleCheck.cancel();
            Duration left = lastUsed.plus(patience.idle()).since(scheduler.now());
            if (leaving || !left.isPositive()) {
                app.stop();
                review();
            } else {
                checking = true;
                idleCheck = scheduler.after(left, () -> {
                    checking = false;
                    rest();
                });
            }
        }
    }
}
