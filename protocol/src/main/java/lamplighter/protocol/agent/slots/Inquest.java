package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.beat.Routed;
import lamplighter.protocol.state.binding.DeathChain;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.Suspicion;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * What one holding makes of its binding's {@link Suspicion}. The last dead owner's beat says how long each app had been running,
 * which sets the length of their {@linkplain Trials turns}, and tells a pattern from a coincidence.
 */
final class Inquest {
    private static final Duration AT_ONCE = Duration.ofSeconds(4);
    private static final Duration SHORTEST_TURN = Duration.ofSeconds(6);

    /** A turn is so much longer than the suspects ran before their last box died. */
    private static final double MARGIN = 1.25;

    final LocalTick claimedAt;

    private final OwnershipContext ownership;
    private final Holding holding;

    private final Set<AppId> tried = new HashSet<>();

    /** How many seconds each app had been running at the last death, or 0 if only its name is known. */
    private final Map<AppId, Integer> ages = new HashMap<>();

    /** Those of them that had become ready. The others may have been waiting for their images. */
    private final Set<AppId> seenToRun = new HashSet<>();

    /** The names of apps that the chain does not speak against yet. The next death would make suspects of them. */
    private final Map<AppId, String> travellers = new HashMap<>();

    /** Apps that ran at the death before the last as well. */
    private final Set<AppId> ranAtBoth = new HashSet<>();

    /** For the beat, from any thread. */
    private final Map<AppId, Integer> endedAt = new ConcurrentHashMap<>();

    private final Map<AppId, Long> provenVersions = new ConcurrentHashMap<>();
    private final Map<AppId, Integer> handedOverAt = new ConcurrentHashMap<>();

    /** When each app that was tried here became ready. */
    private final Map<AppId, LocalTick> beganAt = new HashMap<>();

    private final Map<AppId, LocalTick> retriedSince = new HashMap<>();

    /** The names of apps that have started here while the slot's toll is high, until the binding has them. */
    private final Map<AppId, String> unnamed = new HashMap<>();

    private boolean awaitsBeat;
    private boolean beatIsLost;

    Inquest(OwnershipContext ownership, Holding holding) {
        this.ownership = ownership;
        this.holding = holding;
        claimedAt = ownership.context().now();
    }

    /** After the claim. It costs a read only where there are suspects. */
    void begin() {
        heldBack()
                .forEach(app -> ownership
                        .context()
                        .report(Event.APP_HELD_BACK, "app %s does not start: %s".formatted(app.app(), app.trouble())));
        // The next write ends a pause. Later than this, a visitor or a change of the roster brings that about.
        stored().heldBack().values().forEach(held -> ownership.context().after(held.pause(), holding::proceed));
        stored().heldBack().values().stream()
                .filter(held -> !held.firm())
                .map(Suspicion.HeldBack::chain)
                .findFirst()
                .or(() -> isOpen() ? Optional.of(stored().chain()) : Optional.empty())
                .ifPresent(chain -> readBeat(chain.deaths().getLast()));
    }

    /**
     * @param run as the last owner stated it
     * @param othersAges of the runs in that owner's other slots
     */
    void inherits(AppRef app, Routed run, List<Integer> othersAges, boolean isOrphan, boolean couldStartEarly) {
        endedAt.put(app.id(), isOrphan ? stored().chain().tellingAge(run.age(), othersAges) : run.endedAt());
        handedOverAt.put(app.id(), isOrphan ? 0 : Math.max(run.age(), run.handedOverAt()));
        // A death may be the first sign that something has set the app off. This box has outlived any early run since.
        if ((!isOrphan || couldStartEarly) && run.hasOutlived(run.version(), harmlessAfter(ownership.roster()))) {
            provenVersions.put(app.id(), run.version());
        }
        if (isOrphan && run.endedAt() > 0) {
            ranAtBoth.add(app.id());
        }
        if (isOrphan && stored().chain().showsNoPatternIn(run.ages(), ownership.roster())) {
            travellers.put(app.id(), app.name());
            holding.proceed();
        }
    }

    /** Travellers share the turn of suspects that missed the first death. Otherwise one of those would be blamed for their harm. */
    Map<AppId, String> sharingTheTurnOf(Set<AppId> suspects) {
        return suspects.stream().anyMatch(ranAtBoth::contains) ? Map.of() : travellers;
    }

    /** As {@link Routed#endedAt}. Any thread may ask. */
    int endedAt(AppId app) {
        return endedAt.getOrDefault(app, 0);
    }

    /** As {@link Routed#proven}. Any thread may ask. */
    long provenVersion(AppId app) {
        return provenVersions.getOrDefault(app, 0L);
    }

    /** As {@link Routed#handedOverAt}. Any thread may ask. */
    int handedOverAt(AppId app) {
        return handedOverAt.getOrDefault(app, 0);
    }

    /** A version that has run for this long does no harm while it waits for a claim. */
    static Duration harmlessAfter(Roster roster) {
        return Spans.max(roster.timings().lease(), SHORTEST_TURN);
    }

    /** Why the app must not start, or null. */
    @Nullable
    String objectionTo(AppId app) {
        Suspicion.HeldBack held = reviewed().heldBack().get(app);
        if (held != null && hasNews()) {
            holding.proceed(); // Its time is up once the binding says so.
        }
        return Optional.ofNullable(held)
                .or(() -> arrivingHold(app))
                .map(Suspicion.HeldBack::why)
                .orElse(null);
    }

    /** An app that comes from another slot is served from its order, before the write that carries that out is confirmed. */
    private Optional<Suspicion.HeldBack> arrivingHold(AppId app) {
        return holding.binding().orders().stream()
                .flatMap(order -> Stream.ofNullable(
                        order instanceof Order.Adopt adopt && adopt.app().equals(app) ? adopt.heldBack() : null))
                .findFirst();
    }

    /** False if the app can start with no look at the protocol's state. Any thread may ask. */
    boolean mayConcern(AppId app) {
        if (arrivingHold(app).isPresent()) {
            return true; // Asked first, since the hold may pass from the order to the binding meanwhile.
        }
        Suspicion known = stored();
        return known.chain().deaths().size() > 1
                || known.hasHighToll()
                || known.heldBack().containsKey(app)
                || known.retried().containsKey(app);
    }

    boolean suspects(AppId app) {
        return isOpen() && stored().concerns(app) && !travellers.containsKey(app);
    }

    boolean isUntried(AppId app) {
        return !tried.contains(app) && suspects(app) && objectionTo(app) == null;
    }

    void tries(AppId app) {
        tried.add(app);
    }

    void began(AppId app) {
        beganAt.putIfAbsent(app, ownership.context().now());
    }

    /** An app that is being retried is free once this box has outlived its start by as long as any chain of deaths allows. */
    void isReady(AppRef ref) {
        AppId app = ref.id();
        Suspicion.HeldBack hold = stored().retried().get(app);
        // A retrial settles a quick harm, either way.
        if (stored().hasHighToll()
                && endedAt(app) > 0
                && (hold == null || hold.chain().endsSlowly())) {
            unnamed.put(app, ref.name());
            holding.proceed();
        }
        if (stored().retried().containsKey(app)
                && retriedSince.putIfAbsent(app, ownership.context().now()) == null) {
            ownership.context().after(DeathChain.LONGEST_GAP, holding::proceed);
        }
    }

    /**
     * Whether a death at this moment would hold the app back, if it is alone on trial. Its turn is stored before it starts, so a death
     * before it is ready may have come before it ran at all. That counts only if the last death was in its turn too.
     */
    boolean wouldBeToBlame(AppId app) {
        return stored().among().contains(app) || (beganAt.containsKey(app) && seenToRun.contains(app));
    }

    /**
     * A box whose beat is lost, or that died straight after its claim, may have run whatever is asked for at once here. That is reason
     * for a turn, and no evidence.
     */
    boolean mayHaveRunAtLastDeath(AppId app, LocalTick wantedAt) {
        return ages.containsKey(app)
                || stored().among().contains(app)
                || (beatIsLost && followsTheDeath() && isAtOnce(wantedAt))
                || (isAtOnce(wantedAt)
                        && stored().chain()
                                .lastCameWithin(
                                        AT_ONCE, ownership.roster().timings().lease()));
    }

    /** 0 if that is not known. */
    int ageAtLastDeath(AppId app) {
        return ages.getOrDefault(app, 0);
    }

    boolean awaitsBeat() {
        return awaitsBeat;
    }

    Duration turn() {
        Duration unseen = ownership.roster().timings().beatPeriod();
        return Spans.max(
                SHORTEST_TURN,
                Spans.times(
                        unseen.plusSeconds(ages.keySet().stream()
                                .filter(app -> !travellers.containsKey(app))
                                .mapToInt(this::ageAtLastDeath)
                                .max()
                                .orElse(0)),
                        MARGIN));
    }

    /** For the beat, so that {@code status} names them. */
    Stream<AppLoad> heldBack() {
        return stored().heldBack().entrySet().stream()
                .map(app -> new AppLoad(
                        app.getValue().app(),
                        app.getKey(),
                        holding.slot(),
                        0,
                        0,
                        0,
                        app.getValue().why(),
                        Math.max(0, now().since(app.getValue().since()).toMillis())));
    }

    boolean hasNews() {
        return !stored().equals(Suspicion.NONE) && !stored().equals(next());
    }

    /** What the next write is to say. */
    Suspicion next() {
        Suspicion next = !holding.isOpen() && haveAllRunLonger()
                ? reviewed().outlived()
                : reviewed()
                        .with(
                                !hasStartedAny() || !isOpen()
                                        ? null
                                        : ownership.trials().in(holding));
        for (Map.Entry<AppId, LocalTick> run : retriedSince.entrySet()) {
            next = ownership.context().elapsed(run.getValue(), DeathChain.LONGEST_GAP)
                    ? next.acquitting(run.getKey())
                    : next;
        }
        unnamed.keySet().removeIf(stored()::isOnItsLastChance);
        return next.withSurvivors(unnamed).settled(ages, ownership.follower().roster(), now());
    }

    private boolean hasStartedAny() {
        return !tried.isEmpty() || !travellers.isEmpty();
    }

    /** Whether each suspect and traveller has run here for longer than it can have on the last dead owner. Ages are rounded down, and a beat old. */
    private boolean haveAllRunLonger() {
        Duration unseen = ownership.roster().timings().beatPeriod().plusSeconds(1);
        return hasStartedAny()
                && !awaitsBeat
                && !beatIsLost
                && travellers.keySet().stream()
                        .allMatch(app -> ownership.context().elapsed(claimedAt, unseen.plusSeconds(endedAt(app))))
                && Stream.concat(tried.stream(), ages.keySet().stream().filter(this::suspects))
                        .allMatch(app -> {
                            LocalTick since = beganAt.get(app);
                            return since != null
                                    && ownership.context().elapsed(since, unseen.plusSeconds(ageAtLastDeath(app)));
                        });
    }

    private void readBeat(DeathChain.Death last) {
        awaitsBeat = true;
        Futures.then(
                ownership.context().scheduler(),
                ownership.preparation().beatAfter(last.box(), last.incarnation()),
                found -> {
                    Optional<List<AppLoad>> awake = found.filter(
                                    beat -> beat.incarnation().equals(last.incarnation()))
                            .map(beat -> beat.load().apps());
                    found.map(Beat::replaced)
                            .filter(replaced -> replaced.incarnation().equals(last.incarnation()))
                            .ifPresent(replaced -> seenToRun.addAll(replaced.awake()));
                    seenToRun.forEach(app -> ages.put(app, 0));
                    awaitsBeat = false;
                    beatIsLost = awake.isEmpty();
                    for (AppLoad app : awake.orElse(List.of())) {
                        Routed routed = app.routed();
                        if (routed != null && app.id() != null && app.slot() == holding.slot()) {
                            ages.put(app.id(), routed.age());
                            if (!app.starting()) {
                                seenToRun.add(app.id());
                            }
                        }
                    }
                    holding.proceed();
                    ownership.context().after(Suspicion.FIRST_HOLD, holding::proceed);
                });
    }

    /** After a later handover the beat has usually been collected, and what is asked for says nothing of that time. */
    private boolean followsTheDeath() {
        List<DeathChain.Death> deaths = stored().chain().deaths();
        return !deaths.isEmpty()
                && holding.binding().since().since(deaths.getLast().at()).compareTo(Timings.LONGEST_LEASE) <= 0;
    }

    private boolean isAtOnce(LocalTick wantedAt) {
        return wantedAt.isBefore(claimedAt.plus(AT_ONCE));
    }

    private boolean isOpen() {
        return stored().isOpen(ownership.roster(), now());
    }

    /** By the stored roster, so that a hold does not end on one box for deaths that the next has not heard of. */
    private Suspicion reviewed() {
        return stored().reviewed(ownership.follower().roster());
    }

    private Suspicion stored() {
        return holding.binding().suspicion();
    }

    private StoreTime now() {
        return ownership.follower().storeNow();
    }
}
