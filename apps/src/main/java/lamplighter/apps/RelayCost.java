package lamplighter.apps;

import java.time.Duration;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;

/**
 * What the agent has lately spent on each request. That is often more than the app does, and goes wherever the app goes, so placement
 * counts it as the app's.
 */
final class RelayCost {
    private static final Duration SPAN = Duration.ofMinutes(1);

    /** A quiet agent spends its CPU on other things, which would stay if its apps left. */
    private static final double MOST_SECONDS_EACH = 0.001;

    private final Machine machine;
    private final RecentCount requests = new RecentCount(SPAN);
    private final RecentCount seconds = new RecentCount(SPAN);
    private Duration counted = Duration.ZERO;

    RelayCost(Machine machine) {
        this.machine = machine;
    }

    void asked(LocalTick now) {
        requests.add(1, now);
    }

    /** The cores that so many requests a minute keep busy. */
    double coresFor(double perMinute, LocalTick now) {
        Duration used = machine.agentCpu();
        if (counted.isPositive()) { // The first reading includes the agent's start.
            seconds.add(Spans.seconds(used.minus(counted)), now);
        }
        counted = used;
        return perMinute / 60 * Math.min(MOST_SECONDS_EACH, seconds.at(now) / Math.max(1, requests.at(now)));
    }
}
