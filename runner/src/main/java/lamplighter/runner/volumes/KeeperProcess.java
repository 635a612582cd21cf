package lamplighter.runner.volumes;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import lamplighter.keeper.FromKeeper;
import lamplighter.keeper.ToKeeper;
import lamplighter.node.MessagePipe;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.process.Piped;

/** One keeper, as its guard sees it. One that stops answering is killed, which frees every process that waits for it. */
final class KeeperProcess {
    private static final System.Logger LOG = System.getLogger(KeeperProcess.class.getName());
    private static final Duration PING_GAP = Duration.ofSeconds(1);

    /** Counted in pings, not in time, so that a pause of the whole machine is not held against it. */
    private static final int MOST_UNANSWERED = 8;

    /** A release's first start may have to make the start-up cache. */
    private static final int MOST_UNANSWERED_AT_FIRST = 120;

    /**
     * The kernel kills it with the guard, even if it is stopped. It works for apps, so it ranks below the agent, also where cgroups do
     * not share out the CPU: 15 is from the guard's nice value.
     */
    private static final List<String> PREFIX = List.of("setpriv", "--pdeathsig=KILL", "nice", "-n", "15");

    private final Scheduler thread;
    private final ProcessHandle process;
    private final MessagePipe<ToKeeper> pipe;
    private final AtomicInteger pingsLeft = new AtomicInteger(MOST_UNANSWERED_AT_FIRST);
    private String cause = "the keeper died";

    /**
     * @param thread the caller's, which must last as long as the guard. The callbacks come on it.
     * @param gone told why, once it has been killed. News may still follow.
     */
    KeeperProcess(List<String> command, Scheduler thread, Consumer<FromKeeper> news, Consumer<String> gone)
            throws IOException {
        this.thread = thread;
        var line = new ArrayList<>(PREFIX);
        line.addAll(command);
        Piped piped = Piped.start(line);
        process = piped.process();
        pipe = new MessagePipe<>(piped.input(), piped.output());
        pipe.open(FromKeeper.class, said -> {
            if (said instanceof FromKeeper.Alive) {
                pingsLeft.set(MOST_UNANSWERED);
            } else {
                thread.execute(() -> news.accept(said));
            }
        });
        var _ = pipe.broken()
                .thenRunAsync(
                        () -> {
                            kill();
                            pipe.close();
                            gone.accept(cause);
                        },
                        thread);
        ping();
    }

    void send(ToKeeper order) {
        pipe.send(order);
    }

    void kill() {
        process.destroyForcibly();
    }

    private void ping() {
        if (pipe.broken().isDone()) {
            return;
        }
        if (pingsLeft.getAndDecrement() == 0) {
            cause = "the keeper stopped answering";
            LOG.log(WARNING, cause + ", so the guard kills it");
            // A thread that waits for a disk may keep its pipe open long after.
            pipe.broken().complete(null);
            return;
        }
        send(new ToKeeper.Ping());
        thread.after(PING_GAP, this::ping);
    }
}
