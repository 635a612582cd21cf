package lamplighter.protocol.routing;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.protocol.Scope;
import lamplighter.protocol.link.Link;
import lamplighter.protocol.link.LinkListener;
import lamplighter.protocol.link.ToBox;
import lamplighter.protocol.link.ToEdge;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.time.Scheduler;

/** A second link to a box, closed at its first word. It shows whether a new connection can be made. */
final class TrialDial implements LinkListener<ToEdge> {
    private static final Duration TIMEOUT = Duration.ofMillis(1500);

    private final Consumer<Boolean> succeeded;
    private final Link<ToBox> link;
    private final Scheduler.Timer deadline;
    private boolean over;

    private TrialDial(Scheduler outer, Links links, Member member, Consumer<Boolean> succeeded) {
        this.succeeded = succeeded;
        link = links.open(member, this);
        deadline = outer.after(TIMEOUT, this::closed);
    }

    /** The link is closed in time even if the scope ends meanwhile. */
    static void start(
            Scheduler outer, Scope scope, Links links, Member member, ToBox.Hello hello, Consumer<Boolean> succeeded) {
        var trial = new TrialDial(outer, links, member, scope.whileOpen(succeeded));
        trial.link.send(hello);
        // It has reached the box if the box reads this, but it has nothing to say of the edge's requests.
        trial.link.send(new ToBox.Hint(1, 0, List.of(), null, new ToBox.Reach(false, false)));
    }

    @Override
    public void received(ToEdge message) {
        end(true);
    }

    @Override
    public void closed() {
        end(false);
    }

    private void end(boolean success) {
        if (!over) {
            over = true;
            deadline.cancel();
            link.close();
            succeeded.accept(success);
        }
    }
}
