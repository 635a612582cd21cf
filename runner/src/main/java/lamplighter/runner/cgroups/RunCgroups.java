package lamplighter.runner.cgroups;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.linux.SendDeadline;
import lamplighter.runner.run.Enclosure;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.tools.Tool;
import org.jspecify.annotations.Nullable;

/**
 * Gives each run a cgroup, beneath one for the incarnation (rule 18). One write to that freezes them all, and no signal
 * thaws one. The cgroup of an incarnation that is over is never thawed again.
 */
public final class RunCgroups implements Enclosures {
    private static final System.Logger LOG = System.getLogger(RunCgroups.class.getName());

    private static final String ENTER = """
            while [ "$1" != -- ]; do echo 0 >"$1" || exit 126; shift; done
            shift
            """;

    /** An empty cgroup that exists while an incarnation's lease may resume. Held sockets bear its id, so any guard can tell. */
    private final Cgroup token;

    private final Cgroup box;
    private final int nice;
    private final CpuShares shares;
    private final @Nullable Strays strays;

    /** Those that have ended and could not be removed yet, oldest first. */
    private final Queue<Cgroup> ended = new ArrayDeque<>();

    /** The names of those that {@linkplain Enclosure#mayWaitForKeeper may wait for the keeper}. */
    private final Set<String> withVolumes = ConcurrentHashMap.newKeySet();

    private volatile @Nullable Cgroup incarnation;
    private Optional<SendDeadline> sending = Optional.empty();

    /**
     * On a thread that lives as long as the guard, as the scheduler's must.
     *
     * @param mayStray whether to look for {@link Strays}
     */
    public RunCgroups(Cgroup box, int nice, boolean mayStray, Scheduler scheduler) {
        this.box = box;
        this.nice = nice;
        shares = new CpuShares(box, nice);
        token = new Cgroup(box.unified() + "/may-resume", Map.of());
        strays = mayStray ? new Strays(box, scheduler) : null;
        DeadMansSwitch.arm(box, scheduler);
    }

    @Override
    public Enclosure open(String label) throws IOException {
        Cgroup parent = incarnation;
        if (parent == null) {
            throw new IOException("the box has no incarnation yet");
        }
        Cgroup cgroup = parent.child(BoxCgroup.uniqueName(label));
        try {
            return new RunCgroup(cgroup.create(), nice, strays, () -> withVolumes.add(cgroup.name()), () -> {
                withVolumes.remove(cgroup.name());
                remove(cgroup);
            });
        } catch (IOException e) {
            cgroup.remove();
            throw new IOException("cannot make a cgroup: " + e, e);
        }
    }

    /** It makes the cgroup at the first call. */
    @Override
    public Tool toolFor(Urgency urgency) {
        List<String> entrances = entrancesOf(shares.toolsFor(urgency), CpuShares.ofTools(urgency));
        // A tool would inherit the guard's rank, for the CPU and when memory is short.
        return new Tool(
                entering(entrances.subList(0, entrances.size() - 1), "echo 1000 >/proc/self/oom_score_adj"),
                entrances.getLast());
    }

    @Override
    public List<String> forKeeper() {
        return entering(entrancesOf(box.child("keeper"), Cgroup.USUAL_WEIGHT), "");
    }

    private static List<String> entering(List<String> entrances, String then) {
        var line = new ArrayList<>(List.of("/bin/sh", "-c", ENTER + then + "\nexec \"$@\"", "sh"));
        line.addAll(entrances);
        line.add("--");
        return List.copyOf(line);
    }

    /** The one for the CPU comes last. */
    private synchronized List<String> entrancesOf(Cgroup tools, int weight) {
        try {
            if (Files.notExists(Path.of(tools.unified()))) {
                tools.create().setCpuWeight(weight);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var entrances = new ArrayList<>(tools.legacyEntrances());
        if (!tools.legacy().containsKey("cpu")) {
            entrances.add(tools.unified() + "/cgroup.procs");
        }
        return entrances;
    }

    @Override
    public Runnable reserveCpu(double orphansWeight) {
        return shares.reserve(orphansWeight);
    }

    @Override
    public void beginIncarnation(String id) {
        sending.ifPresent(SendDeadline::close);
        abandonHeldData();
        Cgroup last = incarnation;
        if (last != null) {
            last.kill();
            remove(last);
        }
        try {
            Cgroup next = box.child(id).create();
            next.delegate();
            next.setFrozen(true);
            sending = SendDeadline.attach(
                    Path.of(next.unified()), box.parent().mark(), token.create().id());
            if (sending.isEmpty()) {
                LOG.log(
                        WARNING,
                        "the kernel refused a BPF filter, which takes root, so apps' packets can outlast the lease");
            }
            incarnation = next;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void setFrozen(boolean frozen) {
        Cgroup current = incarnation;
        if (current != null) {
            current.setFrozen(frozen);
        }
        if (frozen && strays != null) {
            strays.gatherSoon();
        }
    }

    @Override
    public void sendUntil(@Nullable LocalTick end) {
        sending.ifPresent(deadline -> deadline.set(end));
    }

    @Override
    public @Nullable Integer sendFilter() {
        return sending.map(SendDeadline::id).orElse(null);
    }

    @Override
    public void sendFreely() {
        sending.ifPresent(SendDeadline::lift);
    }

    @Override
    public void abandonHeldData() {
        token.remove();
    }

    @Override
    public boolean areFrozen() {
        Cgroup current = incarnation;
        return current == null
                || current.isFrozen()
                || (!withVolumes.isEmpty() && unfrozen(current).findAny().isEmpty());
    }

    @Override
    public void killUnfrozen() {
        Cgroup current = incarnation;
        if (current != null) {
            unfrozen(current).forEach(Cgroup::kill);
        }
    }

    private Stream<Cgroup> unfrozen(Cgroup parent) {
        return parent.childNames().stream()
                .filter(name -> sending.isEmpty() || !withVolumes.contains(name))
                .map(parent::child)
                .filter(run -> !run.isFrozen());
    }

    private synchronized void remove(Cgroup cgroup) {
        if (!cgroup.remove()) {
            ended.add(cgroup);
        }
        // Two tries for each that may be added, so that the queue drains.
        for (int tries = 0; tries < 2 && !ended.isEmpty(); tries++) {
            Cgroup oldest = ended.remove();
            oldest.kill();
            if (!oldest.remove()) {
                ended.add(oldest);
            }
        }
    }

    @Override
    public void close() {
        box.kill();
        box.remove();
    }
}
