package lamplighter.protocol.agent;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Signer;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.RosterUpdate;

/** Asks one edge at a time for the roster's changes. An edge that lies, lags or keeps quiet costs a wait, and then a read (rule 13). */
final class RosterQueries {
    private static final Duration PATIENCE = Duration.ofMillis(250);

    /** Further hints are dropped while this many wait for one answer. */
    private static final int MOST_WAITING = 64;

    private final Context context;
    private final RosterFollower follower;
    private final EdgeSessions edges;
    private final Signer keys;
    private final BooleanSupplier mayAsk;
    private List<Runnable> waiting = new ArrayList<>();
    private Scheduler.Timer timeout = Scheduler.Timer.NONE;
    private long serial;

    RosterQueries(Context context, RosterFollower follower, EdgeSessions edges, Signer keys, BooleanSupplier mayAsk) {
        this.context = context;
        this.follower = follower;
        this.edges = edges;
        this.keys = keys;
        this.mayAsk = mayAsk;
    }

    /** As {@link RosterFollower#reach}, for an epoch that this edge has hinted at. */
    void reach(String edge, long epoch, Runnable then) {
        if (follower.roster().epoch() >= epoch || !mayAsk.getAsBoolean()) {
            follower.reach(epoch, then);
        } else if (waiting.isEmpty()) {
            ask(edge, false, () -> follower.reach(epoch, then));
        } else if (waiting.size() < MOST_WAITING) {
            waiting.add(() -> reach(edge, epoch, then));
        }
    }

    /** Asks for the newest revision with its progress mark, and runs the task once it has an answer or has given up. */
    void poll(Runnable then) {
        String edge = edges.heardLast();
        if (edge == null || !mayAsk.getAsBoolean()) {
            then.run();
        } else if (waiting.isEmpty()) {
            ask(edge, true, then);
        } else {
            waiting.addFirst(() -> poll(then));
        }
    }

    void answered(ToBox.RosterAnswer answer) {
        if (answer.serial() != serial || waiting.isEmpty()) {
            return;
        }
        RosterUpdate update = answer.update();
        if (update != null && mayAsk.getAsBoolean()) {
            follower.accept(update, signed -> signed.isByMemberOf(follower.roster(), keys));
        }
        proceed();
    }

    private void ask(String edge, boolean withMark, Runnable then) {
        RosterHead head = requireNonNull(follower.head());
        waiting.add(then);
        timeout = context.after(PATIENCE, this::proceed);
        edges.send(edge::equals, new ToEdge.RosterQuery(++serial, head.revision(), head.epoch(), withMark));
    }

    private void proceed() {
        timeout.cancel();
        List<Runnable> tasks = waiting;
        waiting = new ArrayList<>();
        tasks.forEach(Runnable::run);
    }
}
