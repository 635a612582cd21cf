package lamplighter.protocol.agent.slots;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.BucketHealth;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.VolumeMark;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.LoadNews;
import lamplighter.protocol.state.beat.Readiness;
import lamplighter.protocol.state.beat.Starts;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.budget.Budget;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.link.HeirNote;
import lamplighter.protocol.state.roster.ExpectedRoster;
import lamplighter.protocol.state.roster.InitialBindings;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Receipt;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.Sequences;
import lamplighter.protocol.state.roster.WriteTrouble;
import org.jspecify.annotations.Nullable;

/** Reconciles one incarnation with the roster: it claims the slots of which it is the heir, and hands over the rest. */
public final class Holdings {
    /** What the holdings need from their incarnation. */
    public interface Host {
        boolean leaseRunning();

        boolean isRidingOut();

        /** The latest version of the catalog that an edge has told of. */
        long newestCatalog();

        void beatSoon();

        /** Runs the task once the next beat has landed, unless one has had to wait out an outage since then. */
        void ifBeatsAreSteady(LocalTick since, Runnable task);

        /** The slot was claimed, closed, reopened or given up, or one of its apps was fenced. */
        void changed(int slot);

        /** Through an edge. It may be lost. */
        void sendToMember(int number, HeirNote note);
    }

    /** A claim hangs once it has had no verdict for this many times the wait before a call is sent again. */
    private static final int HANGING_IN_RESENDS = 8;

    /** Whatever keeps a claim from its verdict for this long, the rest of the deadline is for a standby. */
    private static final Duration CLAIM_OVERDUE = Deadlines.REBOUND.dividedBy(3);

    /** Throttled copies count here. When every box is throttled, a few in a row are only bad luck. */
    private static final int COPIES_WHEN_OVERDUE = 2 * Claim.COPIES_IN_VAIN;

    /** The owner reads the roster and writes the release, and some calls are slow. */
    private static final int RELEASE_IN_CALLS = 4;

    /** About: its binding has just changed, or the keeper of its copy has slots enough. */
    private static final int ONE_LACKS_A_COPY_IN = 4;

    /** How often an heir looks whether the owner of a lost binding has written it back. */
    private static final Duration LOST_RETRY = Duration.ofSeconds(10);

    private final Context context;
    private final Scheduler agentsThread;
    private final Owner self;
    private final RosterFollower follower;
    private final ExpectedRoster expected;
    private final Apps apps;
    private final Mover mover;
    private final Host host;
    private final Budget budget;
    private final OpenSlots openSlots;
    private final SlotReads reads;
    private final BindingChecks checks;
    private final StatePages pages;
    private final PageUpkeep pageUpkeep;
    private final PageChecks pageChecks;
    private final SlotCatalog catalog;
    private final MembersUpkeep membersUpkeep;
    private final StartReport startReport;
    private final Preparation preparation;
    private final StandingHeirs standingHeirs;
    private final KeptImages keptImages;
    private final BindingCopies copies;
    private final TakerBeats takerBeats;
    private final Trials trials;
    private final StartGate startGate;

    private final WriteProbe writeProbe;
    private final BindingAccess access;
    private final AblePeers ablePeers;
    private final HangingKeys hangingKeys;
    private final DisownedSlots disowned;
    private final UntoldClaims untold;
    private final FormerSlots former;
    private final SaveEvidence saves;
    private final OwnershipContext ownership = new Shared();
    private final Map<Integer, Claim> claims = new TreeMap<>();
    private final NavigableMap<Integer, Holding> held = new ConcurrentSkipListMap<>();
    private final Set<Integer> awaitingRetry = new HashSet<>();
    private final Set<Integer> deferred = new TreeSet<>();

    private final long floor;
    private Roster reconciled;
    private boolean emptying;
    private @Nullable LocalTick askedToStopAt;
    private boolean holdsWrites;
    private boolean wasStuck;
    private boolean claimHangs;

    /**
     * @param known the roster that the box knew before the one that admitted it
     * @param seen what the box has seen of each binding, which this keeps up to date
     */
    public Holdings(
            Context context,
            Scheduler agentsThread,
            Owner self,
            RosterFollower follower,
            Roster known,
            Map<Integer, SeenBinding> seen,
            Apps apps,
            PageCache pageCache,
            Mover mover,
            Host host) {
        this.context = context;
        this.agentsThread = agentsThread;
        this.self = self;
        this.follower = follower;
        this.apps = apps;
        this.mover = mover;
        this.host = host;
        reconciled = known;
        floor = follower.roster().floor();
        expected = new ExpectedRoster(follower::roster);
        budget = new Budget(context, () -> follower.roster().timings(), () -> host.leaseRunning() && !holdsWrites);
        openSlots = new OpenSlots(context, held::containsKey, this::claimIfOpen);
        reads = new SlotReads(context, follower, seen, new PeerSequences(budget.as(Priority.CLAIM), expected::get));
        pages = new StatePages(budget.as(Priority.COMMIT), agentsThread, pageCache);
        catalog = new SlotCatalog(context, budget);
        membersUpkeep = new MembersUpkeep(ownership);
        pageUpkeep = new PageUpkeep(ownership, this::isSettled, held::containsKey);
        pageChecks = new PageChecks(ownership);
        startReport = new StartReport(context, host);
        preparation = new Preparation(ownership, told -> saves().hear(told));
        standingHeirs = new StandingHeirs(ownership, held, host::sendToMember);
        copies = new BindingCopies(ownership);
        keptImages = new KeptImages(ownership, copies, host::sendToMember);
        takerBeats = new TakerBeats(context, budget);
        trials = new Trials(ownership);
        startGate = new StartGate(ownership);

        access = new BindingAccess(ownership, Binding.NO_SLOT, host::beatSoon);
        hangingKeys = new HangingKeys(ownership, host::beatSoon);
        ablePeers = new AblePeers(ownership);
        disowned = new DisownedSlots(ownership, host::beatSoon);
        untold = new UntoldClaims(ownership);
        saves = new SaveEvidence(ownership, host::sendToMember);
        former = new FormerSlots(budget.as(Priority.COMMIT), reads);
        writeProbe = new WriteProbe(context, follower, host::beatSoon);
        checks = new BindingChecks(ownership, held);
        reads.checkFormer(self.box(), budget.as(Priority.COMMIT));
    }

    /** Any thread may ask. */
    public @Nullable Holding get(int slot) {
        return held.get(slot);
    }

    /** Any thread may ask. */
    public Collection<Holding> all() {
        return held.values();
    }

    /** Never once a rollback is found: a drain that ended before the next task would drop the proof with the incarnation. */
    public boolean isEmpty() {
        return held.isEmpty() && claims.isEmpty() && !reads.hasFoundRollback();
    }

    /** As {@link Apps#useVolumes}. */
    public boolean useVolumes() {
        return apps.useVolumes();
    }

    /** Whether nothing is being claimed here, and the rest of the fleet is about done too. */
    public boolean isSettled() {
        return !isClaiming() && budget.fleetNeeds().compareTo(Duration.ofSeconds(1)) <= 0;
    }

    /**
     * Whether its claims will be late: its path to the bucket is too slow, or one of them hangs while its beats land. That
     * only brings in standbys, so it is said before the box is known to be {@linkplain BindingAccess stuck}.
     *
     * @param beatsSteadySince since when no beat has had to wait out an outage
     */
    public boolean isBehind(LocalTick beatsSteadySince) {
        BucketHealth health = context.bucketHealth();
        Duration hanging = health.resendAfter().multipliedBy(HANGING_IN_RESENDS);
        // A throttle holds up every box alike. Only those of writes are known by their prefix.
        boolean throttled = health.throttling(context.now()) || health.throttledLately(context.now());
        boolean toBlame = context.elapsed(beatsSteadySince.orLater(health.bindingThrottledAt()), hanging)
                && claims.values().stream()
                        .anyMatch(claim -> throttled ? claim.isWritingInVainFor(hanging) : claim.isCallingFor(hanging));
        // The waits above grow with a brown-out and with a throttle, and the deadline does not.
        boolean overdue = context.elapsed(beatsSteadySince, hanging)
                && claims.values().stream()
                                .mapToLong(claim -> claim.copiesInVainFor(CLAIM_OVERDUE))
                                .sum()
                        >= COPIES_WHEN_OVERDUE;
        // One late beat must not take it back, or standbys would hand their slots to a box that cannot claim them.
        claimHangs = toBlame
                || overdue
                || (claimHangs && claims.values().stream().anyMatch(claim -> claim.isCallingFor(BucketHealth.OUTAGE)));
        return claimHangs
                || access.isStuck()
                || deferred.stream().anyMatch(slot -> hangingKeys.fails(slot) && ownership.shouldHold(slot))
                || (health.isLagging() && isClaiming());
    }

    private boolean isClaiming() {
        return claims.values().stream().anyMatch(claim -> claim.requestsLeft() > 0);
    }

    /** It has the {@link #load} as it is now. */
    public void beatSent(Beat beat) {
        untold.beatSent(beat);
    }

    /** Those that are worth listing, and those that came here failing. */
    public List<AppLoad> listedApps() {
        return AppLoad.withInherited(
                apps.load().stream().map(this::withBlame).toList(),
                held.values().stream().flatMap(Holding::inheritedFailures));
    }

    private AppLoad withBlame(AppLoad load) {
        Holding holding = held.get(load.slot());
        AppId id = load.id();
        return load.trouble() != null
                        && id != null
                        && holding != null
                        && holding.faults().has(id)
                ? load.asItsOwnFault()
                : load;
    }

    public Beat.Load load() {
        long digest = held.values().stream()
                .filter(Holding::awaitsNoRider)
                .mapToLong(holding -> Beat.Load.digestOf(holding.slot()))
                .sum();
        List<AppLoad> listed = AppLoad.withOthers(
                listedApps(), takerWaits().flatMap(wait -> wait.apps().stream()).map(AwakeApp::load));
        return new Beat.Load(
                held.size(),
                digest,
                apps.usage()
                        .withFullVolumes(held.values().stream()
                                .flatMap(Holding::fullVolumes)
                                .map(AppRef::name)
                                .toList()),
                listed,
                startReport.of(held.values()),
                held.values().stream()
                        .flatMap(holding -> holding.handover().kept().stream())
                        .toList(),
                held.values().stream()
                        .flatMap(holding -> holding.handover().closed().stream())
                        .toList(),
                new WriteTrouble(access.isStuck(), disowned.all(), null).orNull(),
                hangingKeys.said(),
                access.isProven(),
                LoadNews.IDLE,
                sequences(),
                preparation.hasOrphansToWake() || apps.hasOrphansToStart(),
                readiness(),
                standingHeirs.keepersOfCopies(),
                saves.besides(listed));
    }

    private @Nullable Readiness readiness() {
        return !apps.prepares()
                ? null
                : new Readiness(
                        standingHeirs.stated(),
                        preparation.stated(),
                        takerWaits()
                                .flatMap(wait -> wait.stated(standingHeirs::readyFor).stream())
                                .toList());
    }

    private Stream<TakerWait> takerWaits() {
        return held.values().stream().flatMap(holding -> holding.handover().takerWait().stream());
    }

    public void heard(int member, HeirNote note) {
        switch (note) {
            case HeirNote.Keep keep -> keptImages.heard(member, keep);
            case HeirNote.Keeping keeping -> standingHeirs.heard(member, keeping);
            case HeirNote.Saved saved -> saves.hear(saved.saves());
        }
    }

    public SaveEvidence saves() {
        return saves;
    }

    /** The agent is shutting down, so its slots wait for their takers only for so long from now. */
    public void askedToStop() {
        askedToStopAt = context.now();
    }

    private @Nullable Sequences sequences() {
        var bySlot = new TreeMap<Integer, Long>();
        held.forEach((slot, holding) -> bySlot.put(slot, holding.binding().ownersSequence()));
        former.all().keySet().forEach(slot -> bySlot.put(slot, reads.sequenceSeen(slot)));
        return Sequences.of(floor, bySlot);
    }

    /** Whether the receipt, if it is authentic, gives this box a slot that it has not heard of. */
    public boolean inheritsBy(Receipt.Seals seals) {
        return expected.isNewsFor(self.number(), seals);
    }

    /** Claims what the receipt gives this box, before the roster says so. */
    public void inherit(Receipt.Seals seals) {
        expected.add(seals);
        reconcile();
    }

    /** What an edge's visitors have seen of these bindings. No older version is claimed. */
    public void hear(Sequences seen) {
        reads.peers().hear(seen);
    }

    public void hear(VolumeMark seen) {
        apps.volumeWasSaved(seen);
    }

    public void reconcile() {
        Roster roster = expected.get();
        List<Roster.Move> moves = roster.movesSince(reconciled);
        int[] standbys = roster.standbysSince(reconciled).toArray();
        int requests = requestsFor(roster, moves, standbys.length);
        budget.fleetGiven(requests, 3 * roster.slots() + roster.members().size());
        if (!roster.departures().equals(reconciled.departures())) {
            budget.memberLeft();
        }
        reconciled = roster;
        access.rosterChanged(roster.members().stream().anyMatch(Member::isStuck));
        startGate.follow(roster);
        Member own = roster.member(self.number());
        openSlots.follow(roster, moves, own != null && roster.isDrained(own.profile()));
        List.copyOf(claims.values()).forEach(Claim::rosterChanged);
        held.values().forEach(this::review);
        claimMoved(roster, moves);
        IntStream.of(standbys)
                .filter(slot -> roster.standbyNumber(slot) == self.number())
                .forEach(this::claimOrphan);
        if (requests > 0) {
            int releases = (int) held.keySet().stream()
                    .filter(slot -> !ownership.shouldHold(slot))
                    .count();
            budget.ownPart(
                    claims.values().stream().mapToInt(Claim::requestsLeft).sum(), releases);
            budget.standingBy(claims.size(), (int)
                    follower.roster().standbysSince(Roster.EMPTY).count());
        }
    }

    /** A member releases its slots in order, spread over the time that the fleet needs, and each heir follows it. */
    private void claimMoved(Roster roster, List<Roster.Move> moves) {
        var releases = new HashMap<Integer, Integer>();
        moves.forEach(move -> releases.merge(move.from(), 1, Integer::sum));
        var turns = new HashMap<Integer, Integer>();
        for (Roster.Move move : moves) {
            int turn = turns.merge(move.from(), 1, Integer::sum);
            if (move.to() != self.number()) {
                continue;
            }
            InitialBindings blanks = roster.blankOf(move);
            Member releaser = move.from() == self.number() ? null : roster.member(move.from());
            if (blanks != null) {
                claimIfDue(move.slot(), claim -> claim.startUnread(blanks));
            } else if (releaser == null) {
                claimOrphan(move.slot());
            } else {
                Duration wait = Spans.times(budget.fleetNeeds(), (double) turn / releases.getOrDefault(move.from(), 1))
                        .plus(Spans.times(context.bucketHealth().latency(), RELEASE_IN_CALLS));
                claimIfDue(move.slot(), claim -> claim.startAfter(releaser, wait));
            }
        }
    }

    private void claimOrphan(int slot) {
        BindingCopies.Copy copy = copies.take(slot);
        claimIfDue(slot, copy == null ? Claim::queue : claim -> claim.startFrom(copy));
    }

    private void claimIfOpen(int slot) {
        if (follower.roster().isOpenToAll(slot)) {
            claimIfDue(slot, Claim::queue);
        }
    }

    /** What the moves and the standbys' reads cost the whole fleet. */
    private int requestsFor(Roster roster, List<Roster.Move> moves, int standbys) {
        int requests = StandingHeirs.keepBindings(roster) ? Math.ceilDiv(standbys, ONE_LACKS_A_COPY_IN) : standbys;
        for (Roster.Move move : moves) {
            boolean known = roster.blankOf(move) != null || reconciled.standbyNumber(move.slot()) == move.to();
            requests += known ? 1 : 2;
            requests += roster.member(move.from()) == null ? 0 : 1;
        }
        return requests;
    }

    /** Completes once the bucket has every page of these slots of which this box has a copy. */
    public CompletableFuture<Void> writeBackLostPages() {
        return pageChecks.checkLast(held.values(), () -> false).thenAccept(_ -> {});
    }

    /** While so, no commit, claim or handover begins. */
    public void holdWrites(boolean holds) {
        if (holdsWrites && !holds) {
            budget.wake();
        }
        holdsWrites = holds;
    }

    /** Whether no slot is changing hands or has an order but a fence, and the stored roster says all that the box has acted on. */
    public boolean isSteady() {
        return expected.get().equals(follower.roster())
                && disowned.isEmpty()
                && (deferred.isEmpty() || !access.isStuck())
                && held.values().stream().allMatch(Holding::isSteady);
    }

    /** Whether no write or claim is under way for any slot. */
    public boolean isAtRest() {
        return held.values().stream().allMatch(Holding::isAtRest)
                && claims.values().stream().noneMatch(claim -> claim.isCallingFor(Duration.ZERO))
                && !reads.hasFoundRollback();
    }

    public List<Integer> leftToOthers() {
        return List.copyOf(deferred);
    }

    /** For each of the {@link FormerSlots}, the generation at which it left. */
    public Map<Integer, Long> formerSlots() {
        return new TreeMap<>(former.all());
    }

    /** Takes over what an earlier agent held. It calls the bucket only from a later task. */
    public void restore(
            List<Holding.Saved> saved,
            Starts starts,
            boolean stuck,
            List<Integer> leftToOthers,
            Map<Integer, Long> formerSlots) {
        formerSlots.forEach(former::add);
        deferred.addAll(leftToOthers);
        leftToOthers.forEach(hangingKeys::inheritFailure);
        startReport.restore(starts);
        if (stuck) {
            access.inheritStuck();
        }
        saved.forEach(holding -> held.put(holding.binding().slot(), new Holding(ownership, holding)));
        context.scheduler().execute(() -> {
            held.values().forEach(pageUpkeep::claimed);
            List.copyOf(held.values()).forEach(Holding::proceed);
            Roster roster = follower.roster();
            IntStream.range(0, roster.slots())
                    .filter(slot ->
                            roster.heirNumber(slot) == self.number() || roster.standbyNumber(slot) == self.number())
                    .forEach(slot -> claimIfDue(slot, Claim::queue));
        });
    }

    /** The lease runs again. */
    public void resume() {
        budget.wake();
        preparation.wakeDue();
        held.values().forEach(Holding::proceed);
    }

    /** @param steadySince since when no beat has had to wait out an outage */
    public void beatLanded(long beat, LocalTick steadySince) {
        writeProbe.beatLanded();
        budget.slowBeatsIfNeeded();
        context.scheduler().execute(() -> {
            untold.beatLanded(beat);
            reviewAccess(steadySince);
            standingHeirs.review();
            keptImages.review();
            copies.review();
            if (isSettled()) {
                membersUpkeep.review(held.values(), host.newestCatalog());
            }
        });
    }

    /** Gives up the slots that this box keeps dark, or keeps from committing, because it cannot write their bindings. */
    private void reviewAccess(LocalTick beatsSteadySince) {
        Duration span =
                context.bucketHealth().resendAfter().multipliedBy((long) HANGING_IN_RESENDS * access.patience());
        List<Holding> holdings = List.copyOf(held.values());
        List<Holding> hanging =
                holdings.stream().filter(holding -> holding.hangsFor(span)).toList();
        access.beatLanded(
                !hanging.isEmpty() || claims.values().stream().anyMatch(claim -> claim.hangsFor(span)),
                beatsSteadySince);
        ablePeers.review(access.isStuck(), held.keySet().stream());
        // Neither a fault on every key nor a busy bucket's throttle says anything about one key.
        hangingKeys.review(access.isStuck() || access.patience() > 1 ? List.of() : hanging, beatsSteadySince);
        if (context.elapsed(beatsSteadySince, DisownedSlots.PATIENCE)) {
            holdings.forEach(Holding::disownIfDark);
            if (access.isStuck()) {
                claims.values().forEach(Claim::disownIfUnknown);
            }
            hanging.stream()
                    .filter(holding -> ownership.peerCouldTake(holding.slot()))
                    .forEach(Holding::giveUp);
        }
        if (wasStuck) {
            holdings.forEach(Holding::proceed);
        }
        wasStuck = access.isStuck();
        List<Integer> due =
                deferred.stream().filter(slot -> !leavesToOthers(slot)).toList();
        due.forEach(deferred::remove);
        due.forEach(slot -> claimIfDue(slot, Claim::queue));
    }

    private boolean leavesToOthers(int slot) {
        return access.isStuck() || (hangingKeys.fails(slot) && ablePeers.mightTake(slot));
    }

    public void wanted(int slot) {
        Claim claim = claims.get(slot);
        if (claim != null) {
            claim.wanted();
        }
    }

    /** An edge says that the slot's binding may have an order. */
    public void look(int slot) {
        Holding holding = held.get(slot);
        if (holding != null) {
            holding.look();
        }
    }

    /** An edge has listed the bindings. */
    public void listed(Map<Integer, String> tags) {
        checks.listed(tags);
    }

    /** Hands everything over, whether or not it has another heir. */
    public void empty() {
        if (!emptying) {
            emptying = true;
            reconcile();
        }
    }

    public void abandon() {
        held.values().forEach(Holding::abandon);
        held.clear();
    }

    private void review(Holding holding) {

        if (!ownership.shouldHold(holding.slot())) {
            holding.handOver(() -> ownership.shouldHold(holding.slot()) ? null : whyLeaving());
        }
        holding.proceed();
    }

    private boolean isLeaving(Roster roster) {
        Member member = roster.member(self.number());
        return member == null || member.state() != BoxState.SERVING || roster.isDrained(member.profile());
    }

    private boolean mayRun(Roster roster, int slot) {
        Member member = roster.member(self.number());
        return member != null && member.profile().meets(roster.classOf(slot).constraint());
    }

    /** Whether this box holds a slot whose apps it may not run, and the heir may. That heir must get another try. */
    private boolean keepsDark(Roster roster, int slot) {
        Member heir = roster.heir(slot);
        return held.containsKey(slot)
                && !mayRun(roster, slot)
                && heir != null
                && !heir.isStuck()
                && heir.profile().meets(roster.classOf(slot).constraint());
    }

    /** One that is only drained serves a slot that no other box can. */
    private boolean isEnding(Roster roster) {
        Member member = roster.member(self.number());
        return member == null || member.state() == BoxState.DRAINING || member.state() == BoxState.EVICTED;
    }

    private Handover.Reason whyLeaving() {
        Member member = follower.roster().member(self.number());
        if (emptying || member == null) {
            return new Handover.Reason("it was shutting down", true, apps.prepareLead());
        } else if (follower.roster().isDrained(member.profile())) {
            return Handover.Reason.DRAINED;
        }
        // Nobody empties a box on probation, so a slot that leaves it may be going for one app's sake.
        return member.state() == BoxState.SERVING
                        || member.state() == BoxState.PROBATION
                        || member.state() == BoxState.UNTRIED
                ? Handover.Reason.REBALANCING
                : new Handover.Reason(
                        "it was " + member.state().text(),
                        true,
                        member.state() == BoxState.DRAINING || member.state() == BoxState.SLOW
                                ? apps.prepareLead()
                                : TakerWait.HEAD_START);
    }

    private void claimIfDue(int slot, Consumer<Claim> start) {
        if (leavesToOthers(slot) && (disowned.generationOf(slot) > 0 || deferred.contains(slot))) {
            deferred.add(slot); // A claim that landed unanswered would take the slot from the standby.
        } else if (ownership.shouldHold(slot)
                && !held.containsKey(slot)
                && !claims.containsKey(slot)
                && !awaitingRetry.contains(slot)) {
            var claim = new Claim(ownership, slot, holding -> {
                Claim ended = requireNonNull(claims.remove(slot));
                if (holding != null) {
                    held.put(slot, holding);
                    former.remove(slot);
                    if (holding.awaitsNoRider()) {
                        ownership.apps().claimed(slot, holding.binding().sequence());
                    }
                    pageUpkeep.claimed(holding);
                    holding.inquest().begin();
                    untold.add(holding, ended.isFirstHeirs());
                    review(holding);
                } else if (reads.isLost(slot)) {
                    retryLater(slot);
                }
                host.changed(slot);
                preparation.claimEnded(slot, holding);
            });
            claims.put(slot, claim);
            start.accept(claim);
        }
    }

    private void retryLater(int slot) {
        awaitingRetry.add(slot);
        context.after(LOST_RETRY, () -> {
            awaitingRetry.remove(slot);
            claimIfDue(slot, Claim::queue);
        });
    }

    private final class Shared implements OwnershipContext {
        @Override
        public Context context() {
            return context;
        }

        @Override
        public Scheduler agentsThread() {
            return agentsThread;
        }

        @Override
        public Owner self() {
            return self;
        }

        @Override
        public RosterFollower follower() {
            return follower;
        }

        @Override
        public Apps apps() {
            return apps;
        }

        @Override
        public Budget budget() {
            return budget;
        }

        @Override
        public SlotReads reads() {
            return reads;
        }

        @Override
        public StatePages pages() {
            return pages;
        }

        @Override
        public SlotCatalog catalog() {
            return catalog;
        }

        @Override
        public PageUpkeep pageUpkeep() {
            return pageUpkeep;
        }

        @Override
        public PageChecks pageChecks() {
            return pageChecks;
        }

        @Override
        public StartReport startReport() {
            return startReport;
        }

        @Override
        public void fenced(Holding holding) {
            host.changed(holding.slot());
        }

        @Override
        public Preparation preparation() {
            return preparation;
        }

        @Override
        public TakerBeats takerBeats() {
            return takerBeats;
        }

        @Override
        public Mover mover() {
            return mover;
        }

        @Override
        public boolean mustStopWithin(Duration span) {
            return askedToStopAt != null
                    && context.elapsed(askedToStopAt, apps.prepareLead().minus(span));
        }

        @Override
        public Trials trials() {
            return trials;
        }

        @Override
        public StartGate startGate() {
            return startGate;
        }

        @Override
        public WriteProbe writeProbe() {
            return writeProbe;
        }

        @Override
        public DisownedSlots disowned() {
            return disowned;
        }

        @Override
        public boolean peerCouldTake(int slot) {
            return ablePeers.couldTake(slot) || hangingKeys.peerCouldTake(slot);
        }

        @Override
        public boolean leaseRunning() {
            return host.leaseRunning();
        }

        @Override
        public void beatSoon() {
            host.beatSoon();
        }

        @Override
        public boolean isRidingOut() {
            return host.isRidingOut();
        }

        @Override
        public Roster roster() {
            return expected.get();
        }

        @Override
        public boolean shouldHold(int slot) {
            Roster roster = roster();
            return !emptying
                    && (roster.heirNumber(slot) == self.number()
                            || roster.standbyNumber(slot) == self.number()
                            || (roster.isOpenToAll(slot)
                                    && !isLeaving(roster)
                                    && (!roster.lacksStandby(slot) || mayRun(roster, slot)))
                            || (openSlots.standsIn(slot, roster) && !isEnding(roster) && !keepsDark(roster, slot)));
        }

        @Override
        public boolean mayClose(int slot) {
            return emptying || !access.isStuck() || ablePeers.couldTake(slot);
        }

        @Override
        public void admissionChanged(Holding holding) {
            host.changed(holding.slot());
        }

        @Override
        public void over(Holding holding) {
            held.remove(holding.slot());
            former.add(holding.slot(), holding.binding().generation());
            pageUpkeep.over(holding);
            openSlots.released(holding.slot());
            claimIfDue(holding.slot(), Claim::queue);
            host.changed(holding.slot());
        }
    }
}
