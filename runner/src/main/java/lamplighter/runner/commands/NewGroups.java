package lamplighter.runner.commands;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import lamplighter.runner.linux.GroupFilter;
import lamplighter.runner.linux.Signal;
import lamplighter.runner.linux.Tether;
import lamplighter.runner.run.Enclosure;

/**
 * Puts each process group that a {@link GroupFilter} announces on a {@link Tether} before the group exists. So it dies with its guard,
 * even while the box's own cgroup is frozen and no program of the box can run.
 */
final class NewGroups {
    private static final System.Logger LOG = System.getLogger(NewGroups.class.getName());

    /** Each takes two descriptors. Further ones are left to the guard's looks, and to the kill of the cgroup. */
    private static final int MOST = 4096;

    private static final int FEW = 16;

    /** A process inherits its filter from the thread that starts it. */
    private final Executor starter = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("commands").factory());

    /** By the process that leads the group, or is about to. For the thread that hears of them. */
    private final Map<Integer, Tether> tethers = new HashMap<>();

    private int tiesUntilSweep = FEW;

    NewGroups() {
        CompletableFuture.supplyAsync(GroupFilter::install, starter)
                .join()
                .ifPresentOrElse(
                        filter -> Thread.ofPlatform()
                                .daemon()
                                .name("new-groups")
                                .start(() -> {
                                    while (true) {
                                        filter.passNext(this::tie);
                                    }
                                }),
                        () -> LOG.log(
                                WARNING,
                                "the kernel refused a seccomp listener, so a daemon that has just started can outlast a pause of this box"));
    }

    /** As {@link Enclosure#spawn}. */
    Process spawn(Enclosure enclosure, ProcessBuilder builder) throws IOException {
        try {
            return CompletableFuture.supplyAsync(
                            () -> {
                                try {
                                    return enclosure.spawn(builder);
                                } catch (IOException e) {
                                    throw new UncheckedIOException(e);
                                }
                            },
                            starter)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof UncheckedIOException failure ? failure.getCause() : new IOException(e);
        }
    }

    private void tie(int leader) {
        if (--tiesUntilSweep == 0) {
            sweep();
        }
        try {
            Tether tether = tethers.get(leader);
            if (tether == null && tethers.size() < MOST) {
                tether = new Tether();
                tethers.put(leader, tether);
            }
            if (tether != null) {
                tether.tie(leader); // Again, since the number may have passed to another process.
            }
        } catch (IOException _) {
            // No descriptor is free. The guard's next look tries again.
        }
    }

    /** To close a tether kills its group, so one stays for as long as that may yet begin. */
    private void sweep() {
        tethers.entrySet().removeIf(tied -> {
            boolean isOver = !Signal.NONE.sendTo(tied.getKey()) && !Signal.NONE.sendToGroup(tied.getKey());
            if (isOver) {
                tied.getValue().close();
            }
            return isOver;
        });
        tiesUntilSweep = FEW + tethers.size();
    }
}
