package lamplighter.protocol.agent;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.protocol.agent.lease.BeatWriter;
import lamplighter.protocol.agent.lease.Lease;
import lamplighter.protocol.agent.lease.NameClaim;
import lamplighter.protocol.agent.lease.ShortLease;
import lamplighter.protocol.agent.lease.Vouching;
import lamplighter.protocol.agent.slots.Apps;
import lamplighter.protocol.agent.slots.Holding;
import lamplighter.protocol.agent.slots.Holdings;
import lamplighter.protocol.agent.slots.SeenBinding;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.KnownFormats;
import lamplighter.protocol.state.beat.Starts;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.link.HeirNote;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.DamageReport;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Receipt;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.Signed;
import lamplighter.protocol.warden.WardenRole;
import org.jspecify.annotations.Nullable;

/**
 * One life of a box in the fleet, from its first beat to its end. It joins the beats, the lease, the holdings and
 * the edges' links, all in one {@link Scope}, so that nothing of it acts after {@link #end}.
 */
final class Incarnation {
    /** What an incarnation needs from its agent. */
    interface Agent {
        boolean isDraining();

        @Nullable
        String complaint();

        /** The incarnation cannot go on. The agent calls {@link #end}. */
        void died(String cause);

        /** What the box has seen of each binding, in this life and earlier ones. */
        Map<Integer, SeenBinding> seenBindings();

        /** The same for its volumes. */
        List<Saves> seenSaves();

        /** The roster is about to change on this box's account, and no edge may be able to say so. */
        void expectNewHeirs();
    }

    private static final Duration DROP_CHECK = Duration.ofSeconds(3);

    private final Scope scope;
    private final Context context;
    private final Scheduler agentsThread;
    private final Profile profile;
    private final String id;
    private final RosterFollower follower;
    private final Surroundings surroundings;
    private final Apps apps;
    private final Agent agent;
    private final BeatComposer composer;
    private final BeatWriter beatWriter;
    private final LeaseKeeper keeper;
    private final Lease lease;
    private final Reachability reachability;
    private final Strikes strikes;
    private final Condition condition;
    private final EdgeSessions edgeSessions;
    private final RosterQueries queries;
    private final Vouching vouching;
    private final WardenRole warden;
    private Roster known;
    private @Nullable Owner self;
    private volatile @Nullable Holdings holdings;
    private @Nullable Rest rest;

    Incarnation(
            Context outer,
            String id,
            Profile profile,
            NameClaim.Vacancy vacancy,
            RosterFollower follower,
            WardenRole warden,
            ShortLease shortLease,
            Surroundings surroundings,
            Agent agent) {
        scope = new Scope(outer);
        context = scope.context();
        agentsThread = outer.scheduler();
        this.profile = profile;
        this.follower = follower;
        this.surroundings = surroundings;
        apps = surroundings.apps();
        this.agent = agent;
        this.id = id;
        known = follower.roster();

        beatWriter = new BeatWriter(context, profile.box(), id, vacancy.tag(), new ForBeatWriter());
        edgeSessions = new EdgeSessions(scope, id, new ForEdgeSessions());
        keeper = new LeaseKeeper(
                scope,
                id,
                follower,
                beatWriter,
                edgeSessions,
                warden.withdrawals(),
                shortLease,
                apps,
                this::leaseConfirmed);
        lease = keeper.lease;
        vouching = keeper.vouching;
        composer = new BeatComposer(context, id, profile, vacancy, follower, lease);
        reachability = new Reachability(context, beatWriter, lease, follower);
        strikes = new Strikes(context, vacancy.strikes(), vacancy.since());
        condition = new Condition(context, strikes);
        this.warden = warden;
        warden.onWritesWanted(scope.whileOpen(this::probeWrites));
        // A warden writes on what it has read. A box with no lease must find out whether it can read at all.
        queries = new RosterQueries(
                outer, follower, edgeSessions, surroundings.signer(), () -> lease.runsOnBeats() && !warden.isOn());
    }

    String id() {
        return id;
    }

    /** Nothing that is started in it outlives the incarnation. */
    Context context() {
        return context;
    }

    /** Null until admitted. */
    @Nullable
    Member member() {
        return self == null ? null : follower.roster().member(self.number());
    }

    Lease lease() {
        return lease;
    }

    /** Null until admitted. Any thread may ask. */
    @Nullable
    Holdings holdings() {
        return holdings;
    }

    boolean hasLapsedFor(Duration span) {
        return keeper.hasLapsedFor(span);
    }

    LinkListener<ToBox> accept(Link<ToEdge> link) {
        return edgeSessions.accept(link);
    }

    void send(Predicate<String> edges, ToEdge message) {
        edgeSessions.send(edges, message);
    }

    void announce(Receipt receipt, Function<Signed, ToEdge> message) {
        Member member = member();
        if (member != null && !edgeSessions.edges().isEmpty()) {
            edgeSessions.sendAll(message.apply(Signed.by(member, surroundings.signer(), receipt)));
        }
    }

    RosterQueries queries() {
        return queries;
    }

    void start() {
        apps.setUnreachable(false);
        edgeSessions.start();
        apps.leaseExtended(id, LocalTick.LONG_AGO); // The guard can seal it from its first beat on.
        beatWriter.beatSoon();
    }

    /** As {@link Box#settle}, for a member. */
    @Nullable
    String settle() {
        return edgeSessions.standing().untried()
                ? "the edges have yet to reach it"
                : requireNonNull(rest).settle();
    }

    void carryOn() {
        if (rest != null) {
            rest.end();
        }
    }

    SavedBox save() {
        NameClaim.Vacancy first = composer.vacancy;
        // A probation that is over must not begin again.
        int stated = strikes.isOnProbation() || strikes.awaitsComparison()
                ? strikes.stated()
                : Math.min(1, strikes.stated());
        return new SavedBox(
                id,
                profile,
                known.epoch(),
                follower.revisionClock().save(),
                new NameClaim.Vacancy(
                        null, first.follows(), null, stated, first.since(), null, null, null, List.of(), first.lost()),
                composer.born,
                beatWriter.save(),
                lease.save(),
                vouching.counter(),
                requireNonNull(holdings).all().stream().map(Holding::saved).toList(),
                new TreeMap<>(agent.seenBindings()),
                agent.complaint(),
                condition.save(),
                holdings.load().starts(),
                edgeSessions.newestCatalog(),
                vouching.threeWitnessesAt(),
                holdings.leftToOthers(),
                holdings.formerSlots(),
                apps.lostWrites());
    }

    /** In place of {@link #start}. */
    void restore(SavedBox saved, Member member) {
        composer.born = saved.born();
        apps.inheritLostWrites(requireNonNullElse(saved.lostWrites(), List.of()));
        follower.revisionClock().restore(saved.revisions());
        beatWriter.restore(saved.beats());
        vouching.restore(saved.terms(), requireNonNullElse(saved.threeWitnessesAt(), LocalTick.LONG_AGO));
        lease.restore(saved.lease());
        var fitness = requireNonNullElse(saved.condition(), Condition.Saved.from(member.state(), context.now()));
        condition.restore(fitness);
        edgeSessions.restore(fitness.reported(), requireNonNullElse(saved.catalog(), -1L));
        admit(member)
                .restore(
                        saved.holdings(),
                        requireNonNullElse(saved.starts(), Starts.NONE),
                        member.isStuck(),
                        requireNonNullElse(saved.leftToOthers(), List.of()),
                        requireNonNullElse(saved.formerSlots(), Map.of()));
        context.scheduler().execute(() -> {
            apps.setUnreachable(isUnreachable());
            follow(follower.roster());
            beatWriter.beatSoon();
        });
    }

    /** As {@link #end}, but its lease and its holdings stand, since another agent carries it on. */
    void retire() {
        edgeSessions.dismiss();
        scope.close();
    }

    boolean isUnreachable() {
        return !edgeSessions.complainants().isEmpty();
    }

    void stateChanged() {
        beatWriter.beatSoon();
    }

    /** After each read of the roster, changed or not. */
    void rosterRead() {
        Roster roster = follower.roster();
        if (self != null && roster.hasLeft(self)) {
            Departure departure = roster.departure(id);
            wasSealed("the roster has dropped it" + (departure == null ? "" : ": " + departure.cause()));
            return;
        }
        if (self == null && roster.floor() > known.floor()) {
            agent.died("the bucket was recovered while it was joining, and may have lost its seal");
            return;
        }
        if (beatWriter.isSuspended()) {
            reachability.startAfresh();
            beatWriter.resume();
        }
        if (roster.epoch() != known.epoch()) {
            follow(roster);
        }
    }

    void end() {
        lease.end();
        DamageReport report = follower.report();
        if (report != null) { // The halt may take longer to land than this box's lease lasts.
            edgeSessions.sendAll(new ToEdge.Damage(report));
        }
        edgeSessions.dismiss();
        scope.close();
        if (holdings != null) {
            holdings.abandon();
        }
    }

    private void follow(Roster roster) {
        Member member = self == null ? roster.named(profile.box()) : null;
        if (member != null && member.incarnation().equals(id)) {
            admit(member);
            context.report(Event.JOINED, "joined as incarnation %s in epoch %d".formatted(id, member.admitted()));
            reachability.startAfresh();
            edgeSessions.admitted();
            // The lease begins with that beat, so that nothing is promised on a joiner's long one.
            beatWriter.beatSoon();
        }
        known = roster;
        if (holdings != null) {
            holdings.reconcile();
            vouching.follow(roster.settings());
        }
        if (warden.isOn()) {
            edgeSessions.tellAll(); // Edges hear of a new epoch from its writer sooner than from their next poll.
        }
    }

    private Holdings admit(Member member) {
        self = member.asOwner();
        var held = new Holdings(
                context,
                agentsThread,
                self,
                follower,
                known,
                agent.seenBindings(),
                apps,
                surroundings.pages(),
                surroundings.mover(),
                new ForHoldings());
        holdings = held;
        held.saves()
                .inherit(Stream.concat(agent.seenSaves().stream(), composer.vacancy.saves().stream())
                        .toList());
        rest = new Rest(context, lease, beatWriter, vouching, held);
        return held;
    }

    private @Nullable String complaint() {
        if (holdings == null) {
            return agent.complaint();
        } else if (reachability.beatsInVain()) {
            // It can hand nothing over, and cannot tell whether anybody can read. A warden that can will seal it.
            if (!holdings.all().isEmpty()) {
                beatWriter.suspend();
            }
            return "its beats get through, and its reads of the roster do not";
        }
        return reachability.cannotRead()
                ? "its beats get through, and its reads of the roster do not"
                : agent.complaint();
    }

    private void probeWrites() {
        if (warden.wantsWrites()) {
            beatWriter.probe();
        }
    }

    /** Every edge sends it, and only the first copy is worth checking. */
    private void heardOfSeals(ToBox.Sealed notice) {
        Signed signed = notice.receipt();
        Holdings held = holdings;
        if (held != null) {
            Optional.ofNullable(notice.seen()).ifPresent(held::hear);
            Optional<Receipt.Seals> current = signed.read(Receipt.Seals.class, requireNonNull(follower.head()));
            if (current.isPresent() && notice.saved() != null) { // A recovery voids them.
                notice.saved().forEach(held::hear);
            }
            current.filter(seals ->
                            held.inheritsBy(seals) && signed.isByMemberOf(follower.roster(), surroundings.signer()))
                    .ifPresent(seals -> {
                        held.inherit(seals);
                        Optional.ofNullable(notice.wanted()).ifPresent(slots -> slots.forEach(held::wanted));
                    });
        }
    }

    /**
     * A roster with another floor may be that of a backup, restored elsewhere, so this box's own decides if it can be read. There is no
     * hurry then: a recovery of this fleet has waited out its leases.
     */
    private void heardOfDrop(ToBox.Dropped dropped) {
        Runnable obey = () -> wasSealed("an edge has read that the roster dropped it");
        if (Objects.equals(dropped.floor(), follower.roster().floor())) {
            obey.run();
        } else {
            follower.refreshAtOnce(context.after(DROP_CHECK, obey)::cancel);
        }
    }

    /**
     * A lease ends before its seal (rule 7), and a ride before the roster says that it has. If either still runs, the machine's clock has
     * hidden a pause. A ride may outlast the seal, since heirs wait for it.
     */
    private void wasSealed(String cause) {
        if (lease.runsOnBeats()
                || (lease.isRunning() && self != null && follower.roster().knowsStopped(self))) {
            context.report(
                    Event.LEASE_OVERRUN,
                    "it was sealed while its lease seemed to run, so its apps may have run beside their successors");
        }
        agent.died(cause);
    }

    private void leaseConfirmed() {
        reachability.leaseBegan();
        requireNonNull(holdings).resume();
    }

    private final class ForBeatWriter implements BeatWriter.Body {
        @Override
        public Beat compose(long sequence) {
            strikes.review(lease.runsOnBeats(), follower.roster(), self != null);
            Beat beat = composer.compose(
                    sequence,
                    self,
                    condition.state(
                            agent.isDraining(),
                            complaint(),
                            edgeSessions.standing(),
                            holdings != null && holdings.isBehind(beatWriter.steadySince())),
                    strikes.stated(),
                    holdings == null
                            ? Beat.Load.NONE.with(composer.vacancy.sequences(), composer.vacancy.saves())
                            : holdings.load(),
                    vouching.beatSent(),
                    closingLead(),
                    new KnownFormats(apps.newestFormat(), edgeSessions.olderEdges()));
            if (holdings != null) {
                holdings.beatSent(beat);
            }
            return beat;
        }

        @Override
        public Duration closingLead() {
            return apps.closingLead();
        }

        @Override
        public Timings timings() {
            return follower.roster().timings();
        }

        /** The roster does not show how many others are joining too. */
        @Override
        public Duration retryGap() {
            return self == null
                    ? timings().beatPeriod(Timings.LONGEST_LEASE, false)
                    : timings().beatRetry();
        }

        @Override
        public void landed(long sequence) {
            surroundings.logbook().landed(id, sequence, context.now());
            vouching.beatLanded(sequence);
            probeWrites();
            if (holdings != null) {
                holdings.beatLanded(sequence, beatWriter.steadySince());
            }
        }

        @Override
        public void termsChanged() {
            if (self != null) {
                keeper.update();
            }
        }

        @Override
        public void sealed(String cause) {
            wasSealed(cause);
        }

        @Override
        public void stopped(String cause) {
            agent.died(cause);
        }

        @Override
        public void wentBack(String evidence) {
            follower.distrust(evidence);
        }
    }

    private final class ForHoldings implements Holdings.Host {
        @Override
        public boolean leaseRunning() {
            return lease.runsOnBeats();
        }

        /** A lease that has lapsed on late vouches is also off its beats, but only for one read of the roster. */
        @Override
        public boolean isRidingOut() {
            return keeper.isRidingOut();
        }

        @Override
        public long newestCatalog() {
            return edgeSessions.newestCatalog();
        }

        @Override
        public void beatSoon() {
            beatWriter.beatSoon();
        }

        @Override
        public void ifBeatsAreSteady(LocalTick since, Runnable task) {
            beatWriter.ifSteady(since, task);
        }

        @Override
        public void changed(int slot) {
            edgeSessions.slotChanged(slot);
        }

        @Override
        public void sendToMember(int number, HeirNote note) {
            String edge = edgeSessions.heardLast();
            edgeSessions.send(linked -> linked.equals(edge), new ToEdge.ForMember(number, note));
        }
    }

    private final class ForEdgeSessions implements EdgeSessions.Source {
        @Override
        public Profile profile() {
            return profile;
        }

        @Override
        public LocalTick leaseUntil() {
            return lease.until();
        }

        @Override
        public Roster roster() {
            return follower.roster();
        }

        @Override
        public LocalTick rosterReadAt() {
            return follower.readAt();
        }

        @Override
        public void reachChanged() {
            beatWriter.beatSoon();
            apps.setUnreachable(isUnreachable());
            agent.expectNewHeirs();
        }

        @Override
        public void standingChanged() {
            beatWriter.beatSoon();
        }

        @Override
        public Usage usage() {
            return apps.usage();
        }

        @Override
        public boolean hasOrphans() {
            return apps.hasOrphansToStart();
        }

        @Override
        public String release() {
            return profile.version();
        }

        @Override
        public List<AppLoad> apps() {
            return holdings == null ? List.of() : holdings.listedApps();
        }

        @Override
        public Collection<Holding> holdings() {
            return holdings == null
                    ? List.of()
                    : holdings.all().stream().filter(Holding::mayWake).toList();
        }

        @Override
        public @Nullable Holding holding(int slot) {
            Holding holding = holdings == null ? null : holdings.get(slot);
            return holding != null && holding.mayWake() ? holding : null;
        }

        @Override
        public void heard(String edge, ToBox message) {
            switch (message) {
                case ToBox.Hint hint -> {
                    Runnable hurry = scope.whileOpen(() -> {
                        if (holdings != null) {
                            hint.wanted().forEach(holdings::wanted);
                        }
                    });
                    queries.reach(edge, hint.epoch(), hurry);
                }
                case ToBox.RosterAnswer answer -> queries.answered(answer);
                case ToBox.Sealed sealed -> heardOfSeals(sealed);
                case ToBox.Listed listed -> {
                    if (holdings != null) {
                        holdings.listed(listed.tags());
                    }
                }
                case ToBox.Saved saved -> {
                    if (holdings != null) {
                        holdings.saves().hear(saved.saves());
                    }
                }
                case ToBox.Look look -> {
                    if (holdings != null) {
                        holdings.look(look.slot());
                    }
                }
                case ToBox.Vouch vouch -> vouching.received(edge, vouch);
                case ToBox.BeatQuery _ -> vouching.beatWanted(edge);
                case ToBox.Withdrawal withdrawal -> warden.withdrawn(edge, withdrawal);
                case ToBox.Silent silent -> warden.reportedSilent(edge, silent.box());
                case ToBox.Unanswering unanswering -> warden.reportedUnanswering(unanswering.box());
                case ToBox.FromMember passed -> {
                    if (holdings != null) {
                        holdings.heard(passed.from(), passed.note());
                    }
                }
                case ToBox.Dropped dropped -> heardOfDrop(dropped);
                case ToBox.Hello _, ToBox.CatalogQuery _ -> {}
            }
        }
    }
}
