package lamplighter.box.apps;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import lamplighter.box.guard.GuardLink;
import lamplighter.protocol.ownership.Apps;
import lamplighter.protocol.ownership.Tenure;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * The protocol's view of a box's apps. News of the lease goes straight to the guard; everything else crosses to the
 * traffic thread. A tenure that nobody has asked for costs nothing here.
 */
public final class HostedApps implements Apps {
    private final App.Factory factory;
    private final AppTimeouts patience;
    private final Scheduler traffic;
    private final @Nullable GuardLink guard;
    private final AppMetrics metrics;

    /** By slot: the protocol opens a slot's next tenure only once the last is vacated. */
    private final Map<Integer, SlotApps> appsBySlot = new ConcurrentHashMap<>();

    private volatile boolean halted;

    /** @param guard null if the apps run inside this process */
    public HostedApps(
            App.Factory factory,
            AppTimeouts patience,
            Scheduler traffic,
            @Nullable GuardLink guard,
            AppMetrics metrics) {
        this.factory = factory;
        this.patience = patience;
        this.traffic = traffic;
        this.guard = guard;
        this.metrics = metrics;
    }

    public int appsAwake() {
        return appsBySlot.values().stream().mapToInt(SlotApps::appsAwake).sum();
    }

    /** The agent is about to exit: nothing more is served, and the protocol is never told that it may carry on. */
    public void halt() {
        halted = true;
        traffic.execute(() -> confirm(killEverything(), () -> {}));
    }

    boolean isHalted() {
        return halted;
    }

    SlotApps slotApps(Tenure tenure) {
        SlotApps slotApps =
                appsBySlot.computeIfAbsent(tenure.slot(), _ -> new SlotApps(tenure, factory, patience, traffic));
        if (!slotApps.tenure().equals(tenure)) {
            throw new IllegalStateException("slot %d is open at generation %d, but generation %d has not stopped"
                    .formatted(
                            tenure.slot(),
                            tenure.generation(),
                            slotApps.tenure().generation()));
        }
        return slotApps;
    }

    @Override
    public void leaseExtended(String incarnation, LocalTick until) {
        if (guard != null) {
            guard.leaseExtended(incarnation, until);
        }
    }

    @Override
    public void freeze() {
        if (guard != null) {
            guard.setLapsed(true);
        }
        traffic.execute(() -> List.copyOf(appsBySlot.values()).forEach(SlotApps::closeStreams));
    }

    @Override
    public void thaw() {
        if (guard != null) {
            guard.setLapsed(false);
        }
    }

    @Override
    public void retire(Tenure tenure, Runnable done) {
        metrics.handedOver();
        traffic.execute(() -> confirm(vacate(tenure, SlotApps::retire), done));
    }

    @Override
    public void kill(Tenure tenure, Runnable done) {
        metrics.lost();
        traffic.execute(() -> confirm(vacate(tenure, SlotApps::kill), done));
    }

    @Override
    public void killAll(Runnable done) {
        traffic.execute(() -> confirm(killEverything(), () -> {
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
        return CompletableFuture.allOf(List.copyOf(appsBySlot.values()).stream()
                .map(slotApps -> vacate(slotApps.tenure(), SlotApps::kill))
                .toArray(CompletableFuture[]::new));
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
