package lamplighter.drill.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lamplighter.drill.history.Distribution;
import lamplighter.drill.history.Fault;
import lamplighter.drill.history.Outages;
import lamplighter.drill.history.OwnershipHistory;
import lamplighter.drill.history.Run;
import lamplighter.drill.history.Span;
import lamplighter.drill.history.Tenure;
import lamplighter.drill.record.Exchange;
import lamplighter.drill.record.Exchange.Kind;
import lamplighter.drill.record.StoreWrite;
import lamplighter.drill.record.Time;

/**
 * For each outage of the bucket: what readers noticed, and how soon after its end all was served again. That is the
 * first moment at which every box has answered and no read is left waiting, and after which no read fails or waits
 * for over a second. Shorter waits that begin later are counted apart: a busy machine makes them at any time.
 */
final class OutageFigures implements Figures {
    private static final long RELAPSE = Time.SECOND;

    private final Run run;
    private final OwnershipHistory history;
    private final List<Outage> outages = new ArrayList<>();

    private static final class Outage {
        final Span window;
        final Distribution waits = new Distribution();
        final Set<String> servedAgain = new HashSet<>();
        final List<Span> slow = new ArrayList<>();
        Span away;
        long everyBoxServedAt;
        long lastTrouble;
        long reads;
        long failedReads;
        long failedWrites;
        long failedSurveys;
        long waited;
        long lostByDrill;

        Outage(Span away, Span window) {
            this.away = away;
            this.window = window;
        }

        void see(Exchange exchange) {
            if (exchange.kind().isPost()) {
                failedWrites += exchange.ok() || exchange.kind() == Kind.SAVE ? 0 : 1;
                return;
            }
            reads += exchange.kind() == Kind.READ ? 1 : 0;
            if (!exchange.ok()) {
                failedReads += exchange.kind() == Kind.READ ? 1 : 0;
                failedSurveys += exchange.kind() == Kind.SURVEY ? 1 : 0;
                lastTrouble = Math.max(lastTrouble, exchange.sent());
                return;
            }
            if (exchange.kind() != Kind.PROBE) {
                waits.add(exchange.took());
            }
            if (exchange.took() > DarkTimes.WAITED) {
                slow.add(new Span(exchange.sent(), exchange.done()));
                waited += exchange.kind() == Kind.READ ? 1 : 0;
                lastTrouble = Math.max(lastTrouble, exchange.took() > RELAPSE ? exchange.done() : 0);
            }
            if (exchange.done() >= away.to()
                    && servedAgain.add(exchange.answer().box())) {
                everyBoxServedAt = exchange.done();
            }
        }

        long allServedAt() {
            long moment = Math.max(away.to(), Math.max(everyBoxServedAt, lastTrouble));
            slow.sort(Comparator.comparingLong(Span::from));
            for (Span wait : slow) {
                if (wait.from() <= moment) {
                    moment = Math.max(moment, wait.to());
                }
            }
            return moment;
        }
    }

    OutageFigures(Run run, OwnershipHistory history) {
        this.run = run;
        this.history = history;
        for (Span away : run.outages().spans()) {
            long until = run.faults().stream()
                    .mapToLong(Fault::at)
                    .filter(at -> at > away.to())
                    .reduce(Math.min(run.end(), away.to() + Outages.AFTERMATH), Math::min);
            if (away.to() < run.end()) {
                outages.add(new Outage(away, new Span(away.from(), until)));
            }
        }
    }

    /** Whoever restarts the store sees it answer a moment after the first box does. The earlier moment is the end. */
    @Override
    public void write(StoreWrite write) {
        for (Outage outage : outages) {
            Span away = outage.away;
            if (write.beat() != null && write.at() > away.from() + away.length() / 2 && write.at() < away.to()) {
                outage.away = new Span(away.from(), write.at());
            }
        }
    }

    @Override
    public void exchange(Exchange exchange) {
        around(exchange).forEach(outage -> outage.see(exchange));
    }

    @Override
    public void lostByDrill(Exchange exchange) {
        around(exchange).forEach(outage -> outage.lostByDrill++);
    }

    private List<Outage> around(Exchange exchange) {
        return outages.stream()
                .filter(outage -> outage.window.overlaps(exchange.sent(), exchange.sent())
                        && run.isListed(exchange.hostname(), exchange.done()))
                .toList();
    }

    @Override
    public void writeTo(ObjectNode report) {
        ArrayNode list = report.putArray("outages");
        for (Outage outage : outages) {
            List<Tenure> claims = history.tenures().stream()
                    .filter(tenure -> outage.window.overlaps(tenure.claimedAt(), tenure.claimedAt()))
                    .toList();
            long allServedAt = outage.allServedAt();
            list.addObject()
                    .put("at_s", run.second(outage.away.from()))
                    .put("away_s", Time.seconds(outage.away.length()))
                    .put("reads", outage.reads)
                    .put("failed_reads", outage.failedReads)
                    .put("failed_writes", outage.failedWrites)
                    .put("failed_surveys", outage.failedSurveys)
                    .put("dropped_by_drill", outage.lostByDrill)
                    .put("waited_reads", outage.waited)
                    .put("longest_read_wait_s", outage.waits.max())
                    .put("boxes_seen_serving", outage.servedAgain.size())
                    .put("every_box_served_s", Time.seconds(Math.max(0, outage.everyBoxServedAt - outage.away.to())))
                    .put("all_served_again_s", Time.seconds(allServedAt - outage.away.to()))
                    .put(
                            "later_short_waits",
                            outage.slow.stream()
                                    .filter(wait -> wait.to() > allServedAt)
                                    .count())
                    .put("claims", claims.size())
                    .put(
                            "moves",
                            claims.stream()
                                    .mapToInt(claim -> run.hostnamesOf(claim.slot(), claim.claimedAt())
                                            .size())
                                    .sum());
        }
    }
}
