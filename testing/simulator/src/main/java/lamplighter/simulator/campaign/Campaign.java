package lamplighter.simulator.campaign;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.simulator.check.EditsHold;
import lamplighter.simulator.check.FilesKept;
import lamplighter.simulator.check.Milestone;
import lamplighter.simulator.fault.AppChange;
import lamplighter.simulator.fault.BoxFault;
import lamplighter.simulator.fault.CombinedFault;
import lamplighter.simulator.fault.Damage;
import lamplighter.simulator.fault.EdgeFault;
import lamplighter.simulator.fault.EditFault;
import lamplighter.simulator.fault.FaultSchedule;
import lamplighter.simulator.fault.JobFault;
import lamplighter.simulator.fault.KeeperFault;
import lamplighter.simulator.fault.OperatorAct;
import lamplighter.simulator.fault.Redefinition;
import lamplighter.simulator.fault.StoreFault;
import lamplighter.simulator.fleet.Command;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.kernel.Counters;
import lamplighter.simulator.kernel.World;
import lamplighter.simulator.store.RequestFault;
import lamplighter.simulator.store.StoreQuirk;
import lamplighter.simulator.volume.Outcome;
import lamplighter.simulator.volume.VolumeFault;

/** A range of seeds, run side by side, with the sum of what they reached. */
public final class Campaign {
    private static final List<Enum<?>> COUNTED_OF_A_VOLUME = Stream.<Enum<?>[]>of(
                    VolumeFault.values(), RequestFault.values(), Outcome.values())
            .flatMap(Stream::of)
            .toList();

    private static final List<Enum<?>> COUNTED_OF_FILES = Stream.<Enum<?>[]>of(
                    KeeperFault.values(), EditFault.values(), FilesKept.Outcome.values(), EditsHold.Outcome.values())
            .flatMap(Stream::of)
            .toList();
    private static final List<Enum<?>> COUNTED = Stream.<Enum<?>[]>of(
                    BoxFault.values(),
                    EdgeFault.values(),
                    StoreFault.values(),
                    OperatorAct.values(),
                    AppChange.values(),
                    Redefinition.values(),
                    JobFault.values(),
                    Damage.values(),
                    CombinedFault.values(),
                    FaultSchedule.Catch.values(),
                    RequestFault.values(),
                    StoreQuirk.values(),
                    Command.Exit.values(),
                    Traffic.Outcome.values(),
                    Refusal.values(),
                    AppTenure.Commit.values(),
                    Milestone.values(),
                    Event.values())
            .flatMap(Stream::of)
            .toList();

    private final Trial.Size size;
    private final Counters counters = new Counters();
    private final List<Trial.Verdict> failures = new ArrayList<>();
    private long seedsRun;
    private long fingerprint;

    public Campaign(Trial.Size size) {
        this.size = size;
    }

    /**
     * Runs the seeds from first to last, or until so many have failed.
     *
     * @param each hears every verdict, one at a time
     */
    public Campaign run(long first, long last, int threads, int mostFailures, Consumer<Trial.Verdict> each) {
        var next = new AtomicLong(first);
        var workers = new ArrayList<CompletableFuture<Void>>();
        try (var pool = Executors.newFixedThreadPool(threads)) {
            Runnable work = () -> {
                for (long seed = next.getAndIncrement(); seed <= last; seed = next.getAndIncrement()) {
                    if (record(Trial.run(seed, size, null), each) >= mostFailures) {
                        next.set(last + 1);
                    }
                }
            };
            for (int i = 0; i < threads; i++) {
                workers.add(CompletableFuture.runAsync(work, pool));
            }
            workers.forEach(CompletableFuture::join);
        }
        failures.sort(Comparator.comparingLong(Trial.Verdict::seed));
        return this;
    }

    public synchronized long seedsRun() {
        return seedsRun;
    }

    /** Of all its seeds, in whichever order they ran. */
    public synchronized long fingerprint() {
        return fingerprint;
    }

    public List<Trial.Verdict> failures() {
        return failures;
    }

    public Counters counters() {
        return counters;
    }

    /** Everything that is counted, faults first. */
    public List<Enum<?>> counted() {
        return switch (size) {
            case VOLUME -> COUNTED_OF_A_VOLUME;
            case FILES -> COUNTED_OF_FILES;
            case SMALL, NAT, REFERENCE -> COUNTED;
        };
    }

    public List<Enum<?>> neverReached() {
        return counted().stream().filter(kind -> counters.of(kind) == 0).toList();
    }

    /** What went wrong, and how to see it again. */
    public String explain(Trial.Verdict verdict) {
        return "seed %d failed at %s s: %s%n  replay: bin/simulate replay %d%s"
                .formatted(
                        verdict.seed(),
                        World.seconds(verdict.endedAt()),
                        verdict.complaint(),
                        verdict.seed(),
                        size == Trial.Size.SMALL ? "" : " --size " + size.name().toLowerCase(Locale.ROOT));
    }

    private synchronized int record(Trial.Verdict verdict, Consumer<Trial.Verdict> each) {
        seedsRun++;
        fingerprint += verdict.fingerprint();
        counters.addAll(verdict.counters());
        if (verdict.failure() != null) {
            failures.add(verdict);
        }
        each.accept(verdict);
        return failures.size();
    }
}
