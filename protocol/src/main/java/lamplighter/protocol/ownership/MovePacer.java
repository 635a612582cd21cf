package lamplighter.protocol.ownership;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.protocol.Context;
import lamplighter.protocol.cluster.Timings;
import lamplighter.protocol.roster.Roster;
import lamplighter.protocol.time.LocalTick;
import lamplighter.protocol.time.Spans;
import org.jspecify.annotations.Nullable;

/**
 * Paces this box's part in a move of many slots, so that the whole fleet stays under the throttle and beats get through.
 *
 * <p>Every box sees in the roster how many slots have moved, and so works out the same time for the fleet to finish. It
 * spreads its own turns at random over that time. One death is then claimed at once, and a lost pool at the spare rate.
 */
final class MovePacer {
    private static final int REQUESTS_PER_CLAIM = 2;
    /** The heirs of one epoch share this many claims under way, so a bucket that slows down is asked less. */
    private static final int FLEETS_MOST_UNDER_WAY = 256;

    private static final int LEAST_UNDER_WAY = 2;
    private static final double SPARE_SHARE_IN_A_BROWN_OUT = 0.2;
    /** After a stall, no more than this much of the missed schedule is made up in one burst. */
    private static final Duration CATCH_UP = Duration.ofMillis(50);

    private static final Duration MOMENT = Duration.ofSeconds(1);
    private static final Duration LONGEST_SPREAD = Duration.ofSeconds(15);
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(5);

    private final Context context;
    private final BooleanSupplier mayRun;
    private final LinkedHashMap<Integer, Consumer<Runnable>> waiting = new LinkedHashMap<>();
    private LocalTick fleetDone = LocalTick.LONG_AGO;
    private LocalTick spreadUntil = LocalTick.LONG_AGO;
    private LocalTick heldUntil = LocalTick.LONG_AGO;
    private double spareRate = 1;
    private @Nullable LocalTick nextTurn;
    private boolean armed;
    private int underWay;
    private int share;

    MovePacer(Context context, BooleanSupplier mayRun) {
        this.context = context;
        this.mayRun = mayRun;
    }

    /** @param self this member's number */
    void rosterMoved(Roster after, List<Roster.Move> moved, int self) {
        int moves = moved.size();
        int requests = 0;
        int gained = 0;
        int releases = 0;
        for (Roster.Move move : moved) {
            gained += move.to() == self ? 1 : 0;
            requests += after.blankOf(move) == null ? REQUESTS_PER_CLAIM : 1;
            releases += after.member(move.from()) == null ? 0 : 1;
        }
        requests += releases;
        requests += Math.min(moves, after.members().size()); // Each heir reads the roster.
        spareRate = after.timings().spareRate();
        if (gained > 0) {
            int earned = (int) ((long) FLEETS_MOST_UNDER_WAY * gained / moves);
            share = waiting.isEmpty() ? earned : Math.max(share, earned);
            if (waiting.isEmpty() && share < LEAST_UNDER_WAY) {
                yieldToPolls();
            }
        }
        // A slot that is given to one heir after another is still released and claimed only once.
        Duration everySlot = Spans.ofSeconds(
                ((REQUESTS_PER_CLAIM + 1.0) * after.slots() + after.members().size()) / spareRate);
        fleetDone = fleetDone
                .orLater(context.now())
                .plus(Spans.ofSeconds(requests / spareRate))
                .orEarlier(context.now().plus(everySlot));
        spreadHandOvers(releases);
    }

    /** Only the schedule limits releases. The spread is capped, because a dead box's slots wait in the same queue. */
    private void spreadHandOvers(int releases) {
        LocalTick now = context.now();
        if (context.bucketHealth().strained(now)) {
            double seconds = releases * (REQUESTS_PER_CLAIM + 1) / (SPARE_SHARE_IN_A_BROWN_OUT * spareRate);
            spreadUntil =
                    spreadUntil.orLater(now).plus(Spans.ofSeconds(seconds)).orEarlier(now.plus(LONGEST_SPREAD));
        }
    }

    /** In a brown-out after an outage, the claims of many heirs would delay the last seals and the polls that bring them. */
    private void yieldToPolls() {
        if (context.bucketHealth().strained(context.now())) {
            LocalTick deadline = context.bucketHealth().returnedAt().plus(Timings.KNOWN_AFTER_OUTAGE);
            heldUntil = deadline.orEarlier(context.now().plus(LONGEST_HOLD));
        }
    }

    /** Whether the fleet has more than a moment's claims still to make. */
    boolean isFleetBusy() {
        return context.now().plus(MOMENT).isBefore(fleetDone);
    }

    /** @param work is handed a callback for when its requests are over */
    void add(int slot, Consumer<Runnable> work) {
        waiting.put(slot, work);
        wake();
    }

    void remove(int slot) {
        waiting.remove(slot);
    }

    /** Slots that requests are waiting for go first. */
    void hurry(int slot) {
        Consumer<Runnable> work = waiting.get(slot);
        if (work != null) {
            waiting.putFirst(slot, work);
        }
    }

    void wake() {
        if (!armed && !waiting.isEmpty()) {
            armed = true;
            context.scheduler().execute(this::run);
        }
    }

    private void run() {
        LocalTick now = context.now();
        if (now.isBefore(heldUntil)) {
            context.at(heldUntil, this::run);
            return;
        }
        while (!waiting.isEmpty() && underWay < mostUnderWay() && mayRun.getAsBoolean()) {
            LocalTick turn = nextTurn == null ? turnAfter(now) : nextTurn.orLater(now.minus(CATCH_UP));
            if (now.isBefore(turn)) {
                nextTurn = turn;
                context.at(turn, this::run);
                return;
            }
            underWay++;
            waiting.pollFirstEntry().getValue().accept(() -> {
                underWay--;
                wake();
            });
            nextTurn = waiting.isEmpty() ? null : turnAfter(turn);
        }
        armed = false;
    }

    /** Two from each of hundreds of heirs would fill a browned-out bucket, and crowd out beats and polls. */
    private int mostUnderWay() {
        return Math.max(share, context.bucketHealth().strained(context.now()) ? 1 : LEAST_UNDER_WAY);
    }

    /** The earliest of as many random moments, between then and the fleet's finish, as there are turns waiting. */
    private LocalTick turnAfter(LocalTick then) {
        LocalTick finish = fleetDone.orLater(spreadUntil);
        if (!then.isBefore(finish)) {
            return then.plus(Spans.ofSeconds(REQUESTS_PER_CLAIM / spareRate));
        }
        double part = 1 - StrictMath.pow(context.random().nextDouble(), 1.0 / waiting.size());
        return then.plus(Spans.times(finish.since(then), part));
    }
}
