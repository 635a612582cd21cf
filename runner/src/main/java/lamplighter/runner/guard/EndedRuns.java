package lamplighter.runner.guard;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.runner.run.Connections;
import lamplighter.runner.run.DiskWork;
import lamplighter.runner.run.Run;

/**
 * The runs that are gone, and whose sockets are still sending. Each is cut before its successor may act (rule 24): before the
 * app's next run here, or when the agent asks, as it does before a release or a seal. Until then its data flows, so a sleep loses none.
 * A successor waits for that data until one stop timeout after the run's end. Data that can never leave is cut at once. All calls are on the runs' thread.
 */
final class EndedRuns {
    private static final Duration LOOK_GAP = Duration.ofSeconds(1);
    private static final Duration AWAITED_LOOK_GAP = Duration.ofMillis(20);

    private final Scheduler thread;
    private final Consumer<ToAgent> agent;
    private final Map<Integer, Sender> senders = new HashMap<>();

    private static final class Sender {
        final Run run;
        final Connections connections;
        final List<Runnable> successors = new ArrayList<>();
        LocalTick graceEnds;
        Timer nextLook = Timer.NONE;
        boolean isBeingCut;

        Sender(Run run, Connections connections, LocalTick graceEnds) {
            this.run = run;
            this.connections = connections;
            this.graceEnds = graceEnds;
        }
    }

    EndedRuns(Scheduler thread, Consumer<ToAgent> agent) {
        this.thread = thread;
        this.agent = agent;
    }

    /** Before the agent hears that the run is gone. */
    void add(Run run, Connections connections, Duration grace) {
        if (connections.areSending()) {
            var sender = new Sender(run, connections, thread.now().plus(grace));
            senders.put(run.id(), sender);
            agent.accept(new ToAgent.StillSending(run.id()));
            sender.nextLook = thread.after(AWAITED_LOOK_GAP, () -> look(sender));
        } else {
            connections.release();
        }
    }

    /** The app's last run, if it is still sending. No other can be, since each waits for the one before. */
    Optional<Integer> lastOf(String appId) {
        return senders.values().stream()
                .filter(sender -> sender.run.appId().equals(appId))
                .map(sender -> sender.run.id())
                .findAny();
    }

    /** @param atOnce true to allow its data no more time */
    void cut(int run, boolean atOnce, Runnable then) {
        Sender sender = senders.get(run);
        if (sender == null) {
            then.run();
            return;
        }
        sender.successors.add(then);
        sender.graceEnds = atOnce ? LocalTick.LONG_AGO : sender.graceEnds;
        look(sender);
    }

    private void look(Sender sender) {
        if (sender.isBeingCut) {
            return;
        }
        sender.nextLook.cancel();
        boolean isAwaited = !sender.successors.isEmpty();
        if (!sender.connections.areSending()) {
            sender.connections.release();
            isSilent(sender);
        } else if ((isAwaited && !thread.now().isBefore(sender.graceEnds)) || sender.connections.areStuck()) {
            cut(sender);
        } else {
            sender.nextLook = thread.after(isAwaited ? AWAITED_LOOK_GAP : LOOK_GAP, () -> look(sender));
        }
    }

    /** On another thread, so that a slow kernel delays only its successors. A guard that cannot cut must not go on. */
    private void cut(Sender sender) {
        sender.isBeingCut = true;
        DiskWork.Work<Sender> work = () -> {
            sender.connections.cut();
            return sender;
        };
        DiskWork.run(work, thread, this::isSilent, why -> {
            throw new IllegalStateException("the last run of app " + sender.run.app() + " could not be cut: " + why);
        });
    }

    private void isSilent(Sender sender) {
        senders.remove(sender.run.id());
        agent.accept(new ToAgent.Silent(sender.run.id()));
        sender.successors.forEach(Runnable::run);
    }
}
