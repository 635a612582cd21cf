package lamplighter.protocol.routing;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.warden.placement.Wardens;
import org.jspecify.annotations.Nullable;

/** An edge's sessions, kept in step with the roster. It tells each box of the epochs that concern it (rule 13). */
final class BoxSessions {
    /** A box reads the edges' directory when a new edge calls, so first calls take part of the spare budget. */
    private static final double SHARE_OF_SPARE = 0.7;

    private final BiFunction<Member, ProbePacer, BoxSession> sessionFor;
    private final Consumer<BoxSession> left;
    private final Map<Integer, BoxSession> sessions = new ConcurrentHashMap<>();
    private final RateLimitedQueue<BoxSession> unstarted;

    private final ProbePacer pacer = new ProbePacer();
    private final Set<String> failedDials = ConcurrentHashMap.newKeySet();
    private final Wardens wardens = new Wardens();
    private final SlowBoxes slowBoxes = new SlowBoxes();
    private LocalTick roundEnds = LocalTick.LONG_AGO;
    private int mostEdges;
    private Roster roster = Roster.EMPTY;
    private LocalTick mostHadLeasesAt = LocalTick.LONG_AGO;
    private boolean callsAll;
    private volatile boolean metAll;

    BoxSessions(Context context, BiFunction<Member, ProbePacer, BoxSession> sessionFor, Consumer<BoxSession> left) {
        this.sessionFor = sessionFor;
        this.left = left;
        DoubleSupplier rate = () -> SHARE_OF_SPARE * roster.timings().spareRate();
        unstarted = new RateLimitedQueue<>(context, rate, BoxSession::start);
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

    /** Whether this edge is new, and has yet to hear from some box or to fail to. Any thread may ask. */
    boolean isMeetingBoxes() {
        return !metAll && !sessions.values().stream().allMatch(BoxSession::hasAnswered);
    }

    boolean isStrained(LocalTick now) {
        return pacer.isStrained(now);
    }

    /** For how long over half of the boxes have been saying that they have no lease. */
    Duration mostLapsedFor(LocalTick now) {
        return now.since(mostHadLeasesAt);
    }

    ToBox.Pace paceOf(Member box) {
        return slowBoxes.paceOf(box);
    }

    /** The most edges that are linked to any one box. */
    int mostEdges() {
        return mostEdges;
    }

    void tick(LocalTick now) {
        if (roundEnds.isBefore(now)) {
            roundEnds = now.plus(SlowBoxes.ROUND);
            compareLatencies();
        }
        mostEdges = 0;
        int owing = 0;
        int lapsed = 0;
        for (BoxSession session : sessions.values()) {
            session.tick(now);
            owing += session.silence.owesReply() ? 1 : 0;
            lapsed += session.isLapsed() ? 1 : 0;
            mostEdges = Math.max(mostEdges, session.edges());
        }
        mostHadLeasesAt = 2 * lapsed > sessions.size() ? mostHadLeasesAt : now;
        pacer.boxesOwingReplies(owing);
        metAll = callsAll && !isMeetingBoxes();
        if (!failedDials.isEmpty()) {
            sessions.values().stream()
                    .filter(session -> failedDials.contains(session.member.incarnation()))
                    .forEach(BoxSession::doubtDials);
            failedDials.clear();
        }
    }

    private void compareLatencies() {
        var round = new HashMap<Member, Latency.Figures>();
        sessions.values().forEach(session -> round.put(session.member, session.latency.endRound()));
        slowBoxes.judge(round);
        // That tells the box, and makes sure of a fresh round trip.
        sessions.values().stream()
                .filter(session -> slowBoxes.suspects(session.member))
                .forEach(BoxSession::ping);
    }

    /** A connection for requests could not be made. Any thread may call. */
    void dialFailed(String incarnation) {
        failedDials.add(incarnation);
    }

    void follow(Roster next) {
        Roster before = roster;
        roster = next;
        for (Member member : before.members()) {
            if (next.hasLeft(member.asOwner())) {
                BoxSession session = requireNonNull(sessions.remove(member.number()));
                session.end(next.floor());
                left.accept(session);
            }
        }
        for (Member member : next.members()) {
            if (!sessions.containsKey(member.number())) {
                BoxSession session = sessionFor.apply(member, pacer);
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
        heir.concern(roster.epoch());
    }

    /** Sends it once to each of the members with those numbers. */
    void tell(Collection<Integer> members, ToBox message) {
        members.stream()
                .distinct()
                .map(sessions::get)
                .filter(Objects::nonNull)
                .forEach(session -> session.send(message));
    }

    void tell(Member box, ToBox message) {
        BoxSession session = of(box);
        if (session != null) {
            session.send(message);
        }
    }

    void tellWardens(ToBox message) {
        wardens.in(roster).forEach(warden -> tell(warden, message));
    }

    private void hintThoseConcerned(Roster before, Roster next) {
        var concerned = new LinkedHashSet<Integer>();
        wardens.in(next).forEach(warden -> concerned.add(warden.number()));
        for (Roster.Move move : next.movesSince(before)) {
            concerned.add(move.from());
            concerned.add(move.to());
        }
        next.standbysSince(before).forEach(slot -> concerned.add(next.standbyNumber(slot)));
        before.standbysSince(next).forEach(slot -> concerned.add(before.standbyNumber(slot))); // They are called off.
        next.touchedSince(before).forEach(slot -> concerned.add(next.heirNumber(slot)));
        if (next.halt() != null) {
            next.members().forEach(member -> concerned.add(member.number()));
        }
        concerned.stream()
                .map(sessions::get)
                .filter(Objects::nonNull)
                .forEach(session -> session.concern(next.epoch()));
    }
}
