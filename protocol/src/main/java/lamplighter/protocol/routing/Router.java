package lamplighter.protocol.routing;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import lamplighter.protocol.Context;
import lamplighter.protocol.Debouncer;
import lamplighter.protocol.Event;
import lamplighter.protocol.catalog.CatalogFollower;
import lamplighter.protocol.catalog.Row;
import lamplighter.protocol.cluster.Settings;
import lamplighter.protocol.link.EdgeProfile;
import lamplighter.protocol.link.EdgeRegistration;
import lamplighter.protocol.link.Refusal;
import lamplighter.protocol.link.ToBox;
import lamplighter.protocol.link.ToEdge;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.roster.RosterFollower;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;
import lamplighter.protocol.witness.Witness;
import org.jspecify.annotations.Nullable;

/**
 * Decides where an edge sends each request, and refuses rather than guesses (rule 12).
 *
 * <p>The catalog gives the hostname's slot. The slot's owner, its generation and its lease come from the boxes' own word,
 * so an edge reads no binding, however many slots move. Requests wait through a handover, the silence of a box that may
 * still have its lease, an outage of the bucket or the edge's own start. An orphan's are refused, and its heir is told that
 * the slot is wanted.
 */
public final class Router implements Routing {
    /** A box that serves a slot. */
    public record Holder(Member member, long generation) {}

    /** The proxy's connections for requests. Called on the protocol thread. */
    public interface Upstreams {
        /** The box is suspected. Requests that have not been sent to it yet are to be routed again. */
        void recall(Member box);

        /** The link went dead while the box took new connections, as when a firewall restarts. Idle ones are likely dead too. */
        void closeIdle(Member box);

        /** The box is gone, or cannot be heard and has no lease that this edge knows of. Its connections are to close. */
        void abandon(Member box);
    }

    private static final Duration POLL = Duration.ofMillis(400);
    private static final Duration GATHER = Duration.ofMillis(2);
    /** Once a new edge is ready, the boxes that requests want have this long before it calls the rest. */
    private static final Duration HEAD_START = Duration.ofMillis(300);
    /** They are called after this long in any case, though the catalog is still being read. */
    private static final Duration LATEST_CALL = Duration.ofSeconds(2);
    /** A roster read that has taken this long means that the bucket is away. */
    private static final Duration BUCKET_AWAY = Duration.ofMillis(1200);
    /** After it returns, boxes get this long to resume. */
    private static final Duration BOXES_RESUME = Duration.ofSeconds(6);
    /** A silent box may have beaten once more than it told this edge, and its seal takes a moment. */
    private static final Duration SEALED_WITHIN = Duration.ofSeconds(5);
    /** A released slot that nobody has claimed for this long is an orphan. */
    private static final Duration HANDOVER = Duration.ofSeconds(8);
    /** A box that left with nothing in hand may still have replies on their way to slow clients. */
    private static final Duration LAST_REPLIES = Duration.ofSeconds(30);

    private final Context context;
    private final Upstreams upstreams;
    private final RosterFollower follower;
    private final CatalogFollower catalog;
    private final Routes routes;
    private final BoxSessions sessions;
    private final Demand demand;
    private final Witness witness;
    private final Staleness staleness;
    private final ReachReporter reach;
    private final Waiters waiters;
    private final EdgeKeyPublisher publisher;
    private final Debouncer review;
    private final Set<String> failedDials = ConcurrentHashMap.newKeySet();
    private volatile LocalTick holdForBucketUntil = LocalTick.LONG_AGO;
    /** Slots from this one on were opened too lately to have been claimed. Negative before the first roster. */
    private volatile int firstNewSlot = -1;

    private boolean started;
    private boolean wasReady;

    public Router(Context context, EdgeProfile profile, Links links, Upstreams upstreams) {
        this.context = context;
        this.upstreams = upstreams;
        follower = new RosterFollower(context, this::rosterChanged);
        waiters = new Waiters(context, this::route);
        publisher = new EdgeKeyPublisher(context, profile, this::published);
        review = new Debouncer(context, GATHER, waiters::review);
        catalog = new CatalogFollower(context, review::request);
        staleness = new Staleness(context);
        routes = new Routes(this::routeChanged);
        String run = profile.name() + "/" + context.uniqueId();
        var events = new SessionEvents();
        sessions = new BoxSessions(
                context,
                (member, pacer) -> new BoxSession(
                        context,
                        member,
                        links,
                        pacer,
                        new ToBox.Hello(member.incarnation(), run, profile.pool()),
                        events),
                this::left);
        witness = new Witness(context, sessions::tellWardens);
        demand = new Demand(context, routes, sessions);
        reach = new ReachReporter(context, profile.name(), sessions);
    }

    /** Begins to read the catalog and the roster, but tells nobody of this edge. It shortens a later {@link #start}. */
    public void preload() {
        catalog.start();
        follower.poll();
    }

    public void start() {
        started = true;
        catalog.start();
        if (roster().epoch() > Roster.EMPTY.epoch()) {
            rosterChanged();
        }
        poll();
        tick();
    }

    @Override
    public Decision route(String hostname) {
        return decide(hostname, true);
    }

    /** As {@link #route}, but no heir is told that the slot is wanted, and an owner that is only suspected is still named. */
    public Decision peek(String hostname) {
        return decide(hostname, false);
    }

    /** Where the slot's requests go now, or null if nowhere. Any thread may ask. */
    public @Nullable Holder holder(int slot) {
        Routes.Route route = routes.get(slot);
        return route == null || damage() != null || obstacle(slot, route, false) != null
                ? null
                : new Holder(route.session().member, route.generation());
    }

    private Decision decide(String hostname, boolean wanted) {
        long version = catalog.version(); // Before the lookup: the row is then at least this new.
        long recoveredUpTo = catalog.recoveredUpTo();
        if (damage() != null) {
            return new Decision.Refuse(Refusal.DAMAGED);
        } else if (version < 0 || !publisher.isPublished()) {
            return new Decision.Hold(Refusal.STARTING);
        }
        Row row = catalog.lookup(hostname);
        Staleness.Level stale = staleness.level();
        if (stale == Staleness.Level.OUTDATED || (stale == Staleness.Level.CUT_OFF && row == null)) {
            return new Decision.Refuse(Refusal.STALE_CATALOG);
        } else if (row == null) {
            return new Decision.Refuse(Refusal.UNKNOWN_HOSTNAME);
        } else if (!row.isLive()) {
            return new Decision.Hold(Refusal.MOVING); // It is between two apps (rule 10).
        }
        Routes.Route route = routes.get(row.slot());
        Decision obstacle = obstacle(row.slot(), route, wanted);
        if (obstacle != null || route == null) {
            if (wanted) {
                demand.note(row.slot());
            }
            // A hostname with a past has been moved here, so the slot's first claim is the end of a handover.
            boolean arriving = route == null && row.floor() > 0 && row.slot() >= firstNewSlot;
            return arriving ? new Decision.Hold(Refusal.MOVING) : requireNonNull(obstacle);
        } else if (route.generation() <= row.floor()) {
            return new Decision.Hold(Refusal.MOVING); // The hostname had this generation under another app (rule 10).
        } else if (version < route.catalog() || recoveredUpTo < roster().floor()) {
            return new Decision.Hold(Refusal.STALE_CATALOG);
        }
        if (wanted) {
            route.session().silence.forwarded();
        }
        return new Decision.Forward(
                hostname, row.app(), row.slot(), route.session().member, route.generation(), version);
    }

    @Override
    public void await(String hostname, Decision decision, Runnable retry) {
        context.scheduler().execute(() -> waiters.add(hostname, decision, retry));
    }

    @Override
    public Settings settings() {
        return roster().settings();
    }

    @Override
    public HeldRequests.Account account(String hostname, Refusal reason) {
        Row row = catalog.lookup(hostname);
        if (row == null
                || reason == Refusal.STARTING
                || reason == Refusal.BUCKET_AWAY
                || (reason == Refusal.LEASE_LAPSED && isBucketAway())) {
            return new HeldRequests.Account(row == null ? null : row.app(), null);
        }
        Routes.Route route = routes.get(row.slot());
        return new HeldRequests.Account(
                row.app(), route == null ? "" : route.session().member.incarnation());
    }

    @Override
    public void replied(Member box) {
        BoxSession session = sessions.of(box);
        if (session != null) {
            session.silence.replied();
        }
    }

    @Override
    public void dialFailed(String incarnation) {
        failedDials.add(incarnation);
    }

    /** Any thread may ask. */
    public Roster roster() {
        return follower.roster();
    }

    public CatalogFollower catalog() {
        return catalog;
    }

    /** Why nothing is served, or null. Any thread may ask. */
    public @Nullable String damage() {
        String damage = follower.damage();
        return damage != null ? damage : catalog.damage();
    }

    /** Whether boxes will not know this edge, because the fleet has too many. Any thread may ask. */
    public boolean isOneTooMany() {
        return publisher.isRefused();
    }

    /** Why the edge should be given no traffic, or null. An outage of the bucket is no reason. Any thread may ask. */
    public @Nullable String trouble() {
        Staleness.Level stale = staleness.level();
        if (isOneTooMany()) {
            return EdgeRegistration.FULL;
        } else if (damage() != null) {
            return damage();
        } else if (!publisher.isPublished() || catalog.version() < 0) {
            return "this edge has yet to read the roster and the catalog";
        }
        if (reach.isAtFault()) {
            return "this edge cannot reach many boxes that other edges reach";
        }
        return stale == Staleness.Level.CURRENT ? null : Staleness.describe(stale);
    }

    /** Any thread may ask. */
    public boolean isReady() {
        return trouble() == null;
    }

    /** Whether the member answers, and its lease runs by its own word. Any thread may ask. */
    public boolean hears(Member member) {
        BoxSession session = sessions.of(member);
        return session != null
                && !session.silence.isSuspected()
                && context.now().isBefore(session.leaseUntil());
    }

    /** How many boxes this edge's requests cannot reach. Any thread may ask. */
    public int unreachableBoxes() {
        return reach.failingCount();
    }

    /**
     * Why the slot cannot be forwarded to, or null if it can.
     *
     * @param heedSuspicion false for a lookup, which names the owner for as long as its lease runs
     */
    private @Nullable Decision obstacle(int slot, Routes.@Nullable Route route, boolean heedSuspicion) {
        if (route == null) {
            Member heir = roster().heir(slot);
            BoxSession session = sessions.of(heir);
            boolean yetToAsk = heir != null && (session == null || !session.hasAnswered());
            // Until a handover is done, the owner is not the heir, and may be any box.
            return yetToAsk || sessions.isMeetingBoxes()
                    ? new Decision.Hold(Refusal.STARTING)
                    : new Decision.Refuse(Refusal.NO_OWNER);
        }
        boolean leaseRuns = context.now().isBefore(route.session().leaseUntil());
        if (!leaseRuns && !route.equals(routes.get(slot))) {
            return new Decision.Hold(Refusal.MOVING); // A word has changed both since the route was read.
        }
        boolean suspected = heedSuspicion && route.session().silence.isSuspected();
        return switch (route.state()) {
            case HELD -> leaseRuns && !suspected ? null : silent(route.session());
            case LEAVING -> leaseRuns ? new Decision.Hold(Refusal.MOVING) : silent(route.session());
            case RELEASED ->
                context.elapsed(route.since(), HANDOVER)
                        ? unlessBucketAway(Refusal.NO_OWNER)
                        : new Decision.Hold(Refusal.MOVING);
            case ORPHANED -> new Decision.Refuse(Refusal.NO_OWNER);
        };
    }

    /** The box is suspected, or its lease is not known to run. In an outage that is so of every box that still answers. */
    private Decision silent(BoxSession session) {
        boolean mayHaveLease = context.now().isBefore(session.lastLeaseEnd().plus(SEALED_WITHIN));
        return mayHaveLease && (session.silence.isSuspected() || !isBucketAway())
                ? new Decision.Hold(Refusal.BOX_SILENT)
                : unlessBucketAway(Refusal.BOX_SILENT);
    }

    private Decision unlessBucketAway(Refusal refusal) {
        return isBucketAway() ? new Decision.Hold(Refusal.BUCKET_AWAY) : new Decision.Refuse(refusal);
    }

    private boolean isBucketAway() {
        return context.now().isBefore(holdForBucketUntil);
    }

    private void poll() {
        follower.poll();
        context.after(POLL, this::poll);
    }

    private void tick() {
        if (follower.unanswered().compareTo(BUCKET_AWAY) > 0) {
            holdForBucketUntil = context.now().plus(BOXES_RESUME);
        }
        staleness.review(Spans.max(follower.unanswered(), catalog.unanswered()), catalog.version());
        sessions.tick(context.now());
        if (!failedDials.isEmpty()) {
            sessions.all().stream()
                    .filter(session -> failedDials.contains(session.member.incarnation()))
                    .forEach(BoxSession::doubtDials);
            failedDials.clear();
        }
        waiters.review();
        if (publisher.isPublished()) {
            if (damage() == null) {
                reach.tick();
            }
            demand.passOn(roster());
        }
        if (!wasReady && isReady()) {
            wasReady = true;
            context.after(HEAD_START, sessions::callAll);
        }
        context.after(SilenceDetector.TICK, this::tick);
    }

    private void routeChanged(int slot) {
        demand.passOn(slot, roster());
        review.request();
    }

    private void rosterChanged() {
        catalog.noteFloor(roster().floor());
        int slots = roster().slots();
        if (firstNewSlot < 0 || slots < firstNewSlot) {
            firstNewSlot = slots;
        } else if (slots > firstNewSlot) {
            context.after(HANDOVER, () -> firstNewSlot = slots);
        }
        if (follower.damage() != null && roster().halt() == null) {
            return;
        } else if (publisher.isPublished()) {
            sessions.follow(roster());
            demand.passOn(roster());
        } else if (started) {
            publisher.begin();
        }
    }

    private void published() {
        rosterChanged();
        reach.poll();
        context.after(LATEST_CALL, sessions::callAll);
    }

    private void left(BoxSession session) {
        witness.left(session.member);
        if (routes.memberLeft(session, context.now())) {
            context.report(
                    Event.BOX_ABANDONED,
                    "closing the connections to %s, incarnation %s: it has left the roster"
                            .formatted(session.member.box(), session.member.incarnation()));
            upstreams.abandon(session.member);
        } else {
            context.after(LAST_REPLIES, () -> upstreams.abandon(session.member));
        }
    }

    private final class SessionEvents implements BoxSession.Listener {
        @Override
        public long catalogVersion() {
            return catalog.version();
        }

        @Override
        public void heard(BoxSession session, ToEdge.Word word, boolean first) {
            staleness.heard(word);
            routes.learn(session, word, first, context.now());
            follower.reach(word.epoch(), () -> {});
        }

        @Override
        public boolean isBlamed(Member member) {
            return reach.blames(member);
        }

        @Override
        public void suspected(BoxSession session) {
            context.report(
                    Event.BOX_SUSPECTED,
                    "holding the requests for %s, which is silent".formatted(session.member.box()));
            upstreams.recall(session.member);
        }

        @Override
        public void revived() {
            if (!waiters.isEmpty() && !isBucketAway()) {
                review.request();
            }
        }

        @Override
        public Optional<ToBox.Vouch> vouch(Member member, ToEdge.VouchRequest request) {
            // A box that cannot see the halt must not ride through the recovery.
            return follower.damage() == null ? witness.answer(member, request) : Optional.empty();
        }

        @Override
        public Optional<ToBox.Withdrawal> revoke(ToEdge.Revocation revocation) {
            return witness.revoke(revocation);
        }

        @Override
        public void linkWentDead(BoxSession session) {
            upstreams.closeIdle(session.member);
        }

        @Override
        public void lost(BoxSession session) {
            upstreams.abandon(session.member);
        }
    }
}
