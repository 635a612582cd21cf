package lamplighter.box;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import lamplighter.apps.AppGuard;
import lamplighter.apps.Carrier;
import lamplighter.apps.RequestNote;
import lamplighter.node.upgrade.Peer;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.runner.guard.GuardLink;
import lamplighter.runner.guard.ToAgent;

/** The acting agent's side of the box's earlier processes. It stands in front of the guard, so that they hear of the lease too. */
final class RetiredAgents implements AppGuard {
    private final GuardLink guard;
    private final Executor traffic;
    private final Map<Peer, Carrier> carriers = new ConcurrentHashMap<>();

    RetiredAgents(GuardLink guard, Executor traffic) {
        this.guard = guard;
        this.traffic = traffic;
        guard.whenGone(news -> tellAll(new Note.FromGuard(news)));
        guard.volumes().whenProgress(news -> tellAll(new Note.FromGuard(new ToAgent.OfKeeper(news))));
    }

    Carrier add(Peer retired) {
        var carrier = new Carrier(retired.pid(), order -> retired.tell(new Note.OfRequest(order)));
        carriers.put(retired, carrier);
        retired.listen(
                Note.class,
                note -> traffic.execute(() -> {
                    if (note instanceof Note.OfRequest(RequestNote news)) {
                        carrier.heard(news);
                    } else if (note instanceof Note.ForKeeper passed) {
                        guard.volumes().send(passed.order());
                    } else if (note instanceof Note.AskUnharmed(int run)) {
                        guard.ifUnharmed(run, () -> retired.tell(new Note.FromGuard(new ToAgent.Unharmed(run))));
                    }
                }));
        traffic.execute(() -> retired.tell(new Note.TookOver()));
        var _ = retired.finished().thenRunAsync(carrier::finished, traffic);
        return carrier;
    }

    private void tellAll(Note note) {
        carriers.keySet().forEach(retired -> retired.tell(note));
    }

    @Override
    public void leaseExtended(String incarnation, LocalTick until) {
        guard.leaseExtended(incarnation, until);
        tellAll(new Note.LeaseExtended(incarnation, until));
    }

    @Override
    public int newestFormat() {
        return guard.newestFormat();
    }

    @Override
    public void setLapsed(boolean lapsed) {
        guard.setLapsed(lapsed);
    }

    @Override
    public void endSessions() {
        guard.endSessions();
    }

    @Override
    public void leaseGivenUp() {
        guard.leaseGivenUp();
    }

    @Override
    public CompletableFuture<Void> cut(Predicate<Sender> chosen, boolean atOnce) {
        return guard.cut(chosen, atOnce);
    }

    @Override
    public boolean isFrozen() {
        return guard.isFrozen();
    }

    @Override
    public void whenFrozenChanges(Runnable listener) {
        guard.whenFrozenChanges(listener);
    }
}
