package lamplighter.simulator.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.SimulatedFleet;
import lamplighter.simulator.fleet.Traffic;
import lamplighter.simulator.kernel.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * Measures what boxes truly bear and what visitors meet. A hostname is dark while a request waits for over a second, and from a
 * request that fails until one is served.
 */
public final class LoadMeter implements Observer, Traffic.Listener {
    /**
     * One period.
     *
     * @param cpu the busiest box over the mean, by the CPU that requests had
     * @param memory the same by memory, at the period's end
     * @param restarts the runs that were ended while they had visitors, but for those that gave way for memory
     * @param slow the requests that were served after over a second
     */
    public record Reading(
            double cpu,
            double memory,
            long awake,
            long starts,
            long restarts,
            long gaveWay,
            long killed,
            long requests,
            long slow,
            long failed,
            double darkSeconds) {}

    private final SimulatedFleet fleet;
    private final Map<BoxMachine, Double> cpuBefore = new HashMap<>();
    private final Map<String, Long> countedUntil = new HashMap<>();
    private final Map<String, Long> failingSince = new HashMap<>();
    private long starts;
    private long restarts;
    private long gaveWay;
    private long killed;
    private long requests;
    private long slow;
    private long failed;
    private long darkNanos;

    LoadMeter(SimulatedFleet fleet) {
        this.fleet = fleet;
        fleet.watch(this);
    }

    /** Ends the period that began with the last call. */
    public Reading read() {
        List<BoxMachine> live =
                fleet.boxes().stream().filter(box -> box.process().isAlive()).toList();
        failingSince.forEach(this::countDark);
        var reading = new Reading(
                busiestOverMean(
                        live,
                        box -> (box.hardware().servingSeconds() - cpuBefore.getOrDefault(box, 0.0))
                                / box.hardware().cores()),
                busiestOverMean(
                        live,
                        box -> (double) box.hardware().usedBytes()
                                / box.hardware().memoryBytes()),
                live.stream()
                        .mapToLong(box -> box.agent().apps().awake().size())
                        .sum(),
                starts,
                restarts,
                gaveWay,
                killed,
                requests,
                slow,
                failed,
                (double) darkNanos / Timeline.SECOND);
        live.forEach(box -> cpuBefore.put(box, box.hardware().servingSeconds()));
        starts = restarts = gaveWay = killed = requests = slow = failed = darkNanos = 0;
        return reading;
    }

    @Override
    public void woke(Agent agent, RunTenure app, byte @Nullable [] state) {
        starts++;
    }

    @Override
    public void stoppedInUse(Agent agent, Tenure tenure, AppRef app) {
        restarts++;
    }

    @Override
    public void gaveWay(Agent agent, AppRef app) {
        gaveWay++;
    }

    @Override
    public void killedForMemory(Agent agent, AppRef app) {
        killed++;
    }

    @Override
    public void answered(Traffic.Request request, Answer answer) {
        requests++;
        if (!(answer instanceof Answer.Served)) {
            failed++;
            failingSince.merge(request.hostname(), request.sentAt(), Math::min);
            return;
        }
        Long since = failingSince.remove(request.hostname());
        if (since != null) {
            countDark(request.hostname(), since);
        }
        if (fleet.world().now() - request.sentAt() > Timeline.SECOND) {
            slow++;
            countDark(request.hostname(), request.sentAt());
        }
    }

    private void countDark(String hostname, long since) {
        long now = fleet.world().now();
        darkNanos += now - Math.max(since, countedUntil.getOrDefault(hostname, 0L));
        countedUntil.put(hostname, now);
    }

    private static double busiestOverMean(List<BoxMachine> boxes, ToDoubleFunction<BoxMachine> load) {
        var loads = boxes.stream().mapToDouble(load).summaryStatistics();
        return loads.getMax() / loads.getAverage();
    }
}
