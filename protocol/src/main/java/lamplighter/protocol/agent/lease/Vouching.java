package lamplighter.protocol.agent.lease;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.cluster.WitnessTerm;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import org.jspecify.annotations.Nullable;

/**
 * A box's side of a witnessed lease: it asks its witnesses for vouches, and says until when they let it serve.
 *
 * <pre>
 * candidate --all its witnesses vouch--> chosen --a beat names it--> binding --a beat without it lands--> (closed)
 * </pre>
 *
 * A term is vouched for before any beat names it, so a change of witnesses costs one beat and no pause. It binds from
 * when that beat is sent, because the beat may land unseen (rule 7).
 *
 * <p>An edge that stalls does so for every box, so only a box that would otherwise stop beats out of turn, and only once (rule 27). What
 * else follows from the stall, such as a longer lease or the next term, waits for a beat that is due anyway.
 */
public final class Vouching {
    /** What vouching needs from its incarnation. */
    public interface Host {
        /** The edges with an open link, by their greeting. */
        List<ToBox.Hello> edges();

        /** Whether that edge has asked for the box's word after that moment. */
        boolean hasCalledSince(String edge, LocalTick moment);

        void send(String edge, ToEdge message);

        /** The latest deadline that the box has given out. No beat may name a term that ends sooner. */
        LocalTick promised();

        /** {@link #allowsUntil} or {@link #ridesUntil} may have moved. */
        void vouched();

        /** It has heard from too few of its witnesses. */
        void quorumLost();

        /** The term that the last beat named is about to fail, or there was none: a beat should go at once. */
        void beatSoon();
    }

    private record Request(LocalTick due, LocalTick sent) {}

    private static final Duration LONGEST_PERIOD = Duration.ofMillis(400);
    private static final int REQUESTS_KEPT = 16;

    /** Enough for a hand-over. The next process can name no witness until what was promised has run out. */
    private static final Duration STOOD_DOWN_HORIZON = Duration.ofSeconds(5);

    /** A fleet that has had two edges for this long is one of two, whose boxes need only one to serve, and one to prove their end. */
    private static final Duration VACANT_FOR = Duration.ofHours(1);

    private final Context context;
    private final Host host;
    private final ShortLease shortLease;
    private final WitnessChooser chooser;
    private final TreeMap<Long, Request> requests = new TreeMap<>();
    private Settings fleetSettings = Settings.DEFAULT;
    private Settings settings = Settings.DEFAULT;
    private boolean standsDown;
    private long counter;
    private boolean ticking;
    private Duration period = LONGEST_PERIOD;
    private long newestAnswered;
    /** Whether its witnesses have failed it, and no beat has named others yet. */
    private boolean forsaken;

    private LocalTick ticked = LocalTick.LONG_AGO;

    private @Nullable OpenTerm candidate;
    private @Nullable OpenTerm chosen;
    private @Nullable OpenTerm acknowledged;
    private long acknowledgedBeat;
    /** Every copy of an unsettled beat names the same term, so that a hiccup in an outage cannot end a ride-out. */
    private @Nullable OpenTerm unsettled;

    /** What those two beats let the box ride on: their own term, or for one that gives its witnesses up, the term before. */
    private @Nullable OpenTerm acknowledgedRide;

    private @Nullable OpenTerm unsettledRide;
    /** When their first copies were sent. */
    private LocalTick acknowledgedAt = LocalTick.LONG_AGO;

    private LocalTick unsettledAt = LocalTick.LONG_AGO;

    /** Whether a beat has landed since the chosen term lost a witness. */
    private boolean lossHasLasted;

    private LocalTick threeWitnessesAt = LocalTick.LONG_AGO;

    private final Set<String> awaitingBeat = new LinkedHashSet<>();
    private boolean beating;
    /** The terms of every beat since the last that the lease ran on. Empty if one of them does not ride out. */
    private final Set<OpenTerm> ridden = new LinkedHashSet<>();

    /** When that last beat was sent. A later one may have been made again after a seal, and so restarts no ride. */
    private LocalTick riddenSince = LocalTick.LONG_AGO;

    public Vouching(Context context, ShortLease shortLease, Host host) {
        this.context = context;
        this.shortLease = shortLease;
        this.host = host;
        chooser = new WitnessChooser(context, host::hasCalledSince);
    }

    public void follow(Settings next) {
        fleetSettings = next;
        settings = standsDown ? next.withWitness(false) : next;
        if (next.witness() && !ticking) {
            tick(context.now());
        }
    }

    /** While it does, it acts as if witnesses were off, so that another process need take over no term. */
    public void standDown(boolean value) {
        standsDown = value;
        follow(fleetSettings);
        review();
        beatIfUrgent();
    }

    /** Whether the fleet has witnessed leases. */
    public boolean isOn() {
        return fleetSettings.witness();
    }

    public boolean hasStoodDown() {
        return standsDown && open().isEmpty();
    }

    /** Terms and requests are numbered from it, so it must never fall within an incarnation. */
    public long counter() {
        return counter;
    }

    /** When it last had a full set of witnesses. */
    public LocalTick threeWitnessesAt() {
        return threeWitnessesAt;
    }

    public void restore(long earlierCounter, LocalTick hadThreeAt) {
        counter = Math.max(counter, earlierCounter);
        threeWitnessesAt = hadThreeAt;
    }

    /** The term for a beat that is about to be sent. */
    public @Nullable WitnessTerm beatSent() {
        if (!beating) {
            beating = true;
            unsettled = chosen == null || chosen.quorumUntil().isBefore(host.promised()) ? stillGood() : chosen;
            unsettledAt = context.now();
            // An outage may have begun already, and the witnesses may only have stalled.
            unsettledRide =
                    unsettled == null && settings.rideOut() && ridesOut(acknowledged) ? acknowledged : unsettled;
            if (!ridesOut(unsettledRide)) {
                ridden.clear();
            } else if (!ridden.isEmpty()) {
                present(unsettledRide).forEach(ridden::add);
            }
        }
        return unsettled != null ? unsettled.id : unsettledRide == null ? null : unsettledRide.id.forRidingOnly();
    }

    /** That witness is to hear when a beat has landed. */
    public void beatWanted(String edge) {
        awaitingBeat.add(edge);
        if (!beating) {
            host.beatSoon();
        }
    }

    public void beatLanded(long sequence) {
        acknowledged = unsettled;
        acknowledgedBeat = sequence;
        acknowledgedRide = unsettledRide;
        acknowledgedAt = unsettledAt;
        unsettled = null;
        unsettledRide = null;
        beating = false;
        forsaken &= acknowledged == null;
        lossHasLasted = chosen != null && chosen.hasLostAWitness();
        awaitingBeat.forEach(edge -> host.send(edge, new ToEdge.BeatLanded()));
        awaitingBeat.clear();
        if (acknowledged != null) {
            ask(
                    open(),
                    context.now()); // A beat that no witness has heard of must be dated by the store's whole seconds.
        }
        beatIfUrgent();
    }

    /**
     * The lease runs on the acknowledged beat, so the box was a member when it landed. Until that is known, an older
     * term must still be obeyed: the box may have been sealed under it, and its beat collected and then made again.
     */
    public void leaseRuns() {
        riddenSince = acknowledgedAt;
        ridden.clear();
        if (ridesOut(acknowledgedRide) && (!beating || ridesOut(unsettledRide))) {
            present(acknowledgedRide, unsettledRide).forEach(ridden::add);
        }
    }

    /** Cuts short what the beats allow, to what their terms' quorums have vouched for. */
    public LocalTick allowsUntil(LocalTick beatsAllow) {
        return present(acknowledged, unsettled)
                .map(OpenTerm::quorumUntil)
                .reduce(withinHorizon(beatsAllow), LocalTick::orEarlier);
    }

    /** Of the beat's lease, and of the terms that bind the box. */
    public Duration shortestLease(Duration ofBeat) {
        return present(acknowledged, unsettled).map(term -> term.id.lease()).reduce(ofBeat, Spans::min);
    }

    /** Until when the box may serve though its beat's lease is over. */
    public LocalTick ridesUntil() {
        return withinHorizon(ridden.stream()
                .map(term -> term.ridesUntil().orEarlier(riddenSince.plus(Timings.surely(term.id.ride()))))
                .reduce(LocalTick::orEarlier)
                .orElse(LocalTick.LONG_AGO));
    }

    public void received(String edge, ToBox.Vouch vouch) {
        Request request = requests.get(vouch.serial());
        if (request == null) {
            return;
        }
        chooser.vouched(edge);
        Duration delay = context.now().since(request.due());
        if (newestAnswered < vouch.serial()) { // If even the first answer is late, no one edge is to blame.
            newestAnswered = vouch.serial();
            open().forEach(term -> term.boxNeeds(ShortLease.outlasting(delay)));
        }
        for (OpenTerm term : open()) {
            if (term.id.number() == vouch.term()) {
                LocalTick before = term.quorumUntil();
                term.vouched(edge, request.sent(), vouch.lineup(), this::answers);
                if (term.equals(chosen) && before.isBefore(term.quorumUntil())) {
                    shortLease.observe(delay, context.now());
                }
            }
        }
        if (candidate != null && context.now().isBefore(candidate.allUntil())) {
            chosen = candidate;
            candidate = null;
        }
        host.vouched();
        beatIfUrgent();
    }

    /**
     * A box never goes back on a deadline, so it must promise no further ahead than the next term's vouches reach, or it
     * could never name that term.
     */
    private LocalTick withinHorizon(LocalTick until) {
        if (!settings.witness()) {
            return fleetSettings.witness() ? until.orEarlier(ticked.plus(STOOD_DOWN_HORIZON)) : until;
        }
        return until.orEarlier(
                chosen == null
                        ? ticked.plus(Timings.surely(Spans.max(wantedLease(), Settings.USUAL_WITNESS_LEASE)))
                        : chosen.quorumUntil());
    }

    private @Nullable OpenTerm stillGood() {
        return settings.witness() && acknowledged != null && acknowledged.hasQuorum() ? acknowledged : null;
    }

    /** While the acknowledged term holds, its successor waits for the next beat: a lost edge then costs no request. */
    private void beatIfUrgent() {
        boolean canName = chosen != null && !chosen.quorumUntil().isBefore(host.promised());
        boolean urgent;
        if (!settings.witness()) {
            urgent = acknowledgedRide != null;
        } else if (acknowledged == null) {
            urgent = canName && !forsaken;
        } else {
            urgent = !acknowledged.hasQuorum() || (canName && chosen != null && acknowledged.isOutdatedBy(chosen));
        }
        if (urgent && !beating) {
            host.beatSoon();
        }
    }

    private void tick(LocalTick due) {
        ticked = context.now();
        open().forEach(term -> term.waited(period));
        review();
        List<OpenTerm> open = open();
        period = open.stream()
                .map(term -> term.id.lease().dividedBy(ShortLease.REQUESTS_PER_LEASE))
                .reduce(LONGEST_PERIOD, Spans::min);
        open.forEach(OpenTerm::asked);
        ask(open, due);
        host.vouched();
        beatIfUrgent();
        ticking = fleetSettings.witness() || !open.isEmpty();
        if (ticking) {
            LocalTick next = ticked.plus(period);
            context.at(next, () -> tick(next));
        }
    }

    private void ask(List<OpenTerm> open, LocalTick due) {
        requests.put(++counter, new Request(due, context.now()));
        if (requests.size() > REQUESTS_KEPT) {
            requests.pollFirstEntry();
        }
        long oldest = open.stream().mapToLong(term -> term.id.number()).min().orElse(0);
        for (OpenTerm term : open) {
            var request = new ToEdge.VouchRequest(
                    term.id.number(), counter, term.id.leaseMillis(), acknowledgedBeat, term.changedLineup(), oldest);
            term.witnesses().forEach(edge -> host.send(edge, request));
        }
    }

    /** Gives up terms that fail, and opens a candidate if a better term is to be had. */
    private void review() {
        present(candidate, chosen).forEach(term -> term.lost().forEach(chooser::avoid));
        ridden.forEach(this::reviewSeats);
        if (chosen != null
                && chosen.seated().size() == WitnessTerm.MOST_EDGES
                && chosen.lost().isEmpty()) {
            threeWitnessesAt = context.now();
        }
        if (candidate != null && (!settings.witness() || candidate.hasLostAWitness())) {
            candidate = null;
        }
        if (chosen != null && (!settings.witness() || !chosen.hasQuorum())) {
            context.report(
                    Event.WITNESS_DROPPED,
                    settings.witness()
                            ? "its witnesses stopped vouching: " + String.join(", ", chosen.lost())
                            : "witnessed leases are off");
            chooser.await(chosen.witnesses());
            chosen = null;
            forsaken = settings.witness();
            host.quorumLost();
        }
        if (candidate != null || !settings.witness()) {
            return;
        }
        List<String> edges = withVacancy(chooser.choose(host.edges(), chosen == null ? List.of() : chosen.seated()));
        // A witness that restarts is back in its own seat sooner than it can be given a vacant one.
        boolean tooSoon = chosen != null
                && chosen.witnesses().size() == WitnessTerm.MOST_EDGES
                && !lossHasLasted
                && edges.contains(WitnessTerm.VACANT);
        if (edges.isEmpty() || tooSoon) {
            return;
        }
        // Only a term whose seats never changed hands can prove its end with a vacant one.
        if (chosen == null || chosen.changedLineup() != null || !chosen.id.equals(wanted(chosen.id.number(), edges))) {
            candidate = new OpenTerm(wanted(++counter, edges));
        }
    }

    /** No seat can be added in an outage, so a box that may ride keeps one for the edge that it has lost. */
    private List<String> withVacancy(List<String> edges) {
        return settings.rideOut()
                        && edges.size() == WitnessTerm.MOST_EDGES - 1
                        && !context.elapsed(threeWitnessesAt, VACANT_FOR)
                ? Stream.concat(edges.stream(), Stream.of(WitnessTerm.VACANT)).toList()
                : edges;
    }

    /** In an outage no beat can name a better term, so one that the box rides on moves towards that, a seat at a time. */
    private void reviewSeats(OpenTerm term) {
        if (term.hasVacancy()) {
            term.lost().forEach(chooser::avoid);
            firstNotIn(chooser.choose(host.edges(), term.seated()), term.seated())
                    .ifPresent(newcomer -> term.propose(term.lost().getFirst(), newcomer));
        } else if (term.canSpareASeat() && chosen != null && !term.seated().containsAll(chosen.witnesses())) {
            // A link may outlast its edge, so a live witness gives way only to one that vouches.
            List<ToBox.Hello> live = host.edges().stream()
                    .filter(edge -> term.seated().contains(edge.edge()) || answers(edge.edge()))
                    .toList();
            List<String> best = chooser.choose(live, term.seated());
            firstNotIn(best, term.seated())
                    .ifPresent(newcomer ->
                            firstNotIn(term.seated(), best).ifPresent(leaver -> term.propose(leaver, newcomer)));
        }
    }

    private boolean answers(String edge) {
        return chosen != null && chosen.isAnsweredBy(edge);
    }

    private static Optional<String> firstNotIn(List<String> edges, List<String> others) {
        return edges.stream().filter(edge -> !others.contains(edge)).findFirst();
    }

    private WitnessTerm wanted(long number, List<String> edges) {
        return new WitnessTerm(number, edges, wantedLease(), settings.ride());
    }

    private Duration wantedLease() {
        return shortLease.atLeast(settings.witnessLease());
    }

    private List<OpenTerm> open() {
        return Stream.concat(present(acknowledgedRide, unsettledRide, chosen, candidate), ridden.stream())
                .distinct()
                .toList();
    }

    private static boolean ridesOut(@Nullable OpenTerm term) {
        return term != null && term.id.ridesOut();
    }

    private static Stream<OpenTerm> present(@Nullable OpenTerm... terms) {
        return Stream.of(terms).filter(Objects::nonNull);
    }
}
