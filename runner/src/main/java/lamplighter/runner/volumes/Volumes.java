package lamplighter.runner.volumes;

import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lamplighter.keeper.Counters;
import lamplighter.keeper.FromKeeper;
import lamplighter.keeper.ToKeeper;
import lamplighter.node.ProtocolThread;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.runner.run.Enclosures;
import org.jspecify.annotations.Nullable;

/**
 * The guard's end of the keeper. It starts one once the agent expects volumes, and another after each that dies. No run outlives its mount.
 *
 * <p>It has a thread of its own, so that a save waits for no start of a run, and no freeze waits for a fork. Any thread may call. The guard
 * never touches a volume's files, since it would then wait for the keeper.
 */
public final class Volumes {
    private static final System.Logger LOG = System.getLogger(Volumes.class.getName());

    /** So that a keeper which cannot start does not take a core. An order starts one at once. */
    private static final Duration RESTART_GAP = Duration.ofSeconds(5);

    private final Scheduler thread = new ProtocolThread("volumes");
    private final Enclosures enclosures;
    private final List<String> arguments;
    private final Consumer<FromKeeper> agent;

    /** For each handle that has not ended, the mounts that the keeper has yet to have its last word on, in order. */
    private final Map<Integer, Deque<Mount>> mounts = new HashMap<>();

    /** For each handle, the mount that has not been told to end. Earlier ones may still await their answers. */
    private final Map<Integer, Mount> current = new HashMap<>();

    /** For each handle that has not ended, the file of its {@link Counters}. */
    private final Map<Integer, String> counters = new HashMap<>();

    private @Nullable String launcher;
    private @Nullable KeeperProcess keeper;
    private ToKeeper.@Nullable Moved moved;
    private LocalTick leaseEnd = LocalTick.LONG_AGO;
    private LocalTick startedAt = LocalTick.LONG_AGO;
    private boolean lapsed;
    private boolean isClosed;

    /** One run's mount. It hears {@link #mounted} or {@link #refused}, on the volumes' thread. */
    public interface Mount {
        void mounted(Counters counters);

        void refused(String why);

        /** The volume has ended, before that answer or while it was mounted. */
        void ended(String why);
    }

    /** @param arguments of {@code lamplighter keeper} */
    public Volumes(Enclosures enclosures, List<String> arguments, Consumer<FromKeeper> agent) {
        this.enclosures = enclosures;
        this.arguments = arguments;
        this.agent = agent;
    }

    /** @param program the agent's {@code lamplighter}. The guard's own may have been removed since an upgrade. */
    public void startKeeper(String program) {
        thread.execute(() -> {
            launcher = program;
            start();
        });
    }

    /** An order of the agent's. */
    public void obey(ToKeeper order) {
        thread.execute(() -> {
            if (order instanceof ToKeeper.Load load) {
                mounts.put(load.handle(), new ArrayDeque<>());
                counters.put(load.handle(), load.counters());
            }
            start();
            tell(order);
        });
    }

    public void leaseEnds(LocalTick until) {
        thread.execute(() -> {
            leaseEnd = until;
            tellLease();
        });
    }

    public void setLapsed(boolean isLapsed) {
        thread.execute(() -> {
            lapsed = isLapsed;
            tellLease();
        });
    }

    public void follow(BucketAddress to) {
        thread.execute(() -> {
            moved = new ToKeeper.Moved(to.bucket(), to.endpoint());
            tell(moved);
        });
    }

    public void mount(ToKeeper.Mount order, Mount mount) {
        thread.execute(() -> {
            Deque<Mount> its = mounts.get(order.handle());
            if (its == null) {
                mount.ended("it has been let go");
            } else if (current.putIfAbsent(order.handle(), mount) != null) {
                mount.refused("another run has it");
            } else {
                its.add(mount);
                tell(order);
            }
        });
    }

    /** Fails every call on the mount, so that a process which waits in one can die. */
    public void unmount(int handle, Mount mount) {
        thread.execute(() -> {
            if (current.remove(handle, mount)) {
                tell(new ToKeeper.Unmount(handle));
            }
        });
    }

    /** Frees the killed processes that wait for a read. Those that write their mapped pages back go on. */
    public void failReads(int handle, Mount mount) {
        thread.execute(() -> {
            if (mount.equals(current.get(handle))) {
                tell(new ToKeeper.Unmount(handle, true));
            }
        });
    }

    /** Kills the keeper, so that no save begins after the guard's seal, and no process of a run waits for it. */
    public void close(Runnable killed) {
        thread.execute(() -> {
            isClosed = true;
            if (keeper != null) {
                keeper.kill();
            }
            killed.run();
        });
    }

    private void start() {
        if (keeper != null || launcher == null || isClosed) {
            return;
        }
        startedAt = thread.now();
        try {
            var command = new ArrayList<>(enclosures.forKeeper());
            command.addAll(List.of(launcher, "keeper"));
            command.addAll(arguments);
            keeper = new KeeperProcess(command, thread, this::heard, this::lost);
            tellLease();
            if (moved != null) {
                tell(moved);
            }
        } catch (IOException | UncheckedIOException e) {
            lost("no keeper could be started: " + e.getMessage());
        }
    }

    private void tellLease() {
        tell(new ToKeeper.Lease((lapsed ? LocalTick.LONG_AGO : leaseEnd).nanos()));
    }

    private void tell(ToKeeper order) {
        if (keeper != null) {
            keeper.send(order);
        }
    }

    private void heard(FromKeeper news) {
        Deque<Mount> its = mounts.get(news.handle());
        if (its == null) {
            return;
        }
        switch (news) {
            case FromKeeper.Mounted _ -> its.element().mounted(countersOf(news.handle()));
            case FromKeeper.NotMounted no -> its.remove().refused(no.reason());
            // Unasked, that means that the run's last process has gone. How it ended is for its exit to say.
            case FromKeeper.Unmounted _ -> its.remove();
            case FromKeeper.Ended end -> {
                mounts.remove(end.handle());
                current.remove(end.handle());
                counters.remove(end.handle());
                its.forEach(mount -> mount.ended(end.reason()));
            }
            default -> {}
        }
        agent.accept(news);
    }

    private Counters countersOf(int handle) {
        try {
            return Counters.map(Path.of(requireNonNull(counters.get(handle))));
        } catch (IOException _) {
            return Counters.FAILED; // The volume has ended, and word of that is on its way.
        }
    }

    private void lost(String why) {
        keeper = null;
        if (!isClosed) {
            LOG.log(WARNING, why + "; the apps that had a volume open are ended");
        }
        for (int handle : List.copyOf(mounts.keySet())) {
            heard(new FromKeeper.Ended(handle, FromKeeper.Cause.FAILED, why, 0));
        }
        thread.after(startedAt.plus(RESTART_GAP).since(thread.now()), this::start);
    }
}
