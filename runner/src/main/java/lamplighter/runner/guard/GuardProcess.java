package lamplighter.runner.guard;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import lamplighter.node.MessagePipe;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.cgroups.BoxCgroup;
import lamplighter.runner.linux.ProcessStat;
import lamplighter.runner.linux.SendDeadline;
import lamplighter.runner.linux.Signal;
import lamplighter.runner.process.Piped;
import lamplighter.runner.run.Members;
import org.jspecify.annotations.Nullable;

/** One guard, as its agent sees it: the process, the pipe to it, and the cgroup of its runs. */
final class GuardProcess {
    private static final Duration DEATH_POLL = Duration.ofMillis(2);

    /** The newest format of the bucket whose apps a guard of this release can run. */
    private static final int FORMAT = Format.NEWEST;

    /** Of a guard that was saved with none: one of 0.6.1 or before, whose containers share an uplink. */
    private static final int UNSTATED_FORMAT = 3;

    private final Scheduler scheduler;
    private final @Nullable BoxCgroup cgroup;
    private final ProcessHandle process;
    private final int input;
    private final int output;
    private final MessagePipe<ToGuard> pipe;
    private final int format;

    private volatile @Nullable LocalTick killAt;
    private volatile @Nullable Integer sendFilter;
    private volatile boolean frozen;
    private volatile boolean isUp;
    private volatile boolean hasThawed;

    /** As an agent passes it to its successor. */
    record Saved(
            long pid,
            int input,
            int output,
            @Nullable BoxCgroup cgroup,
            @Nullable LocalTick killAt,
            boolean frozen,
            @Nullable Integer format,
            @Nullable Integer sendFilter) {}

    /** Starts the guard. It does nothing until {@link #open}. */
    GuardProcess(List<String> command, @Nullable RunnerSettings runner, Scheduler scheduler) throws IOException {
        this.scheduler = scheduler;
        cgroup = runner == null || runner.cgroup() == null ? null : BoxCgroup.make(runner.cgroup(), runner.box());
        Piped piped = Piped.start(command);
        process = piped.process();
        format = FORMAT;
        input = piped.input();
        output = piped.output();
        pipe = new MessagePipe<>(input, output);
        pipe.send(new ToGuard.Setup(runner, cgroup == null ? null : cgroup.cgroup()));
    }

    GuardProcess(Saved saved, IntUnaryOperator descriptors, Scheduler scheduler) {
        this.scheduler = scheduler;
        cgroup = saved.cgroup() == null
                ? null
                : new BoxCgroup(
                        saved.cgroup().cgroup(),
                        descriptors.applyAsInt(saved.cgroup().lock()));
        process = ProcessHandle.of(saved.pid()).orElseThrow(() -> new IllegalStateException("the guard has died"));
        input = descriptors.applyAsInt(saved.input());
        output = descriptors.applyAsInt(saved.output());
        pipe = new MessagePipe<>(input, output);
        format = requireNonNullElse(saved.format(), UNSTATED_FORMAT);
        killAt = saved.killAt();
        sendFilter = saved.sendFilter();
        frozen = saved.frozen();
        hasThawed = true;
        isUp = true;
    }

    Saved save(IntConsumer descriptors) {
        descriptors.accept(input);
        descriptors.accept(output);
        if (cgroup != null) {
            descriptors.accept(cgroup.lock());
        }
        return new Saved(process.pid(), input, output, cgroup, killAt, frozen, format, sendFilter);
    }

    /** An older guard would ignore a run's reach. */
    boolean knowsReach() {
        return format > UNSTATED_FORMAT;
    }

    boolean isBusy() {
        return ProcessStat.isBusy(process.pid());
    }

    int format() {
        return format;
    }

    /** @param received is called on the pipe's thread */
    void open(Consumer<ToAgent> received) {
        pipe.open(ToAgent.class, message -> {
            note(message);
            received.accept(message);
        });
    }

    MessagePipe<ToGuard> pipe() {
        return pipe;
    }

    private void note(ToAgent message) {
        if (message instanceof ToAgent.Thawed(long killAtNanos, Integer filter)) {
            sendFilter = filter;
            killAt = new LocalTick(killAtNanos);
            hasThawed = true;
            frozen = false;
        } else if (message instanceof ToAgent.Frozen) {
            killAt = null;
            frozen = true;
        } else {
            isUp = true;
        }
    }

    /** Until then none of its runs has executed, and it may be busy loading its code. */
    boolean hasThawed() {
        return hasThawed;
    }

    void send(ToGuard message) {
        pipe.send(message);
    }

    CompletableFuture<Void> broken() {
        return pipe.broken();
    }

    boolean isUp() {
        return isUp;
    }

    /** Whether it has frozen the apps, and not thawed them since. */
    boolean hasFrozen() {
        return frozen;
    }

    /** Whether the time has come that it last set its kernel timer for. */
    boolean isOverdue() {
        return overdueBy().isPresent();
    }

    Optional<Duration> overdueBy() {
        return Optional.ofNullable(killAt).map(scheduler.now()::since).filter(late -> !late.isNegative());
    }

    void awaitExit(Duration patience) throws InterruptedException {
        LocalTick deadline = scheduler.now().plus(patience);
        while (isAlive() && scheduler.now().isBefore(deadline)) {
            Thread.sleep(DEATH_POLL);
        }
    }

    /** Kills it and its runs, and calls back once they are gone. It polls, since there may be no room for a thread that waits. */
    void kill(Collection<Members> runs, Runnable done) {
        process.destroyForcibly();
        // Until it is dead, it could still start a run. A stalled disk can put that off, so the runs do not wait for
        // it.
        boolean wasAlive = isAlive();
        if (!killRuns(runs) || wasAlive) {
            scheduler.after(DEATH_POLL, () -> kill(runs, done));
            return;
        }
        // Their sockets could send for the rest of the lease, and the agent's seal will not wait for that.
        Optional.ofNullable(sendFilter).ifPresent(SendDeadline::shut);
        if (cgroup != null) {
            cgroup.close();
        }
        pipe.close();
        done.run();
    }

    /** The JDK calls a zombie alive. An inherited guard stays one for as long as its parent, an earlier agent, is paused. */
    private boolean isAlive() {
        return process.isAlive() && !ProcessStat.isZombie((int) process.pid());
    }

    /** True if none is left. Process groups have been killed by the guard's death. */
    private boolean killRuns(Collection<Members> runs) {
        if (cgroup == null) {
            return runs.stream()
                    .noneMatch(run -> run instanceof Members.OfProcessGroups(List<Long> ids)
                            && ids.stream().anyMatch(Signal.NONE::sendToGroup));
        }
        cgroup.cgroup().kill();
        return cgroup.cgroup().isEmpty();
    }
}
