package lamplighter.simulator.scenario;

import java.util.Locale;
import java.util.stream.Stream;
import lamplighter.simulator.kernel.Timeline;

/** Percentiles of some lengths of time, in seconds. */
public record Percentiles(int count, double p50, double p99, double max) {
    static Percentiles of(Stream<Long> nanos) {
        double[] seconds = nanos.mapToDouble(each -> (double) each / Timeline.SECOND)
                .sorted()
                .toArray();
        int count = seconds.length;
        return count == 0
                ? new Percentiles(0, 0, 0, 0)
                : new Percentiles(count, seconds[count / 2], seconds[(int) (count * 0.99)], seconds[count - 1]);
    }

    @Override
    public String toString() {
        return count == 0
                ? "none"
                : String.format(Locale.ROOT, "p50 %.2f s, p99 %.2f s, max %.2f s (%,d samples)", p50, p99, max, count);
    }
}
