package lamplighter.protocol.routing;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Debouncer;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.beat.Usage;
import lamplighter.protocol.state.catalog.CatalogFollower;
import lamplighter.protocol.state.link.EdgeFinder;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.protocol.state.link.EdgeRegistration;
import lamplighter.protocol.state.link.FailingApps;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.DamageReport;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.warden.placement.Headroom;
import lamplighter.protocol.witness.Witness;
import org.jspecify.annotations.Nullable;

/**
 * An edge's part of the protocol. It follows the roster, the catalog and the boxes' word, so that its {@link Router} has
 * facts to decide from, and says whether the edge is fit for traffic.
 */
public final class ControlPlane {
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
    /** A box that left with nothing in hand may still have replies on their way to slow clients. */
    private static final Duration LAST_REPLIES = Duration.ofSeconds(30);

    private final Context context;
    private final Upstreams upstreams;
    private final RosterFollower follower;
    private final CatalogFollower catalog;
    private final SeenVersions seen;
    private final Routes routes;
    private final BoxSessions sessions;
    private final RosterRelay relay;
    private final Demand demand;
    private final OrderHints orderHints;
    private final Witness witness;
    private final Staleness staleness;
    private final ReachReporter reach;
    private final Waiters waiters;
    private final EdgeKeyPublisher publisher;
    private final DamageReporter damageReporter;
    private final Debouncer review;
    private final RouteKeeper keeper;
    private final Router router;
    private final boolean takesBoxes;
    private final CompletableFuture<String> refused = new CompletableFuture<>();

    private boolean started;
    private @Nullable String halt;
    private long floor;
    private boolean wasReady;
    private volatile long edgeAddresses;

    public ControlPlane(Context context, EdgeProfile profile, Links links, Upstreams upstreams) {
        this(context, profile, links, upstreams, new EdgeDisk.None(context.uniqueId()));
    }

    public ControlPlane(Context context, EdgeProfile profile, Links links, Upstreams upstreams, EdgeDisk disk) {
        this.context = context;
        this.upstreams = upstreams;
        takesBoxes = profile.boxAddress() != null;
        follower = new RosterFollower(context, this::rosterChanged);
        waiters = new Waiters(context, this::router);
        publisher = new EdgeKeyPublisher(context, profile, this::published);
        review = new Debouncer(context, GATHER, waiters::review);
        damageReporter = new DamageReporter(context, follower);
        catalog = new CatalogFollower(context, this::catalogRead, follower::distrust);
        staleness = new Staleness(context);
        seen = new SeenVersions(context, follower, disk);
        routes = new Routes(
                seen, this::routeChanged, proof -> context.scheduler().execute(() -> follower.distrust(proof)));
        orderHints = new OrderHints(context, catalog, routes);
        String run = profile.name() + "/" + disk.name();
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
        witness = new Witness(context, follower, disk, sessions::tell, message -> {
            if (sessions.roster().settings().witness()) {
                sessions.tellWardens(message);
            }
        });
        keeper = new RouteKeeper(context, disk, follower, catalog, publisher, sessions::callAll);
        demand = new Demand(context, routes, sessions);
        relay = new RosterRelay(context, follower, sessions, seen, demand);
        reach = new ReachReporter(context, profile.name(), sessions, listing -> {
            edgeAddresses = EdgeFinder.digest(listing.edges());
            publisher.saw(listing);
        });
        router = new Router(context, follower, catalog, publisher, routes, sessions, demand, staleness, waiters, seen);
    }

    /** Begins to read the catalog and the roster, but tells nobody of this edge. It shortens a later {@link #start}. */
    public void preload() {
        catalog.start();
        follower.poll();
    }

    public void start() {
        witness.start();
        started = true;
        catalog.start();
        if (roster().epoch() > Roster.EMPTY.epoch()) {
            rosterChanged();
        }
        poll();
        tick();
        new BindingLister(context, follower, routes).start();
    }

    public Router router() {
        return router;
    }

    /** Any thread may ask. */
    public Roster roster() {
        return follower.roster();
    }

    public CatalogFollower catalog() {
        return catalog;
    }

    /** Completes, with why, if the cluster cannot have an edge like this one. Any thread may ask. */
    public CompletableFuture<String> refused() {
        return refused;
    }

    /** Whether boxes can find this edge's key in the bucket. Any thread may ask. */
    public boolean isPublished() {
        return publisher.isPublished();
    }

    /** What boxes that dial out are told, so that they notice a new edge. Any thread may ask. */
    public long edgeAddresses() {
        return edgeAddresses;
    }

    /** Whether boxes will not know this edge, because the fleet has too many. Any thread may ask. */
    public boolean isOneTooMany() {
        return publisher.isRefused();
    }

    /** Why the edge should be given no traffic, or null. An outage of the bucket is no reason. Any thread may ask. */
    public @Nullable String trouble() {
        Staleness.Level stale = staleness.level();
        String damage = router.damage();
        if (isOneTooMany()) {
            return EdgeRegistration.FULL;
        } else if (damage != null) {
            return damage;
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

    /** The release that the member runs. Any thread may ask. */
    public String releaseOf(Member member) {
        return Optional.ofNullable(sessions.of(member))
                .map(session -> session.use().release())
                .orElse(member.profile().version());
    }

    /** As the member last told. Any thread may ask. */
    public FailingApps failingOn(Member member) {
        return Optional.ofNullable(sessions.of(member)).map(BoxSession::failing).orElse(FailingApps.NONE);
    }

    /** How many boxes this edge's requests cannot reach. Any thread may ask. */
    public int unreachableBoxes() {
        return reach.failingCount();
    }

    /** Any thread may ask. */
    public List<Headroom.Pool> pools() {
        return Headroom.pools(roster(), member -> {
            BoxSession session = sessions.of(member);
            return session == null ? Usage.NONE : session.use().usage();
        });
    }

    /** This edge has left an order in the slot's binding. */
    public void tellOwner(int slot) {
        orderHints.tellOwner(slot);
    }

    /** The member's link is dead. Left to time out, it would take connections that work with it. Any thread may call. */
    public void replaceLink(Member member) {
        context.scheduler()
                .execute(() -> Optional.ofNullable(sessions.of(member)).ifPresent(BoxSession::replaceLink));
    }

    private void catalogRead() {
        orderHints.catalogChanged();
        review.request();
    }

    private void poll() {
        follower.poll();
        context.after(POLL, this::poll);
    }

    private void tick() {
        keeper.review();
        staleness.review(
                Spans.max(follower.unanswered(), catalog.unanswered()),
                keeper.isUnchecked(),
                catalog.version(),
                sessions.all().size());
        sessions.tick(context.now());
        // An edge hardly writes, so only the boxes can show it an outage of writes.
        Duration outage = Spans.max(follower.unanswered(), sessions.mostLapsedFor(context.now()));
        router.watchBucket(outage);
        waiters.review();
        if (publisher.isPublished()) {
            if (router.damage() == null) {
                reach.tick(outage);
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
        seen.rosterRead();
        String halted = roster().halt();
        if (halted != null && halt == null && follower.report() == null) {
            context.report(Event.BUCKET_UNUSABLE, "the fleet is halted: " + halted);
        }
        halt = halted;
        damageReporter.review();
        if (floor != roster().floor()) {
            floor = roster().floor();
            catalog.noteFloor(floor);
            staleness.recovered();
        }
        router.slotsOpen(roster().slots());
        if (follower.damage() != null && roster().halt() == null) {
            return;
        } else if (takesBoxes && roster().format() < Format.V4) {
            refused.complete(Format.tooOld(roster().format(), Format.V4, "--box-listen"));
            return;
        }
        publisher.formatIs(roster().format());
        if (publisher.isPublished()) {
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
        staleness.left(session.member);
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
            staleness.heard(session.member, word);
            if (staleness.takesQuery(word)) {
                session.send(new ToBox.CatalogQuery());
            }
            routes.learn(session, word, first, context.now());
            follower.reach(word.epoch(), () -> {});
        }

        @Override
        public ToBox.Reach reachOf(BoxSession session) {
            // An edge that has lost the bucket gets no traffic.
            boolean works = !session.isFailing() && staleness.level() == Staleness.Level.CURRENT;
            return new ToBox.Reach(
                    works, reach.blames(session.member), sessions.paceOf(session.member), sessions.mostEdges());
        }

        @Override
        public void relay(BoxSession session, ToEdge.ForRelay message) {
            relay.received(session, message);
        }

        @Override
        public void damageReported(DamageReport report) {
            follower.heed(report);
        }

        @Override
        public void suspected(BoxSession session) {
            context.report(
                    Event.BOX_SUSPECTED,
                    "holding the requests for %s, which is silent".formatted(session.member.box()));
            upstreams.recall(session.member);
        }

        @Override
        public void stayedSilent(BoxSession session) {
            sessions.tellWardens(new ToBox.Unanswering(session.member.box()));
        }

        @Override
        public void revived() {
            if (!waiters.isEmpty() && !router.isBucketAway()) {
                review.request();
            }
        }

        @Override
        public void witness(Member member, ToEdge.ForWitness message) {
            witness.heard(member, message);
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
