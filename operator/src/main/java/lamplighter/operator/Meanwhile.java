package lamplighter.operator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;

/**
 * What happened in the roster between the giving of a command and its first read (rule 21). A command that was held up so long
 * that others have changed what it would change is refused, since its sender knew nothing of that.
 */
public final class Meanwhile {
    private final Sender sender;
    private final RosterHead head;
    private final StoreTime now;

    private Meanwhile(Session session) {
        RosterFollower rosters = session.rosters();
        Duration age = session.sender().age().get();
        sender = new Sender(session.sender().waits(), () -> age);
        head = requireNonNull(rosters.head());
        now = rosters.storeClock()
                .minus(Spans.min(rosters.lastReadTook(), StoreTime.WOBBLE).negated());
    }

    /** Call it when the session has first read the roster. A slow read tells the store's time too vaguely, and is made again. */
    public static CompletableFuture<Meanwhile> of(Session session) {
        boolean isVague = Spans.min(
                                session.rosters().lastReadTook(),
                                session.sender().age().get())
                        .compareTo(StoreTime.WOBBLE)
                > 0;
        return (isVague ? session.roster() : completedFuture(session.rosters().roster())).thenApply(_ -> {
            checkAwaited(session.sender());
            return new Meanwhile(session);
        });
    }

    public static void checkAwaited(Sender sender) {
        if (!sender.waits().getAsBoolean()) {
            throw OperatorException.unavailable("the change's sender has given it up");
        }
    }

    /** A roster's floor is the store's time at its recovery. */
    public static void checkNotRecovered(Sender sender, long floor, StoreTime now) {
        if (floor > 0 && sender.cameBefore(new StoreTime(floor), now)) {
            throw overtaken("the bucket has been recovered or restored");
        }
    }

    /** The object {@code cluster} is stamped when its cluster comes into the bucket. */
    public static CompletableFuture<Void> checkNotReplaced(Session onWholeBucket) {
        Sender sender = onWholeBucket.sender();
        return Futures.object(onWholeBucket.context(), Cluster.KEY).thenAccept(stored -> {
            if (stored.filter(top -> sender.cameBefore(top.modified(), top.now()))
                    .isPresent()) {
                throw overtaken("the cluster has been made, moved here, restored or converted");
            }
        });
    }

    /** Fails if that moment came after the command. One that is very late fails anyway, since the store's clock may have stepped. */
    public void checkKnewOf(StoreTime moment, String what) {
        if (sender.cameBefore(moment, now)) {
            throw overtaken(what);
        } else if (isVeryLate()) {
            throw heldUp();
        }
    }

    /** Fails if such a change was made, or may have been. */
    public void checkNone(Predicate<Change> rival, String what) {
        if (head.steps().stream().anyMatch(step -> isMissed(step) && rival.test(step.change()))) {
            throw overtaken(what);
        }
        checkAllKnown();
    }

    /** As {@link #checkNone}, for a change away from settings that pass the test. */
    public void checkNeverLeft(Predicate<Settings> wanted) {
        Settings before = null;
        for (RosterHead.Step step : head.steps()) {
            if (step.change().settings() != null) {
                if (isMissed(step) && (before == null || wanted.test(before))) {
                    throw overtaken("the settings have been changed");
                }
                before = step.change().settings();
            }
        }
        checkAllKnown();
    }

    private void checkAllKnown() {
        checkNotRecovered(sender, head.floor(), now);
        if (isVeryLate() && (head.steps().isEmpty() || isMissed(head.steps().getFirst()))) {
            throw heldUp();
        }
    }

    public static OperatorException heldUp() {
        return OperatorException.unavailable("this was held up for too long to tell what others have changed meanwhile;"
                + " look, and try again if it is still wanted");
    }

    private boolean isMissed(RosterHead.Step step) {
        return sender.cameBefore(step.at(), now);
    }

    private boolean isVeryLate() {
        return sender.age().get().compareTo(RosterHead.STEPS_KEPT) > 0;
    }

    private static OperatorException overtaken(String what) {
        return OperatorException.conflict(what
                + " since this command was given, so nothing was changed; look, and try again if it is still wanted");
    }
}
