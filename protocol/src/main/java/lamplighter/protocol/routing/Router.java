package lamplighter.protocol.routing;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogFollower;
import lamplighter.protocol.state.catalog.Mapping;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.RosterFollower;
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
    /** A box that serves a slot, with the slot's generation. Only a lookup gives a hostname's. */
    public record Holder(Member member, long generation) {}

    /** An outage counts from this length on. */
    private static final Duration BUCKET_AWAY = Duration.ofMillis(1200);
    /** After it returns, boxes get this long to resume. */
    private static final Duration BOXES_RESUME = Duration.ofSeconds(6);
    /** A silent box may have beaten once more than it told this edge, and its seal takes a moment. */
    private static final Duration SEALED_WITHIN = Duration.ofSeconds(5);
    /** A released slot that nobody has claimed for this long is an orphan, unless its heir answers. */
    private static final Duration HANDOVER = Duration.ofSeconds(8);

    /** Anybody can make names up, so all that the catalog lacks wait on the share of one app. */
    private static final HeldRequests.Account UNKNOWN_NAMES = new HeldRequests.Account("", "unknown names");

    private final Context context;
    private final RosterFollower follower;
    private final CatalogFollower catalog;
    private final EdgeKeyPublisher publisher;
    private final Routes routes;
    private final BoxSessions sessions;
    private final Demand demand;
    private final Staleness staleness;
    private final Waiters waiters;
    private final SeenVersions seen;
    private final RecentLookups recent = new RecentLookups();
    private volatile LocalTick holdForBucketUntil = LocalTick.LONG_AGO;
    private volatile @Nullable LocalTick watchedAt;
    /** Slots from this one on were opened too lately to have been claimed. Negative before the first roster. */
    private volatile int firstNewSlot = -1;

    Router(
            Context context,
            RosterFollower follower,
            CatalogFollower catalog,
            EdgeKeyPublisher publisher,
            Routes routes,
            BoxSessions sessions,
            Demand demand,
            Staleness staleness,
            Waiters waiters,
            SeenVersions seen) {
        this.seen = seen;
        this.context = context;
        this.follower = follower;
        this.catalog = catalog;
        this.publisher = publisher;
        this.routes = routes;
        this.sessions = sessions;
        this.demand = demand;
        this.staleness = staleness;
        this.waiters = waiters;
    }

    @Override
    public long nextRead() {
        return catalog.nextRead();
    }

    @Override
    public Decision route(String hostname, long read) {
        return decide(hostname, read, true, Map.of());
    }

    @Override
    public void catalogIsStale() {
        catalog.readSoon();
    }

    /** As {@link #route} by the catalog as it was last read. But no heir is told that the slot is wanted, and an owner that is only suspected is still named. */
    public Decision peek(String hostname) {
        return decide(hostname, 0, false, Map.of());
    }

    /**
     * The same for a question that comes now, and is asked until it need not {@linkplain Decision.AwaitRead await a read}. It does not
     * wait for fences that the same owner raises meanwhile, or a distant edge would never catch up with a stream of them.
     */
    public Supplier<Decision> lookUp(String hostname) {
        Mapping mapping = catalog.lookup(hostname);
        Routes.Entry route = mapping == null ? null : routes.get(mapping.slot());
        Map<Integer, Routes.Entry> whenAsked =
                mapping == null || route == null ? Map.of() : Map.of(mapping.slot(), route);
        long read = nextRead();
        return () -> decide(hostname, read, false, whenAsked);
    }

    /** Where the slot's requests go now, or null if nowhere. Any thread may ask. */
    public @Nullable Holder holder(int slot) {
        Routes.Entry route = routes.get(slot);
        return route == null || damage() != null || obstacle(slot, route, false) != null
                ? null
                : new Holder(route.session().member, route.generation());
    }

    private Decision decide(String hostname, long read, boolean wanted, Map<Integer, Routes.Entry> whenAsked) {
        // Before the view is taken, which is then at least this new.
        long recoveredUpTo = catalog.recoveredUpTo();
        boolean isRead = catalog.hasRead(read);
        Catalog view = catalog.view();
        if (damage() != null) {
            return new Decision.Refuse(Refusal.DAMAGED);
        } else if (view == null || !publisher.isPublished()) {
            return new Decision.Hold(Refusal.STARTING);
        } else if (staleness.level() == Staleness.Level.OUTDATED) {
            return new Decision.Refuse(Refusal.STALE_CATALOG);
        }
        Catalog.Lookup found = recent.lookup(view, hostname);
        if (found == null) {
            return isRead ? new Decision.Refuse(Refusal.UNKNOWN_HOSTNAME) : awaitRead(read);
        } else if (found.isMoving()) {
            return new Decision.Hold(Refusal.MOVING);
        }
        AppRow app = found.app();
        Routes.Entry route = routes.get(app.slot());
        Decision obstacle = obstacle(app.slot(), route, wanted);
        if (obstacle != null || route == null) {
            if (wanted) {
                demand.note(app.slot());
            }
            // The hostname may have been moved here, and the slot's first claim is then the end of that move.
            boolean arriving = route == null && app.offset() > 0 && app.slot() >= firstNewSlot;
            return arriving ? new Decision.Hold(Refusal.MOVING) : requireNonNull(obstacle);
        } else if (recoveredUpTo < follower.roster().floor()) {
            return new Decision.Hold(Refusal.STALE_CATALOG);
        } else if (wanted) {
            route.session().silence.forwarded();
        } else if (view.head().version() < route.fenceFor(whenAsked.get(app.slot()))) {
            // Only the box knows whether the fence is this app's, and a lookup does not pass its gate.
            return isRead ? new Decision.Hold(Refusal.STALE_CATALOG) : awaitRead(read);
        } else if (staleness.isBehind(view.head().version())) {
            // The app may have been raised since. That leaves no fence, and only its box keeps the highest generation.
            return new Decision.Hold(Refusal.STALE_CATALOG);
        }
        long generation = app.generation(route.generation(), route.claims());
        if (!wanted && generation > route.generation()) {
            route.session().tellOfCatalog(app.version());
        }
        return new Decision.Forward(
                new Route(
                        hostname.startsWith(APP_MARK) ? "" : hostname,
                        app.ref(),
                        app.slot(),
                        route.generation(),
                        generation,
                        view.head().version(),
                        found.proof()),
                route.session().member);
    }

    /** No box's word can show that nobody is adding hostnames, so a request waits, unless boxes show that the trouble is ours. */
    private Decision awaitRead(long read) {
        catalog.readSoon();
        return staleness.level() == Staleness.Level.CUT_OFF
                ? new Decision.Refuse(Refusal.STALE_CATALOG)
                : new Decision.AwaitRead(read);
    }

    @Override
    public void await(String hostname, Decision decision, Runnable retry) {
        context.scheduler().execute(() -> waiters.add(hostname, decision, retry));
    }

    @Override
    public Settings settings() {
        return follower.roster().settings();
    }

    @Override
    public HeldRequests.Account account(String hostname, Refusal reason) {
        Catalog view = catalog.view();
        Catalog.Lookup found = view == null ? null : recent.lookup(view, hostname);
        if (found == null) {
            return reason == Refusal.STALE_CATALOG ? UNKNOWN_NAMES : new HeldRequests.Account(null, null);
        }
        Routes.Entry route = routes.get(found.app().slot());
        boolean forBucket = reason == Refusal.BUCKET_AWAY || (reason == Refusal.LEASE_LAPSED && isBucketAway());
        // In an outage a box that is dead as well must still keep to its share, since the others may be serving.
        boolean boxAnswers = route == null || !route.session().silence.isSuspected();
        if (reason == Refusal.STARTING || (forBucket && boxAnswers)) {
            return new HeldRequests.Account(found.app().name(), null);
        }
        return new HeldRequests.Account(
                found.app().name(),
                route == null ? "" : route.session().member.incarnation(),
                reason == Refusal.MOVING || reason == Refusal.NOT_OWNER);
    }

    @Override
    public void replied(Member box) {
        BoxSession session = sessions.of(box);
        if (session != null) {
            session.silence.replied();
        }
    }

    @Override
    public void answered(Decision.Forward route, @Nullable BindingVersion version, LocalTick sent, LocalTick now) {
        if (version != null) {
            seen.noteReply(route.slot(), route.owner().incarnation(), version);
        }
        BoxSession session = sessions.of(route.owner());
        if (session != null) {
            session.silence.replied();
            session.latency.answered(route.app(), sent, now);
        }
    }

    @Override
    public Duration silenceOf(Member box) {
        BoxSession session = sessions.of(box);
        return session == null ? Duration.ZERO : session.silence.recentLength();
    }

    @Override
    public void dialFailed(String incarnation) {
        sessions.dialFailed(incarnation);
    }

    /** Why nothing is served, or null. Any thread may ask. */
    @Nullable
    String damage() {
        String damage = follower.damage();
        return damage != null ? damage : catalog.damage();
    }

    /**
     * Why the slot cannot be forwarded to, or null if it can.
     *
     * @param heedSuspicion false for a lookup, which names the owner for as long as its lease runs
     */
    private @Nullable Decision obstacle(int slot, Routes.@Nullable Entry route, boolean heedSuspicion) {
        if (route == null) {
            Member heir = follower.roster().heir(slot);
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
                context.elapsed(route.since(), HANDOVER) ? unclaimed(slot) : new Decision.Hold(Refusal.MOVING);
            case ORPHANED -> new Decision.Refuse(Refusal.NO_OWNER);
        };
    }

    /** An heir that answers is still trying, as it is in an outage of writes that the leases outlast. */
    private Decision unclaimed(int slot) {
        BoxSession heir = sessions.of(follower.roster().heir(slot));
        return heir != null && !heir.silence.isSuspected() && !isBucketAway()
                ? new Decision.Hold(Refusal.NO_OWNER)
                : unlessBucketAway(Refusal.NO_OWNER);
    }

    /** The box is suspected, or its lease is not known to run. In an outage that is so of every box that still answers. */
    private Decision silent(BoxSession session) {
        boolean mayHaveLease = context.now().isBefore(session.lastLeaseEnd().plus(SEALED_WITHIN));
        if (mayHaveLease && (session.silence.isSuspected() || !isBucketAway())) {
            return new Decision.Hold(Refusal.BOX_SILENT);
        }
        // A box that answers is not dead. It either resumes or is sealed, and only then are its hostnames orphans.
        return session.isLapsed() && !isBucketAway()
                ? new Decision.Hold(Refusal.LEASE_LAPSED)
                : unlessBucketAway(Refusal.BOX_SILENT);
    }

    private Decision unlessBucketAway(Refusal refusal) {
        return isBucketAway() ? new Decision.Hold(Refusal.BUCKET_AWAY) : new Decision.Refuse(refusal);
    }

    boolean isBucketAway() {
        return wasNotRunning() || context.now().isBefore(holdForBucketUntil);
    }

    /** An edge that was paused has heard neither the bucket nor the boxes, and its requests may run before its next tick. */
    private boolean wasNotRunning() {
        LocalTick last = watchedAt;
        return last != null && context.elapsed(last, BUCKET_AWAY);
    }

    /** Called on the protocol thread at each tick, with how long the bucket has seemed to be away. */
    void watchBucket(Duration outage) {
        if (outage.compareTo(BUCKET_AWAY) > 0 || wasNotRunning()) {
            holdForBucketUntil = context.now().plus(BOXES_RESUME);
        }
        watchedAt = context.now();
    }

    /** Called on the protocol thread, with each roster's number of slots. */
    void slotsOpen(int slots) {
        if (firstNewSlot < 0 || slots < firstNewSlot) {
            firstNewSlot = slots;
        } else if (slots > firstNewSlot) {
            context.after(HANDOVER, () -> firstNewSlot = slots);
        }
    }
}
