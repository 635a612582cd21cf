package lamplighter.drill.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.TreeMap;
import lamplighter.drill.history.Distribution;
import lamplighter.drill.history.OwnershipHistory;
import lamplighter.drill.history.Run;
import lamplighter.drill.record.Exchange;
import lamplighter.drill.record.Exchange.Kind;
import lamplighter.drill.record.Note;
import lamplighter.drill.record.Time;
import org.jspecify.annotations.Nullable;

/** The scenario's traffic: what failed and why, and how long the rest took, above all those that met a handover. */
final class RequestFigures implements Figures {
    private final Run run;
    private final OwnershipHistory history;
    private final Tally reads = new Tally();
    private final Tally writes = new Tally();
    private final Distribution metHandover = new Distribution();
    private final Map<String, Long> failures = new TreeMap<>();
    private long probes;
    private long lost;
    private long lostProbes;
    private Note.@Nullable Peak peak;

    private static final class Tally {
        final Distribution latency = new Distribution();
        long sent;
        long failed;
    }

    RequestFigures(Run run, OwnershipHistory history) {
        this.run = run;
        this.history = history;
    }

    @Override
    public void note(Note note) {
        if (note instanceof Note.Peak measured) {
            peak = measured;
        }
    }

    @Override
    public void exchange(Exchange exchange) {
        if (!run.covers(exchange.sent()) || !run.isListed(exchange.hostname(), exchange.done())) {
            return;
        }
        if (exchange.ok()
                && (exchange.kind() == Kind.READ || exchange.kind() == Kind.SURVEY)
                && metHandover(exchange)) {
            metHandover.add(exchange.took());
        }
        if (exchange.kind() == Kind.PROBE || exchange.kind() == Kind.SAVE || exchange.kind() == Kind.SURVEY) {
            probes++;
            return;
        }
        Tally tally = exchange.kind() == Kind.WRITE ? writes : reads;
        tally.sent++;
        if (exchange.ok()) {
            tally.latency.add(exchange.took());
        } else {
            tally.failed++;
            failures.merge(exchange.answer().outcome(), 1L, Long::sum);
        }
    }

    @Override
    public void lostByDrill(Exchange exchange) {
        if (run.covers(exchange.sent())) {
            boolean traffic = exchange.kind() == Kind.READ || exchange.kind() == Kind.WRITE;
            lost += traffic ? 1 : 0;
            lostProbes += traffic ? 0 : 1;
        }
    }

    private boolean metHandover(Exchange exchange) {
        Integer slot = run.slotOf(exchange.hostname());
        return slot != null
                && history.tenuresOf(slot).stream()
                        .anyMatch(tenure ->
                                tenure.releasedAt() <= exchange.done() && exchange.sent() <= tenure.nextClaimAt());
    }

    @Override
    public void writeTo(ObjectNode report) {
        ObjectNode requests = report.putObject("requests")
                .put("sent", reads.sent + writes.sent)
                .put("failed", reads.failed + writes.failed)
                .put("reads", reads.sent)
                .put("failed_reads", reads.failed)
                .put("writes", writes.sent)
                .put("failed_writes", writes.failed)
                .put("probes_and_surveys", probes)
                .put("dropped_by_drill", lost)
                .put("probes_and_surveys_dropped_by_drill", lostProbes)
                .put("drill_send_lag_max_s", Time.seconds(run.sendLag()));
        if (peak != null) {
            report.putObject("edge_peak")
                    .put("rps", peak.rps())
                    .put("sustained_rps", peak.sustainedRps())
                    .put("edge_cores", Figures.rounded(peak.edgeCores()));
        }
        failures.forEach(requests.putObject("failures")::put);
        requests.set("read_latency_s", reads.latency.toJson());
        requests.set("write_latency_s", writes.latency.toJson());
        requests.set("read_latency_in_handover_s", metHandover.toJson());
    }
}
