package lamplighter.box.usage;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import lamplighter.node.JsonLines;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppRef;

/** What one app has used over some time. Accounts add up, so one can stand for any number of others. */
final class Account {
    /** The first is for a request that ended with no reply. */
    static final List<String> STATUSES = List.of("none", "1xx", "2xx", "3xx", "4xx", "5xx");

    /** Of the buckets of response times, in seconds. One more holds the rest. */
    static final double[] BOUNDS = {0.005, 0.025, 0.1, 0.5, 2.5};

    static final long UNMEASURED = -1;
    private static final int FAILED = 5;

    final long[] byStatus = new long[STATUSES.size()];
    final long[] byTime = new long[BOUNDS.length + 1];
    long responseNanos;
    long bytesIn;
    long bytesOut;
    long awakeNanos;
    long cpuNanos;
    double memoryByteSeconds;
    long volumeBytes = UNMEASURED;
    long volumeSaves;
    AppRef app;

    private long fromMillis;
    private long toMillis;
    private long slowestNanos;
    private long memoryPeakBytes;

    Account(AppRef app, long nowMillis) {
        this.app = app;
        fromMillis = nowMillis;
    }

    /** @param status 0 if there was no reply. Beyond 599 it counts as a failure. */
    void answered(int status, long nanos) {
        byStatus[Math.min(status / 100, FAILED)]++;
        int bucket = 0;
        while (bucket < BOUNDS.length && nanos > BOUNDS[bucket] * 1e9) {
            bucket++;
        }
        byTime[bucket]++;
        responseNanos += nanos;
        slowestNanos = Math.max(slowestNanos, nanos);
    }

    void ran(Duration span, long sinceMillis, long cpu, long memoryBytes) {
        fromMillis = Math.min(fromMillis, sinceMillis);
        awakeNanos += span.toNanos();
        cpuNanos += cpu;
        memoryByteSeconds += memoryBytes * Spans.seconds(span);
        memoryPeakBytes = Math.max(memoryPeakBytes, memoryBytes);
    }

    void close(long nowMillis) {
        toMillis = nowMillis;
    }

    void add(Account later) {
        toMillis = later.toMillis;
        app = later.app;
        fromMillis = Math.min(fromMillis, later.fromMillis);
        for (int i = 0; i < byStatus.length; i++) {
            byStatus[i] += later.byStatus[i];
        }
        for (int i = 0; i < byTime.length; i++) {
            byTime[i] += later.byTime[i];
        }
        responseNanos += later.responseNanos;
        slowestNanos = Math.max(slowestNanos, later.slowestNanos);
        bytesIn += later.bytesIn;
        bytesOut += later.bytesOut;
        awakeNanos += later.awakeNanos;
        cpuNanos += later.cpuNanos;
        memoryByteSeconds += later.memoryByteSeconds;
        memoryPeakBytes = Math.max(memoryPeakBytes, later.memoryPeakBytes);
        volumeBytes = later.volumeBytes == UNMEASURED ? volumeBytes : later.volumeBytes;
        volumeSaves += later.volumeSaves;
    }

    long requests() {
        return LongStream.of(byStatus).sum();
    }

    long failures() {
        return byStatus[FAILED];
    }

    /** A figure of zero is left out, since most apps are idle and every record stays on the disk. */
    void writeRecord(JsonGenerator json, String id, String box) throws IOException {
        json.writeStringField("id", id);
        json.writeStringField("app_id", app.id().text());
        json.writeStringField("app", app.name());
        json.writeStringField("box", box);
        json.writeStringField("from", JsonLines.time(fromMillis));
        json.writeStringField("to", JsonLines.time(toMillis));
        writeSeconds(json, "awake_seconds", awakeNanos);
        writeSeconds(json, "cpu_seconds", cpuNanos);
        write(json, "memory_byte_seconds", Math.round(memoryByteSeconds));
        write(json, "memory_peak_bytes", memoryPeakBytes);
        write(json, "requests", requests());
        for (int i = 0; i < byStatus.length; i++) {
            write(json, "status_" + STATUSES.get(i), byStatus[i]);
        }
        writeSeconds(json, "response_seconds", responseNanos);
        writeSeconds(json, "response_peak_seconds", slowestNanos);
        write(json, "bytes_in", bytesIn);
        write(json, "bytes_out", bytesOut);
        write(json, "volume_saves", volumeSaves);
        if (volumeBytes != UNMEASURED) {
            json.writeNumberField("volume_bytes", volumeBytes);
        }
    }

    private static void write(JsonGenerator json, String name, long value) throws IOException {
        if (value != 0) {
            json.writeNumberField(name, value);
        }
    }

    private static void writeSeconds(JsonGenerator json, String name, long nanos) throws IOException {
        if (nanos != 0) {
            json.writeNumberField(name, BigDecimal.valueOf((nanos + 500) / 1000, 6));
        }
    }
}
