package lamplighter.drill.fleet;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import lamplighter.drill.scenario.Action;
import lamplighter.drill.scenario.Role;
import lamplighter.drill.scenario.Scenario;
import lamplighter.drill.scenario.Scenario.Event;
import lamplighter.drill.scenario.Scenario.Target;

/**
 * How a pool's boxes are dealt into processes. A signal hits a whole process, so in a fleet too big for one process
 * each, enough boxes still get their own to be the victims of every small event and to round off every large one.
 */
public record Layout(Scenario scenario, int boxesPerProcess, boolean dialOut) {
    private static final long BYTES_PER_BOX = 150L << 20;
    private static final long LEAST_BYTES_PER_PROCESS = 90L << 20;
    private static final long LEAST_BYTES_PER_SHARED_BOX = 2L << 20;

    /** An agent and its guard take about 40 threads, of the 32,768 that Linux allows by default. */
    private static final int MOST_PROCESSES = 750;

    /** An event that signals more boxes than this takes whole groups. */
    private static final int MOST_SINGLE_VICTIMS = 150;

    /** Leaves a choice, even if other events have taken some. */
    private static final int RELAYED_PER_VICTIM = 3;

    public Layout(Scenario scenario, int boxesPerProcess) {
        this(scenario, boxesPerProcess, false);
    }

    /** One box a process if this machine has room for that. */
    public static Layout fitting(Scenario scenario) {
        int room = Math.clamp(machineBytes() / BYTES_PER_BOX, 4, MOST_PROCESSES);
        return new Layout(scenario, scenario.boxes() <= room ? 1 : Math.ceilDiv(scenario.boxes(), room / 4));
    }

    /** The least memory that the boxes' processes take. */
    public long leastBytes() {
        return scenario.pools().keySet().stream()
                .flatMap(pool -> processes(pool).stream())
                .mapToLong(size -> LEAST_BYTES_PER_PROCESS + (size - 1) * LEAST_BYTES_PER_SHARED_BOX)
                .sum();
    }

    public static long machineBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    /** Those at the start, and those that join. */
    int mostBoxes() {
        return scenario.boxes()
                + scenario.events().stream()
                        .filter(event -> event.action() == Action.JOIN)
                        .mapToInt(Event::count)
                        .sum();
    }

    /** The number of boxes in each of the pool's processes. */
    List<Integer> processes(String pool) {
        int boxes = scenario.pools().getOrDefault(pool, 0);
        int singles = Math.min(
                boxes,
                scenario.events().stream()
                        .mapToInt(event -> singlesFor(event, pool, boxes))
                        .sum());
        if (dialOut) {
            // A box finds its relays by its process's hosts file.
            singles = Math.clamp(relayed(pool), singles, boxes);
        }
        var sizes = new ArrayList<>(Collections.nCopies(singles, 1));
        for (int left = boxes - singles; left > 0; left -= boxesPerProcess) {
            sizes.add(Math.min(left, boxesPerProcess));
        }
        return sizes;
    }

    /** How many of the pool's boxes sit behind a relay, so that they can be cut from the edges. Relays cost descriptors. */
    long relayed(String pool) {
        long relayed = 0;
        for (Event event : scenario.events()) {
            Target target = event.target();
            if (event.action() == Action.CUT_EDGES && target != null && target.covers(pool)) {
                boolean anyWillDo = target.pick() == Scenario.Pick.RANDOM && target.count() > 0;
                relayed += anyWillDo ? (long) RELAYED_PER_VICTIM * target.count() : Integer.MAX_VALUE;
            }
        }
        return relayed;
    }

    private int singlesFor(Event event, String pool, int boxes) {
        Target target = event.target();
        if (target == null || target.role() != Role.BOX || !event.action().hitsProcess() || !target.covers(pool)) {
            return 0;
        }
        int candidates = target.pool() == null ? scenario.boxes() : boxes;
        int victims = target.among(candidates);
        if (victims == candidates) {
            return 0;
        }
        return Math.ceilDiv((victims > MOST_SINGLE_VICTIMS ? boxesPerProcess : victims) * boxes, candidates);
    }
}
