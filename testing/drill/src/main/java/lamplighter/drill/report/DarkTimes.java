package lamplighter.drill.report;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import lamplighter.drill.history.Fault;
import lamplighter.drill.history.OwnershipHistory;
import lamplighter.drill.history.Reader;
import lamplighter.drill.history.Run;
import lamplighter.drill.history.Span;
import lamplighter.drill.history.Tenure;
import lamplighter.drill.record.Exchange;
import lamplighter.drill.record.ProbeSample;
import lamplighter.drill.record.Time;
import lamplighter.drill.scenario.Role;

/**
 * Finds, for each fault, hostname and edge, how long the hostname was dark through that edge. What a fault affected
 * comes from the audit log, so a hostname that the probes missed shows up as such.
 *
 * <p>After a signal, dark time starts at the signal. A box that is cut off serves on for a while, so there it starts
 * at the box's last answer, and only if some request then failed or hung. It ends with the first success from a later
 * generation, or from anywhere once the fault is lifted. In a container fleet, that success must be a write.
 */
final class DarkTimes implements Reader {
    /** A request that took longer than this has waited: an ordinary read takes a millisecond or two. */
    static final long WAITED = 250 * Time.MILLISECOND;

    /** What could be back only this late in the run, and was not seen back, counts as never back. */
    private static final long TIME_TO_ASK = Time.SECOND;

    private final Run run;
    private final OwnershipHistory history;
    private final List<Victim> victims = new ArrayList<>();
    private final Map<String, List<Pair>> pairsByHostname = new HashMap<>();
    private final Map<Integer, List<Span>> sampledSpans = new HashMap<>();

    /** A box under one fault. */
    static final class Victim {
        final Fault fault;
        final List<Tenure> tenures;
        final List<Pair> pairs = new ArrayList<>();
        /** The pairs that the drill did not ask for once they could have been back. They are not in {@link #pairs}. */
        int unmeasured;

        private long lastAnswer;
        private boolean noticed;

        Victim(Fault fault, List<Tenure> tenures) {
            this.fault = fault;
            this.tenures = tenures;
            lastAnswer = fault.at();
            noticed = fault.action().stopsAtOnce();
        }
    }

    /** One hostname of a victim, through one edge. */
    final class Pair {
        final Victim victim;
        final Tenure tenure;
        final String hostname;
        final String edge;
        long answeredAt = Time.NEVER;
        long backAt = Time.NEVER;
        boolean moved;

        private long ownersGeneration;

        /** How long the app took to start on its new box, by its own account. */
        long appStart;

        /** That of the answer which ended the dark time. */
        long generation;

        /** The time between sending the last request that failed and the one that succeeded. */
        long resolution;

        private long lastFailureSent;
        private long lastUnservedAt;
        private long heldUntil;

        Pair(Victim victim, Tenure tenure, String hostname, String edge) {
            this.victim = victim;
            this.tenure = tenure;
            ownersGeneration = tenure.generation();
            this.hostname = hostname;
            this.edge = edge;
        }

        /** Empty if nobody noticed the fault. */
        Span dark() {
            long until = Math.min(backAt, run.end());
            return new Span(victim.noticed ? Math.min(victim.lastAnswer, until) : until, until);
        }

        boolean neverBack() {
            return victim.noticed && backAt == Time.NEVER;
        }

        /** One that never recovers counts at the run's length. */
        long darkTime() {
            return neverBack() ? run.length() : dark().length();
        }

        /** The true dark time lies between this and {@link #darkTime}, however seldom the drill asked. */
        long leastDarkTime() {
            long claimed = moved ? tenure.nextClaimAt() : 0;
            long until = neverBack() && couldBeBackAt() > run.end()
                    ? run.end()
                    : Math.max(Math.max(lastFailureSent, claimed), heldUntil);
            return Math.clamp(until - dark().from(), 0, darkTime());
        }

        /** When the store had a new owner for it, or the fault was lifted from a box that kept it. */
        private long couldBeBackAt() {
            long lifted = victim.fault.span().to();
            return tenure.owner().sealedAt() < lifted ? tenure.nextClaimAt() : Math.min(tenure.nextClaimAt(), lifted);
        }

        /** Nothing shows that it came back, and nothing that it did not. */
        private boolean isUnmeasured() {
            return backAt == Time.NEVER && couldBeSeenBack() && lastUnservedAt < couldBeBackAt();
        }

        boolean couldBeSeenBack() {
            return couldBeBackAt() < run.end() - TIME_TO_ASK;
        }

        private boolean isFromOwner(Exchange exchange) {
            return exchange.answer().box().equals(tenure.owner().box());
        }

        /** An app with an offset is above its slot's generation, as its answers in the tenure show. */
        private void learnGeneration(Exchange exchange) {
            if (isFromOwner(exchange) && exchange.done() < tenure.nextClaimAt()) {
                ownersGeneration = Math.max(ownersGeneration, exchange.answer().generation());
            }
        }

        private void see(Exchange exchange) {
            Fault fault = victim.fault;
            boolean afterFault = exchange.sent() >= fault.at();
            if (afterFault && (!exchange.ok() || (!exchange.kind().isPost() && exchange.took() > WAITED))) {
                victim.noticed = true;
            }
            if (!exchange.ok()) {
                lastFailureSent = Math.max(lastFailureSent, exchange.sent());
                lastUnservedAt = exchange.done();
                return;
            }
            moved = exchange.answer().generation() > ownersGeneration;
            if (moved || exchange.done() >= fault.span().to()) {
                generation = exchange.answer().generation();
                appStart = moved ? exchange.answer().startMs() * Time.MILLISECOND : 0;
                if (answeredAt == Time.NEVER) {
                    answeredAt = exchange.done();
                    // A request that was already waiting when the hostname could first be back saw the very moment.
                    heldUntil = exchange.sent() <= couldBeBackAt() ? answeredAt : 0;
                    resolution = Math.max(0, exchange.sent() - Math.max(lastFailureSent, fault.at()));
                }
                if (exchange.kind().isPost() || !run.isDarkUntilSaved()) {
                    backAt = exchange.done();
                } else {
                    lastUnservedAt = exchange.done();
                }
            } else if (!fault.action().stopsAtOnce()) {
                victim.lastAnswer = exchange.done();
            }
        }

        /** The edge was itself away, or the hostname was removed, before it could be seen to be back. */
        private boolean isMoot() {
            long until = Math.min(backAt, run.end());
            return !run.isListed(hostname, until)
                    || run.faultsOn(edge).stream()
                            .anyMatch(fault ->
                                    fault.action().hitsProcess() && fault.span().overlaps(victim.fault.at(), until));
        }
    }

    DarkTimes(Run run, OwnershipHistory history) {
        this.run = run;
        this.history = history;
    }

    @Override
    public void ledgerComplete() {
        Map<String, List<Tenure>> byBox = history.tenures().stream()
                .collect(Collectors.groupingBy(tenure -> tenure.owner().box()));
        for (Fault fault : run.faults()) {
            if (fault.role() == Role.BOX
                    && fault.probeOneIn() > 0
                    && !run.outages().isOfWholeBucket(fault)) {
                add(new Victim(
                        fault,
                        byBox.getOrDefault(fault.node(), List.of()).stream()
                                .filter(tenure -> isAffected(tenure, fault))
                                .toList()));
            }
        }
    }

    private static boolean isAffected(Tenure tenure, Fault fault) {
        return tenure.owner().firstBeatAt() < fault.at()
                && tenure.owner().sealedAt() > fault.at()
                && tenure.claimedAt()
                        < Math.min(
                                fault.at() + ProbeSample.LATE_CLAIM,
                                fault.span().to())
                && tenure.boundUntil() > fault.at();
    }

    private void add(Victim victim) {
        victims.add(victim);
        for (Tenure tenure : victim.tenures) {
            if (victim.fault.probeOneIn() > 1) {
                long until = Math.min(tenure.nextClaimAt(), victim.fault.span().to());
                sampledSpans
                        .computeIfAbsent(tenure.slot(), _ -> new ArrayList<>())
                        .add(new Span(victim.fault.at(), until));
            }
            for (String hostname : run.hostnamesOf(tenure.slot(), victim.fault.at())) {
                if (ProbeSample.includes(hostname, victim.fault.probeOneIn())) {
                    for (String edge : run.setup().edges()) {
                        var pair = new Pair(victim, tenure, hostname, edge);
                        victim.pairs.add(pair);
                        pairsByHostname
                                .computeIfAbsent(hostname, _ -> new ArrayList<>())
                                .add(pair);
                    }
                }
            }
        }
    }

    @Override
    public void exchange(Exchange exchange) {
        for (Pair pair : pairsByHostname.getOrDefault(exchange.hostname(), List.of())) {
            pair.learnGeneration(exchange);
            if (pair.backAt == Time.NEVER
                    && pair.edge.equals(exchange.edge())
                    && exchange.done() > pair.victim.fault.at()) {
                if (exchange.done() <= run.end()) {
                    pair.see(exchange);
                } else if (exchange.sent() <= run.end() && (!exchange.ok() || exchange.took() > WAITED)) {
                    pair.lastUnservedAt = run.end();
                }
            }
        }
    }

    @Override
    public void finish() {
        for (Victim victim : victims) {
            victim.pairs.removeIf(Pair::isMoot);
            int affected = victim.pairs.size();
            victim.pairs.removeIf(Pair::isUnmeasured);
            victim.unmeasured = affected - victim.pairs.size();
        }
    }

    List<Victim> victims() {
        return victims;
    }

    /**
     * Whether a pair accounts for the hostname at that moment. For a hostname outside the sample, the sampled ones do,
     * from its box's fault until its next claim or the fault's end.
     */
    boolean wasDark(int slot, String hostname, long moment) {
        return pairsByHostname.getOrDefault(hostname, List.of()).stream()
                        .anyMatch(pair -> pair.dark().overlaps(moment, moment))
                || sampledSpans.getOrDefault(slot, List.of()).stream().anyMatch(span -> span.overlaps(moment, moment));
    }
}
