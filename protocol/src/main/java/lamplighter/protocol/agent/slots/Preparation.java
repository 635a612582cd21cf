package lamplighter.protocol.agent.slots;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.Readiness;
import lamplighter.protocol.state.beat.Routed;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.binding.StateTree;
import lamplighter.protocol.state.budget.Job;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Deadlines;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Gets this box ready for the apps that it inherits. Their owner's beat names those that were awake. While its lease runs out, or
 * while it hands over, their state and definitions are fetched and they are prepared, the busiest first. After the claim, those
 * that were in use are woken with no visitor.
 *
 * <p>The beat is only a hint (rule 13). A wake passes the same fence as a request, with a generation that an edge could have sent.
 * The reads take the claims' turns, but only those that no claim wants.
 */
final class Preparation {
    /** The slots of one owner that come within this time share a read of its beat. */
    private static final Duration SHARED_FOR = Duration.ofSeconds(3);

    /** A slot that is still awaited after this long has its owner's beat read again. In a planned move that is done sooner. */
    private static final Duration FRESH_FOR = Duration.ofSeconds(20);

    /** Where its reads stand in the claims' queue. */
    private static final Duration BEHIND_CLAIMS = Duration.ofHours(1);

    /** Of the spare rate, for the whole fleet to read beats in beside its claims. */
    private static final double SPARE_SECONDS = 0.3;

    /** Claims that the fleet can make in this time are as good as done. */
    private static final Duration FEW_CLAIMS = Duration.ofMillis(100);

    /** Some boxes finish their claims this much later than the fleet is reckoned to. */
    private static final Duration STRAGGLERS = Duration.ofSeconds(1);

    private static final Duration LOOK_AGAIN = Duration.ofMillis(250);

    private static final int FETCHES_AT_ONCE = 4;
    private static final Duration RETRY_AFTER = Duration.ofSeconds(10);
    private static final int LONGEST_FAILURE = 300;

    /** What is known of one slot that this box expects. */
    private static final class Inheritance {
        final int slot;
        final Owner from;
        final Map<AppRef, Attempt> attempts = new LinkedHashMap<>();
        LocalTick askedAt = LocalTick.LONG_AGO;

        /** As its notices say. */
        boolean ownerServes;

        @Nullable
        List<AppLoad> awake;

        /** Of the runs in the owner's other slots. */
        List<Integer> othersAges = List.of();

        @Nullable
        Binding binding;

        @Nullable
        Holding holding;

        Inheritance(int slot, Owner from) {
            this.slot = slot;
            this.from = from;
        }

        Readiness.Arriving stated() {
            return new Readiness.Arriving(
                    slot,
                    from.number(),
                    attempts.values().stream()
                            .flatMap(attempt -> attempt.prepared().stream())
                            .toList(),
                    attempts.values().stream()
                            .flatMap(attempt -> Stream.ofNullable(attempt.failure))
                            .findFirst()
                            .orElse(null));
        }
    }

    /** What has become of the latest notice for one app. */
    private static final class Attempt {
        final Notice notice;

        /** An earlier attempt's, until this one has ended. */
        @Nullable
        String failure;

        @Nullable
        LocalTick endedAt;

        Attempt(Notice notice, @Nullable String failure) {
            this.notice = notice;
            this.failure = failure;
        }

        Optional<Readiness.Prepared> prepared() {
            return endedAt == null || failure != null
                    ? Optional.empty()
                    : Optional.of(new Readiness.Prepared(
                            notice.app().id(), notice.definition().version()));
        }

        /** An owner that serves on changes its binding with each commit, which is no reason to prepare again. */
        boolean isOutdatedBy(Notice next, LocalTick now) {
            return next.planned() != notice.planned()
                    || !next.definition().equals(notice.definition())
                    || (!next.planned() && !isSameVersion(next.binding(), notice.binding()))
                    || (failure != null
                            && endedAt != null
                            && endedAt.plus(RETRY_AFTER).isBefore(now));
        }
    }

    private record Fetch(Inheritance inheritance, Binding binding, AppRef app, AppLoad load) {}

    private final OwnershipContext ownership;
    private final Context context;
    private final Consumer<List<Saves>> saved;
    private final Map<Integer, Inheritance> bySlot = new TreeMap<>();

    /** By incarnation. */
    private final Map<String, CompletableFuture<Optional<Beat>>> beats = new HashMap<>();

    private final Queue<Fetch> toFetch =
            new PriorityQueue<>(Comparator.comparingInt(fetch -> -fetch.load().perMinute()));
    private int fetching;

    /** The members whose slots have standbys, as of that epoch. */
    private Set<Integer> withStandbys = Set.of();

    private long standbysEpoch;
    private LocalTick crowdedAt = LocalTick.LONG_AGO;

    /** @param saved is given what owners' beats tell of the volumes that this box expects */
    Preparation(OwnershipContext ownership, Consumer<List<Saves>> saved) {
        this.saved = saved;
        this.ownership = ownership;
        this.context = ownership.context();
    }

    /**
     * This box expects to inherit the slot from that owner. Repeating it costs nothing.
     *
     * @param binding null if it has not been read yet
     */
    void expect(Owner owner, int slot, @Nullable Binding binding) {
        if (!ownership.apps().prepares()) {
            return;
        }
        Inheritance inheritance = bySlot.get(slot);
        if (inheritance == null || !inheritance.from.equals(owner) || inheritance.holding != null) {
            if (inheritance != null) {
                ownership.apps().endNotices(slot, false);
            }
            inheritance = new Inheritance(slot, owner);
            bySlot.put(slot, inheritance);
        }
        boolean hasNews = hasNews(inheritance);
        if (hasNews) {
            inheritance.ownerServes = !inheritance.ownerServes;
            inheritance.askedAt = LocalTick.LONG_AGO;
        }
        if (binding != null && (hasNews || !isSameVersion(binding, inheritance.binding))) {
            inheritance.binding = binding;
            prepare(inheritance);
        }
        if (context.elapsed(inheritance.askedAt, isPlanned(inheritance) ? SHARED_FOR : FRESH_FOR)) {
            readAwakeApps(inheritance);
        }
    }

    /** Whether the owner has fallen silent, or has come back, since this box last {@linkplain #expect expected} the slot. */
    boolean hasNewsOf(int slot) {
        Inheritance inheritance = bySlot.get(slot);
        return inheritance != null && hasNews(inheritance);
    }

    private boolean hasNews(Inheritance inheritance) {
        return inheritance.ownerServes != (isPlanned(inheritance) && !isSilent(inheritance.from));
    }

    /** A slot that is on its way here gets no standby. But its owner's other slots do, and only silence explains that for a sound box. */
    private boolean isSilent(Owner owner) {
        Roster roster = ownership.roster();
        if (standbysEpoch != roster.epoch()) {
            standbysEpoch = roster.epoch();
            withStandbys = roster.standbysSince(Roster.EMPTY)
                    .mapToObj(roster::heirNumber)
                    .collect(toSet());
        }
        Member member = roster.member(owner.number());
        return withStandbys.contains(owner.number())
                && member != null
                && member.state() == BoxState.SERVING
                && !member.isStuck();
    }

    private void readAwakeApps(Inheritance inheritance) {
        Owner owner = inheritance.from;
        inheritance.askedAt = context.now();
        Futures.then(context.scheduler(), beatAfter(owner.box(), owner.incarnation()), found -> {
            List<AppLoad> onBox = found.filter(beat -> beat.incarnation().equals(owner.incarnation()))
                    .map(beat -> beat.load().apps())
                    .orElse(List.of());
            List<AppLoad> awake =
                    onBox.stream().filter(app -> app.slot() == inheritance.slot).toList();
            saved.accept(found.stream()
                    .flatMap(beat -> beat.saves().stream())
                    .flatMap(saves -> saves.in(slot -> slot == inheritance.slot))
                    .toList());
            // An owner that has stopped the apps for the handover lists none.
            if (inheritance.awake == null || !awake.isEmpty()) {
                inheritance.awake = awake;
                inheritance.othersAges = onBox.stream()
                        .filter(app -> app.slot() != inheritance.slot)
                        .flatMap(app -> Stream.ofNullable(app.routed()))
                        .map(Routed::age)
                        .toList();
                awake.forEach(app ->
                        app.toPrepare().ifPresent(ref -> ownership.apps().expect(ref, app.perMinute(), app.cost())));
                prepare(inheritance);
                wakeDue();
            }
        });
    }

    /**
     * For an app that is to join a slot which this box holds.
     *
     * @param ended gets any failure
     */
    void forOrder(Order.Prepare order, Binding binding, Consumer<Optional<String>> ended) {
        var notice = new Notice(
                order.app(),
                order.from(),
                true,
                new AppLoad(order.app().name(), order.app().id(), binding.slot(), 0, 0, 0, null, null),
                new AppTenure.State.Known(null, order.definition(), null, order.volume()),
                binding,
                binding.generation(),
                false,
                false);
        ownership
                .apps()
                .prepare(
                        notice,
                        failure -> context.scheduler().execute(() -> {
                            context.after(
                                    Order.USUAL_LIMIT, () -> ownership.apps().callOff(notice));
                            ended.accept(failure.map(why -> shortened("box %s could not prepare it: %s"
                                    .formatted(ownership.self().box(), why))));
                        }));
    }

    private static String shortened(String failure) {
        return Ascii.truncate(failure, LONGEST_FAILURE, "...");
    }

    /** For the beat, in which an owner that is to hand a slot over looks for this. */
    List<Readiness.Arriving> stated() {
        return bySlot.values().stream()
                .filter(one -> one.holding == null && isPlanned(one) && !one.attempts.isEmpty())
                .map(Inheritance::stated)
                .toList();
    }

    private boolean isPlanned(Inheritance inheritance) {
        Roster roster = ownership.roster();
        return !roster.hasLeft(inheritance.from) && roster.heirNumber(inheritance.slot) != inheritance.from.number();
    }

    /** @param holding null if the claim was given up */
    void claimEnded(int slot, @Nullable Holding holding) {
        Inheritance inheritance = bySlot.get(slot);
        if (inheritance != null && holding != null) {
            inheritance.holding = holding;
            wakeDue();
        } else if (inheritance != null) {
            bySlot.remove(slot);
            ownership.apps().endNotices(slot, false);
            ownership.pageUpkeep().forget(slot);
        }
    }

    /** Call it when a holding may have become free to wake its apps. */
    void wakeDue() {
        bySlot.values().removeIf(inheritance -> {
            Holding holding = inheritance.holding;
            if (holding == null) {
                return false;
            } else if (!holding.isOpen()) {
                ownership.apps().endNotices(holding.slot(), false);
                return true;
            } else if (inheritance.awake == null || !holding.mayWake() || !ownership.leaseRunning()) {
                return false;
            }
            Want reason = isOrphaned(inheritance) ? Want.FAILOVER : Want.VISITOR;
            if (reason == Want.FAILOVER) {
                inheritance.awake.forEach(app -> inheritFault(holding, app));
            }
            inheritance.awake.forEach(app -> wake(holding, app, inheritance, reason));
            ownership.apps().endNotices(holding.slot(), true);
            return true;
        });
    }

    /** One that has been asked for here may have answered already. */
    private static void inheritFault(Holding holding, AppLoad load) {
        String why = load.trouble();
        if (why != null && Boolean.TRUE.equals(load.ownFault())) {
            load.toPrepare()
                    .filter(app -> holding.held(app.id()) == null)
                    .ifPresent(app -> holding.faults().inherit(app, why));
        }
    }

    /** Whether a dead box has left this one apps that it has yet to wake. Past the deadline they no longer count. */
    boolean hasOrphansToWake() {
        return bySlot.values().stream()
                .anyMatch(one -> isOrphaned(one) && !context.elapsed(one.askedAt, Deadlines.REBOUND));
    }

    private boolean isOrphaned(Inheritance inheritance) {
        Departure gone = ownership.roster().departure(inheritance.from.incarnation());
        return gone != null && !gone.cause().equals(Departure.SHUT_DOWN);
    }

    /** The beat of a box whose incarnation has ended, which may be a successor's. Empty if it cannot be read at the first try. */
    CompletableFuture<Optional<Beat>> beatAfter(String box, String incarnation) {
        return beats.computeIfAbsent(incarnation, _ -> {
            var beat = new CompletableFuture<Optional<Beat>>();
            inSpareTurn(job -> job.context().bucket().get(Beat.key(box), null, result -> {
                job.end();
                context.after(SHARED_FOR, () -> beats.keySet().remove(incarnation));
                beat.complete(result instanceof GetResult.Found found ? Beat.decode(found.body()) : Optional.empty());
            }));
            return beat;
        });
    }

    private void wake(Holding holding, AppLoad app, Inheritance inheritance, Want reason) {
        Routed routed = app.routed();
        AppRef ref = app.toPrepare().orElse(null);
        if (ref != null && routed != null && app.wasInUse()) {
            Attempt attempt = inheritance.attempts.get(ref);
            boolean couldStartEarly = attempt != null
                    && attempt.prepared().isPresent()
                    && !attempt.notice.planned()
                    && !attempt.notice.isRisky();
            holding.inquest().inherits(ref, routed, inheritance.othersAges, reason == Want.FAILOVER, couldStartEarly);
            AppTenure tenure = holding.admit(routed.toward(ref, holding.binding()));
            if (tenure != null) {
                ownership.apps().wake(tenure, reason, app.perMinute());
            }
        }
    }

    private void prepare(Inheritance inheritance) {
        Binding binding = inheritance.binding;
        if (binding != null && inheritance.awake != null && inheritance.holding == null) {
            inheritance.awake.forEach(
                    app -> app.toPrepare().ifPresent(ref -> toFetch.add(new Fetch(inheritance, binding, ref, app))));
            fetchNext();
        }
    }

    private void fetchNext() {
        while (fetching < FETCHES_AT_ONCE && !toFetch.isEmpty()) {
            Fetch next = toFetch.remove();
            // Once it is claimed, a wake fetches what it needs.
            if (isCurrent(next) && next.inheritance().holding == null) {
                fetching++;
                Futures.then(
                        context.scheduler(),
                        new StateTree(next.binding(), this::readPage)
                                .find(next.app().id()),
                        state -> {
                            if (StatePages.asRead(state) instanceof AppTenure.State.Known known
                                    && !state.versions().isSuspended()
                                    && isCurrent(next)) {
                                give(next.inheritance(), noticeOf(next, known));
                            }
                            fetching--;
                            fetchNext();
                        });
            }
        }
    }

    private boolean isCurrent(Fetch fetch) {
        return fetch.inheritance().equals(bySlot.get(fetch.binding().slot()))
                && isSameVersion(fetch.binding(), fetch.inheritance().binding);
    }

    /** Two reads of one version are not equal, since apps' states are arrays. A new notice would end the app's early run. */
    private static boolean isSameVersion(Binding binding, @Nullable Binding other) {
        return other != null
                && binding.sequence() == other.sequence()
                && binding.write().equals(other.write());
    }

    private void give(Inheritance inheritance, Notice notice) {
        Attempt earlier = inheritance.attempts.get(notice.app());
        if (earlier != null && !earlier.isOutdatedBy(notice, context.now())) {
            return;
        }
        var attempt = new Attempt(notice, earlier == null ? null : earlier.failure);
        inheritance.attempts.put(notice.app(), attempt);
        ownership
                .apps()
                .prepare(
                        notice,
                        failure -> context.scheduler().execute(() -> {
                            attempt.failure = failure.map(why -> shortened("app %s: %s".formatted(notice.app(), why)))
                                    .orElse(null);
                            attempt.endedAt = context.now();
                        }));
    }

    private Notice noticeOf(Fetch fetch, AppTenure.State.Known state) {
        Roster roster = ownership.roster();
        Binding binding = fetch.binding();
        Owner from = fetch.inheritance().from;
        Binding claimed = binding.next("")
                .claim(ownership.self(), roster, "", binding.since())
                .finish();
        Routed routed = fetch.load().routed();
        Member owner = roster.hasLeft(from) ? null : roster.member(from.number());
        return new Notice(
                fetch.app(),
                from,
                fetch.inheritance().ownerServes,
                fetch.load(),
                state,
                binding,
                routed == null
                        ? claimed.generation()
                        : routed.toward(fetch.app(), claimed).generation(),
                binding.rider(roster).isPresent()
                        || (owner != null && roster.longestRideOf(owner).isPositive()),
                isRisky(fetch, state.definition(), roster));
    }

    /** An heir that died of an early run would be in no slot's chain of deaths, and would pass for chance. */
    private boolean isRisky(Fetch fetch, Definition next, Roster roster) {
        Routed routed = fetch.load().routed();
        StoreTime now = ownership.follower().storeNow();
        return routed == null
                || !routed.hasOutlived(next.version(), Inquest.harmlessAfter(roster))
                || roster.isOpenToAll(fetch.binding().slot())
                || fetch.binding()
                        .suspicion()
                        .wouldConcern(fetch.app().id(), routed.ages(), fetch.inheritance().from, roster, now);
    }

    private void inSpareTurn(Consumer<Job> work) {
        ownership.budget().enqueue(Priority.CLAIM, context.now().plus(BEHIND_CLAIMS), 0, job -> {
            if (hasRoom()) {
                work.accept(job);
            } else {
                job.end();
                context.after(LOOK_AGAIN, () -> inSpareTurn(work));
            }
        });
    }

    /** When a large fleet loses a site, all heirs' reads together would throttle the seals and the claims. They then come after those. */
    private boolean hasRoom() {
        Roster roster = ownership.roster();
        double affordable = SPARE_SECONDS * roster.timings().spareRate();
        long owners = bySlot.values().stream()
                .map(inheritance -> inheritance.from)
                .distinct()
                .count();
        if (Math.max(2, owners) * roster.members().size() <= affordable) {
            return true;
        } else if (roster.standbysSince(Roster.EMPTY).count() > affordable
                || ownership.budget().fleetNeeds().compareTo(FEW_CLAIMS) > 0) {
            crowdedAt = context.now();
        }
        return context.elapsed(crowdedAt, STRAGGLERS) && !ownership.budget().mayHaveStragglers();
    }

    private CompletableFuture<Optional<StatePage>> readPage(String key) {
        var turn = new CompletableFuture<Void>();
        inSpareTurn(job -> {
            job.end();
            turn.complete(null);
        });
        return turn.thenCompose(_ -> ownership.pages().read(key));
    }
}
