package lamplighter.protocol.routing;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import lamplighter.protocol.Context;
import lamplighter.protocol.link.ToBox;
import lamplighter.protocol.placement.Wardens;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.time.LocalTick;
import org.jspecify.annotations.Nullable;

/** An edge's sessions, kept in step with the roster. It tells each box of the epochs that concern it (rule 13). */
final class BoxSessions {
    /**
     * A box reads the edges' directory when a new edge calls, and the roster when it is told of an epoch. So either kind
     * of call takes part of the spare budget.
     */
    private static final double SHARE_OF_SPARE = 0.7;

    /** A box that has traffic, and has answered none of it for this many ticks, is pinged. */
    private static final int PING_EVERY = 3;
    /** Beyond this, pings are spread out. Only a fleet whose leases are longer has that many boxes. */
    private static final int MOST_PINGS_PER_TICK = 300;

    private final Function<Member, BoxSession> sessionFor;
    private final Consumer<BoxSession> left;
    private final Map<Integer, BoxSession> sessions = new ConcurrentHashMap<>();
    private final RateLimitedQueue<BoxSession> unstarted;
    private final RateLimitedQueue<BoxSession> untold;
    private final Wardens wardens = new Wardens();
    private Roster roster = Roster.EMPTY;
    private boolean callsAll;
    private int withTraffic;

    BoxSessions(Context context, Function<Member, BoxSession> sessionFor, Consumer<BoxSession> left) {
        this.sessionFor = sessionFor;
        this.left = left;
        DoubleSupplier rate = () -> SHARE_OF_SPARE * roster.timings().spareRate();
        unstarted = new RateLimitedQueue<>(context, rate, BoxSession::start);
        untold = new RateLimitedQueue<>(context, rate, session -> session.concern(roster.epoch()));
    }

    /** Any thread may ask. */
    @Nullable
    BoxSession of(@Nullable Member member) {
        BoxSession session = member == null ? null : sessions.get(member.number());
        return member != null && session != null && session.member.incarnation().equals(member.incarnation())
                ? session
                : null;
    }

    Collection<BoxSession> all() {
        return sessions.values();
    }

    /** The roster that the sessions are in step with. */
    Roster roster() {
        return roster;
    }

    void tick(LocalTick now) {
        int pingEvery = Math.max(PING_EVERY, Math.ceilDiv(withTraffic, MOST_PINGS_PER_TICK));
        withTraffic = 0;
        for (BoxSession session : sessions.values()) {
            withTraffic += session.tick(now, pingEvery) ? 1 : 0;
        }
    }

    void follow(Roster next) {
        Roster before = roster;
        roster = next;
        for (Member member : before.members()) {
            if (next.hasLeft(member.asOwner())) {
                BoxSession session = requireNonNull(sessions.remove(member.number()));
                session.end();
                left.accept(session);
            }
        }
        for (Member member : next.members()) {
            if (!sessions.containsKey(member.number())) {
                BoxSession session = sessionFor.apply(member);
                sessions.put(member.number(), session);
                if (callsAll) {
                    unstarted.add(session);
                }
            }
        }
        if (before.epoch() > next.floor()) {
            hintThoseConcerned(before, next);
        }
    }

    /** Until now, only the boxes that requests wanted were called. */
    void callAll() {
        if (!callsAll) {
            callsAll = true;
            roster.members().stream().map(this::of).filter(Objects::nonNull).forEach(unstarted::add);
        }
    }

    /** Requests are waiting for a slot of which this box is the heir. */
    void want(BoxSession heir, int slot) {
        heir.want(slot);
        if (heir.wasToldOf(roster.epoch())) {
            heir.concern(roster.epoch());
        } else {
            untold.add(heir);
        }
    }

    void tellWardens(ToBox message) {
        if (roster.settings().witness()) {
            wardens.in(roster).stream()
                    .map(this::of)
                    .filter(Objects::nonNull)
                    .forEach(session -> session.send(message));
        }
    }

    private void hintThoseConcerned(Roster before, Roster next) {
        var concerned = new LinkedHashSet<Integer>();
        wardens.in(next).forEach(warden -> concerned.add(warden.number()));
        for (Roster.Move move : next.movesSince(before)) {
            concerned.add(move.from());
            concerned.add(move.to());
        }
        next.touchedSince(before).forEach(slot -> concerned.add(next.heirNumber(slot)));
        if (next.halt() != null) {
            next.members().forEach(member -> concerned.add(member.number()));
        }
        concerned.stream().map(sessions::get).filter(Objects::nonNull).forEach(untold::add);
    }
}
