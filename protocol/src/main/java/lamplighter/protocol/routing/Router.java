package lamplighter.protocol.routing;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.protocol.Context;
import lamplighter.protocol.Debouncer;
import lamplighter.protocol.Event;
import lamplighter.protocol.catalog.CatalogFollower;
import lamplighter.protocol.catalog.Row;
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
import org.jspecify.annotations.Nullable;

/**
 * Decides where an edge sends each request, and refuses rather than guesses (rule 12).
 *
 * <p>The catalog gives the hostname's slot. The slot's owner, its generation and its lease come from the boxes' own word,
 * so an edge reads no binding, however many slots move. A request waits only through a handover, an outage of the bucket
 * or the edge's own start. An orphan's is refused, and its heir is told that the slot is wanted.
 */
public final class Router {
    /** A box that serves a slot. */
    public record Holder(Member member, long generation) {}

    private static final Duration POLL = Duration.ofMillis(400);
    private static final Duration TICK = Duration.ofMillis(100);
    private static final Duration GATHER = Duration.ofMillis(2);
    /** Once a new edge is ready, the boxes that requests want have this long before it calls the rest. */
    private static final Duration HEAD_START = Duration.ofMillis(300);
    /** They are called after this long in any case, though the catalog is still being read. */
    private static final Duration LATEST_CALL = Duration.ofSeconds(2);
    /** A roster read that has taken this long means that the bucket is away. */
    private static final Duration BUCKET_AWAY = Duration.ofMillis(1200);
    /** After it returns, boxes get this long to resume. */
    private static final Duration BOXES_RESUME = Duration.ofSeconds(6);
    /** A released slot that nobody has claimed for this long is an orphan. */
    private static final Duration HANDOVER = Duration.ofSeconds(8);
    /** A box that left with nothing in hand may still have replies on their way to slow clients. */
    private static final Duration LAST_REPLIES = Duration.ofSeconds(30);

    private final Context context;
    private final Consumer<Member> abandon;
    private final RosterFollower follower;
    private final CatalogFollower catalog;
    private final Routes routes;
    private final BoxSessions fleet;
    private final Demand demand;
    private final Staleness staleness;
    private final Waiters waiters;
    private final EdgeKeyPublisher announcement;
    private final Debouncer review;
    private volatile LocalTick holdForBucketUntil = LocalTick.LONG_AGO;
    /** Slots from this one on were opened too lately to have been claimed. Negative before the first roster. */
    private volatile int firstNewSlot = -1;

    private boolean started;
    private boolean wasReady;

    /**
     * @param abandon closes the connections to a box that is gone, or that cannot be heard and has no lease that this
     *     edge knows of; it is called on the protocol thread
     */
    public Router(Context context, EdgeProfile profile, Links links, Consumer<Member> abandon) {
        this.context = context;
        this.abandon = abandon;
        follower = new RosterFollower(context, this::rosterChanged);
        waiters = new Waiters(context, this::route);
        announcement = new EdgeKeyPublisher(context, profile, this::announced);
        review = new Debouncer(context, GATHER, waiters::review);
        catalog = new CatalogFollower(context, review::request);
        staleness = new Staleness(context);
        routes = new Routes(this::routeChanged);
        String run = profile.name() + "/" + context.uniqueId();
        var hearing = new Hearing();
        fleet = new BoxSessions(
                context,
                member -> new BoxSession(
                        context, member, links, new ToBox.Hello(member.incarnation(), run, profile.pool()), hearing),
                this::left);
        demand = new Demand(context, routes, fleet);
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

    /** Any thread may ask. The hostname is normalised. */
    public Decision route(String hostname) {
        return decide(hostname, true);
    }

    /** As {@link #route}, but no heir is told that the slot is wanted. */
    public Decision peek(String hostname) {
        return decide(hostname, false);
    }

    /** Where the slot's requests go now, or null if nowhere. Any thread may ask. */
    public @Nullable Holder holder(int slot) {
        Routes.Route route = routes.get(slot);
        return route == null || damage() != null || obstacle(slot, route) != null
                ? null
                : new Holder(route.contact().member, route.generation());
    }

    private Decision decide(String hostname, boolean wanted) {
        long version = catalog.version(); // Before the lookup: the row is then at least this new.
        long recoveredUpTo = catalog.recoveredUpTo();
        if (damage() != null) {
            return new Decision.Refuse(Refusal.DAMAGED);
        } else if (version < 0 || !announcement.isPublished()) {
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
        Decision obstacle = obstacle(row.slot(), route);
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
        return new Decision.Forward(
                hostname, row.app(), row.slot(), route.contact().member, route.generation(), version);
    }

    /**
     * Runs the retry, on the protocol thread, once the hostname's decision is no longer the one given, or after about a
     * second. For a {@link Decision.Hold}, or a {@link Decision.Forward} that the box refused. Any thread may call.
     */
    public void await(String hostname, Decision decision, Runnable retry) {
        context.scheduler().execute(() -> waiters.add(hostname, decision, retry));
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
        return announcement.isRefused();
    }

    /** Why the edge should be given no traffic, or null. An outage of the bucket is no reason. Any thread may ask. */
    public @Nullable String trouble() {
        Staleness.Level stale = staleness.level();
        if (isOneTooMany()) {
            return EdgeRegistration.FULL;
        } else if (damage() != null) {
            return damage();
        } else if (!announcement.isPublished() || catalog.version() < 0) {
            return "this edge has yet to read the roster and the catalog";
        }
        return stale == Staleness.Level.CURRENT ? null : Staleness.describe(stale);
    }

    /** Any thread may ask. */
    public boolean isReady() {
        return trouble() == null;
    }

    /** How long the member's lease runs, by its own word. Any thread may ask. */
    public Duration leaseLeft(Member member) {
        BoxSession contact = fleet.contact(member);
        LocalTick now = context.now();
        return contact == null ? Duration.ZERO : contact.leaseUntil().leftAt(now);
    }

    /** Why the slot cannot be forwarded to, or null if it can. */
    private @Nullable Decision obstacle(int slot, Routes.@Nullable Route route) {
        if (route == null) {
            Member heir = roster().heir(slot);
            BoxSession contact = fleet.contact(heir);
            boolean yetToAsk = heir != null && (contact == null || !contact.hasAnswered());
            return yetToAsk ? new Decision.Hold(Refusal.STARTING) : new Decision.Refuse(Refusal.NO_OWNER);
        }
        boolean leaseRuns = context.now().isBefore(route.contact().leaseUntil());
        if (!leaseRuns && !route.equals(routes.get(slot))) {
            return new Decision.Hold(Refusal.MOVING); // A word has changed both since the route was read.
        }
        return switch (route.standing()) {
            case HELD -> leaseRuns ? null : unlessBucketAway(Refusal.BOX_SILENT);
            case LEAVING -> leaseRuns ? new Decision.Hold(Refusal.MOVING) : unlessBucketAway(Refusal.BOX_SILENT);
            case RELEASED ->
                context.elapsed(route.since(), HANDOVER)
                        ? unlessBucketAway(Refusal.NO_OWNER)
                        : new Decision.Hold(Refusal.MOVING);
            case ORPHANED -> new Decision.Refuse(Refusal.NO_OWNER);
        };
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
        waiters.review();
        if (announcement.isPublished()) {
            demand.passOn(roster());
        }
        if (!wasReady && isReady()) {
            wasReady = true;
            context.after(HEAD_START, fleet::callAll);
        }
        context.after(TICK, this::tick);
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
        } else if (announcement.isPublished()) {
            fleet.follow(roster());
            demand.passOn(roster());
        } else if (started) {
            announcement.begin();
        }
    }

    private void announced() {
        rosterChanged();
        context.after(LATEST_CALL, fleet::callAll);
    }

    private void left(BoxSession contact) {
        if (routes.memberLeft(contact, context.now())) {
            context.report(
                    Event.BOX_ABANDONED,
                    "closing the connections to %s, incarnation %s: it has left the roster"
                            .formatted(contact.member.box(), contact.member.incarnation()));
            abandon.accept(contact.member);
        } else {
            context.after(LAST_REPLIES, () -> abandon.accept(contact.member));
        }
    }

    private final class Hearing implements BoxSession.Hearer {
        @Override
        public long catalogVersion() {
            return catalog.version();
        }

        @Override
        public void heard(BoxSession contact, ToEdge.Word word, boolean first) {
            staleness.heard(word);
            routes.learn(contact, word, first, context.now());
            follower.reach(word.epoch(), () -> {});
            if (!waiters.isEmpty() && !isBucketAway()) {
                review.request();
            }
        }

        @Override
        public void withdrew(ToBox.Withdrawal withdrawal) {
            fleet.tellWardens(withdrawal);
        }

        @Override
        public void lost(BoxSession contact) {
            abandon.accept(contact.member);
        }
    }
}
