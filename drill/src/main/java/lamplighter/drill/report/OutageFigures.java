package lamplighter.drill.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lamplighter.drill.history.Distribution;
import lamplighter.drill.history.Fault;
import lamplighter.drill.history.Ledger;
import lamplighter.drill.history.Run;
import lamplighter.drill.history.Span;
import lamplighter.drill.record.Exchange;
import lamplighter.drill.record.Exchange.Kind;
import lamplighter.drill.record.Time;

/** For each outage of the bucket: what readers noticed, and how soon after its end every box served again. */
final class OutageFigures implements Figures {
    /** What happens within this of an outage's end is put down to it, unless another fault comes first. */
    private static final long AFTERMATH = 30 * Time.SECOND;

    private final Run run;
    private final Ledger ledger;
    private final List<Outage> outages = new ArrayList<>();

    private static final class Outage {
        final Span away;
        final Span window;
        final Distribution waits = new Distribution();
        final Set<String> servedAgain = new HashSet<>();
        long allServedAt;
        long failedReads;
        long failedWrites;

        Outage(Span away, Span window) {
            this.away = away;
            this.window = window;
            allServedAt = away.to();
        }

        void see(Exchange exchange) {
            boolean probe = exchange.kind() == Kind.PROBE;
            if (exchange.kind() == Kind.WRITE) {
                failedWrites += exchange.ok() ? 0 : 1;
                return;
            }
            if (exchange.ok() && !probe) {
                waits.add(exchange.took());
            }
            failedReads += exchange.kind() == Kind.READ && !exchange.ok() ? 1 : 0;
            boolean boxIsBack = exchange.ok()
                    && exchange.done() >= away.to()
                    && servedAgain.add(exchange.answer().box());
            if (boxIsBack || (exchange.ok() && exchange.took() > Darkness.WAITED)) {
                allServedAt = Math.max(allServedAt, exchange.done());
            } else if (!exchange.ok()) {
                allServedAt = Math.max(allServedAt, exchange.sent());
            }
        }
    }

    OutageFigures(Run run, Ledger ledger) {
        this.run = run;
        this.ledger = ledger;
        for (Span away : run.outages().spans()) {
            long until = run.faults().stream()
                    .mapToLong(Fault::at)
                    .filter(at -> at > away.to())
                    .reduce(Math.min(run.end(), away.to() + AFTERMATH), Math::min);
            if (away.to() < run.end()) {
                outages.add(new Outage(away, new Span(away.from(), until)));
            }
        }
    }

    @Override
    public void exchange(Exchange exchange) {
        for (Outage outage : outages) {
            if (outage.window.overlaps(exchange.sent(), exchange.sent())
                    && run.isListed(exchange.hostname(), exchange.done())) {
                outage.see(exchange);
            }
        }
    }

    @Override
    public void writeTo(ObjectNode report) {
        ArrayNode list = report.putArray("outages");
        for (Outage outage : outages) {
            list.addObject()
                    .put("at_s", run.second(outage.away.from()))
                    .put("away_s", Time.seconds(outage.away.length()))
                    .put("failed_reads", outage.failedReads)
                    .put("failed_writes", outage.failedWrites)
                    .put("longest_read_wait_s", outage.waits.max())
                    .put("all_served_again_s", Time.seconds(outage.allServedAt - outage.away.to()))
                    .put("boxes_seen_serving", outage.servedAgain.size())
                    .put(
                            "claims",
                            ledger.tenures().stream()
                                    .filter(tenure -> outage.window.overlaps(tenure.claimedAt(), tenure.claimedAt()))
                                    .count());
        }
    }
}
