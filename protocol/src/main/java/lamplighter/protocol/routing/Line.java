package lamplighter.protocol.routing;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.link.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * An edge's requests for one app at one box. Those that the box cannot serve yet wait here, so that its load follows what it serves
 * (rule 34). A line only delays requests that no app has seen. journal/waiting-at-the-edge.md has the designs that lost.
 *
 * <pre>
 * any         -> STARTING     the box says that the app is starting, or requests have waited for a new owner that has answered none
 * STARTING    -> CATCHING_UP  the box gives the app a request, or has another answer than to wait
 * CATCHING_UP -> FLOWING      all that waited have been answered, or after ten seconds
 * </pre>
 *
 * <p>While the app starts, one request has a seat at the box, and the box says when the app gets it. Another goes now and then, to
 * tell the box how many have come, and in case there is no seat. Afterwards those who waited go through a {@link Window}, oldest
 * first. Newcomers pass them, so the app gets its usual traffic however slowly it answers. Unless the app is starting, the box's
 * {@link Ceiling} holds for all, and those who waited get only part of the room that the app was lately seen to have.
 */
final class Line {
    enum Verdict {
        GO,
        WAIT,
        REFUSE
    }

    private enum Pace {
        FLOWING,
        STARTING,
        CATCHING_UP
    }

    private enum State {
        IDLE,
        QUEUED,
        /** It has been let go, and counts against the window until its answer begins or it is overtaken. */
        ON_ITS_TURN,
        SEATED,
        /** At the box, with no turn. */
        OPEN,
        DISMISSED
    }

    /** How often the box is asked while no request has a seat. With one, the pause grows with the line's age. */
    private static final Duration POLL = Duration.ofSeconds(1);

    private static final Duration LONGEST_POLL = Duration.ofSeconds(4);
    static final Duration CATCHES_UP_WITHIN = Duration.ofSeconds(10);

    /** Time alone widens the window and lifts the ceiling, so the first in line is looked at this often. */
    private static final Duration REVIEW = Duration.ofMillis(50);

    private final Lines lines;
    private final Lines.Key key;
    private final TreeSet<Ticket> queue =
            new TreeSet<>(Comparator.<Ticket, LocalTick>comparing(ticket -> ticket.arrived)
                    .thenComparingLong(ticket -> ticket.number));

    /** The turns that count against the window, oldest first. */
    private final LinkedHashSet<Ticket> inWindow = new LinkedHashSet<>();

    private final Resends resends = new Resends();
    private Pace pace = Pace.FLOWING;
    private LocalTick since = LocalTick.LONG_AGO;

    /** When the box last gave a request back for the start. */
    private LocalTick askedAt = LocalTick.LONG_AGO;

    private LocalTick noSeatUntil = LocalTick.LONG_AGO;
    private @Nullable LocalTick reviewAt;
    private boolean hasAnswered;
    private long issued;
    private int tickets;
    private int open;
    private int turns;
    private int seated;

    /** From when the box last had no place. It may have lapsed. */
    private @Nullable Ceiling lastCeiling;

    /** Null unless the app has started while this line existed. */
    private @Nullable Window window;

    /** How many have joined since the box was last told. */
    private int untold;

    Line(Lines lines, Lines.Key key) {
        this.lines = lines;
        this.key = key;
    }

    /** One request's, from when it is routed to this box until it ends or is routed again. Its request's thread calls it. */
    final class Ticket {
        private final LocalTick arrived;
        private final long number = issued++;
        private final Scheduler scheduler;
        private final Runnable called;
        private State state = State.IDLE;
        private LocalTick letGoAt = LocalTick.LONG_AGO;
        private boolean hasWaited;
        private boolean awaitedOwner;
        private boolean outlastsNoRoom;
        private boolean wasTurnedAway;

        Ticket(LocalTick arrived, Scheduler scheduler, Runnable called) {
            this.arrived = arrived;
            this.scheduler = scheduler;
            this.called = called;
            tickets++;
        }

        boolean isFor(Lines.Key other) {
            return key.equals(other);
        }

        /** The request has waited for this box to become the owner, so its app has probably not started. */
        void expectStart(LocalTick now) {
            synchronized (lines) {
                awaitedOwner = true;
                if (pace == Pace.FLOWING && !hasAnswered) {
                    awaitStart(now);
                }
            }
        }

        /**
         * A newcomer that finds the box full is refused, unless the app is catching up.
         *
         * @param ofAMove whether it belongs to a planned move, which is to fail no request
         * @param isHeld whether it has been waiting at this edge
         * @param takeSeat takes one of the edge's seats, if there is any
         */
        Verdict ask(LocalTick now, boolean ofAMove, boolean isHeld, BooleanSupplier takeSeat) {
            synchronized (lines) {
                outlastsNoRoom = ofAMove;
                return switch (state) {
                    case IDLE -> join(now, ofAMove || isHeld, takeSeat);
                    case QUEUED -> Verdict.WAIT;
                    case ON_ITS_TURN, SEATED, OPEN -> Verdict.GO;
                    case DISMISSED -> Verdict.REFUSE;
                };
            }
        }

        private Verdict join(LocalTick now, boolean waitsForRoom, BooleanSupplier takeSeat) {
            endCatchingUp(now);
            if (pace == Pace.STARTING) {
                // Only a newcomer sits, since the box counts a request's time from when it comes.
                if (seated == 0 && !hasWaited && !now.isBefore(noSeatUntil) && takeSeat.getAsBoolean()) {
                    hasWaited = true;
                    become(State.SEATED);
                    return Verdict.GO;
                }
            } else if ((hasWaited || awaitedOwner)
                    ? queue.isEmpty() && mayLetOneGo(now)
                    : lines.hasRoom(key, open, now)) {
                letGoAt = now;
                become((hasWaited || awaitedOwner) ? State.ON_ITS_TURN : State.OPEN);
                return Verdict.GO;
            } else if (pace == Pace.FLOWING && !waitsForRoom && !hasWaited) {
                return Verdict.REFUSE;
            }
            untold += hasWaited ? 0 : 1;
            hasWaited = true;
            become(State.QUEUED);
            advance(now);
            return Verdict.WAIT;
        }

        boolean isStarting() {
            synchronized (lines) {
                return pace == Pace.STARTING;
            }
        }

        /** Whether its wait is for its app's start, or behind those who waited for that. */
        boolean awaitsStart() {
            synchronized (lines) {
                return pace != Pace.FLOWING;
            }
        }

        /** For a request that is about to be sent: how many visitors the box is to be told of. Null unless the app is starting. */
        @Nullable
        Integer takeNews() {
            if (!hasWaited) {
                return null;
            }
            synchronized (lines) {
                if (pace != Pace.STARTING) {
                    return null;
                }
                int news = untold;
                untold = 0;
                return news;
            }
        }

        /** The app has the request, or the box has given its last word on it. */
        void answered(LocalTick now) {
            synchronized (lines) {
                if (wasTurnedAway) {
                    resends.passed();
                }
                letTheRestFollow(State.OPEN, now);
            }
        }

        /** It did not get to its app, for a reason that has nothing to do with a start or with room. */
        void turnedAway(Refusal reason, LocalTick now) {
            synchronized (lines) {
                resends.refused(reason, now);
                wasTurnedAway = true;
                hasWaited = false;
                awaitedOwner = false;
                letTheRestFollow(State.IDLE, now);
            }
        }

        /** For one that was turned away for that reason. */
        boolean mayAskAgain(Refusal reason, LocalTick now) {
            synchronized (lines) {
                return resends.mayAskAgain(reason, now);
            }
        }

        /** Those who wait behind it for a start go on, and get answers of their own. */
        private void letTheRestFollow(State next, LocalTick now) {
            hasAnswered = true;
            if (pace == Pace.STARTING) {
                pace = Pace.CATCHING_UP;
                since = now;
                window = new Window(now);
                untold = 0;
            } else if (window != null && inWindow.contains(this)) {
                window.answered(now);
                while (!inWindow.isEmpty() && Window.overtakes(letGoAt, inWindow.getFirst().letGoAt)) {
                    inWindow.removeFirst();
                }
            }
            become(next);
            advance(now);
        }

        /** The box gave it back, since its app is starting. */
        void waking(LocalTick now) {
            synchronized (lines) {
                if (pace != Pace.STARTING) {
                    awaitStart(now);
                }
                givenBack(now);
            }
        }

        /** The box had no place for it. */
        void shed(LocalTick now) {
            synchronized (lines) {
                if (pace == Pace.STARTING) {
                    givenBack(now);
                } else {
                    become(State.IDLE);
                    lastCeiling = lines.refused(key, open, now);
                }
            }
        }

        private void givenBack(LocalTick now) {
            askedAt = now;
            if (state == State.SEATED) {
                noSeatUntil = now.plus(POLL);
            }
            become(State.IDLE);
        }

        /** The box has no room to start the app, which is the answer for all who wait. Those of a planned move wait on. */
        void dismissAll(LocalTick now) {
            synchronized (lines) {
                givenBack(now);
                if (!outlastsNoRoom) {
                    become(State.DISMISSED);
                }
                for (Ticket other : List.copyOf(queue)) {
                    if (!other.outlastsNoRoom) {
                        other.call(State.DISMISSED);
                    }
                }
            }
        }

        /** Call it once. */
        void leave(LocalTick now) {
            synchronized (lines) {
                become(State.IDLE);
                if (--tickets == 0) {
                    lines.forget(key);
                }
                advance(now);
            }
        }

        private void call(State next) {
            become(next);
            scheduler.execute(called);
        }

        private void become(State next) {
            count(-1);
            state = next;
            count(1);
        }

        private void count(int change) {
            switch (state) {
                case IDLE, DISMISSED -> {}
                case QUEUED -> {
                    var _ = change > 0 ? queue.add(this) : queue.remove(this);
                }
                case ON_ITS_TURN, SEATED, OPEN -> {
                    if (state == State.ON_ITS_TURN) {
                        turns += change;
                        var _ = change > 0 ? inWindow.add(this) : inWindow.remove(this);
                    }
                    seated += state == State.SEATED ? change : 0;
                    open += change;
                    lines.countOpen(key, change);
                }
            }
        }
    }

    private void awaitStart(LocalTick now) {
        pace = Pace.STARTING;
        since = now;
        askedAt = now;
    }

    private void endCatchingUp(LocalTick now) {
        if (pace == Pace.CATCHING_UP
                && ((queue.isEmpty() && turns == 0)
                        || since.plus(CATCHES_UP_WITHIN).isBefore(now))) {
            pace = Pace.FLOWING;
        }
    }

    private boolean mayLetOneGo(LocalTick now) {
        if (pace == Pace.STARTING) {
            // A box of 0.7.0 does not say when its app gets a request. If it gives none back, ever more are sent.
            return turns + 1 <= StrictMath.pow(2, Spans.seconds(now.since(nextPoll())) / Spans.seconds(POLL));
        }
        return (window == null || inWindow.size() + 1 <= window.widthAt(now, queue.size()))
                && (lastCeiling == null || lastCeiling.admitsBacklog(turns, now))
                && lines.hasRoom(key, open, now);
    }

    private LocalTick nextPoll() {
        return askedAt.plus(seated == 0 ? POLL : Spans.min(Spans.max(POLL, askedAt.since(since)), LONGEST_POLL));
    }

    private void advance(LocalTick now) {
        endCatchingUp(now);
        while (!queue.isEmpty() && mayLetOneGo(now)) {
            // One that asks about a start may be kept for long, and the newest has the most time left.
            Ticket next = pace == Pace.STARTING ? queue.last() : queue.first();
            next.letGoAt = now;
            next.call(State.ON_ITS_TURN);
        }
        if (queue.isEmpty()) {
            return;
        }
        LocalTick due = pace == Pace.STARTING ? now.plus(REVIEW).orLater(nextPoll()) : now.plus(REVIEW);
        if (reviewAt == null || due.isBefore(reviewAt)) {
            reviewAt = due;
            Scheduler scheduler = queue.first().scheduler;
            scheduler.after(due.since(now), () -> review(due, scheduler.now()));
        }
    }

    private void review(LocalTick due, LocalTick now) {
        synchronized (lines) {
            if (due.equals(reviewAt)) {
                reviewAt = null;
                advance(now);
            }
        }
    }
}
