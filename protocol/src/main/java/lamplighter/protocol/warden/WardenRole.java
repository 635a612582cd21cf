package lamplighter.protocol.warden;

import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lamplighter.protocol.agent.slots.Mover;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.warden.detection.BeatTable;
import lamplighter.protocol.warden.detection.Takeover;
import lamplighter.protocol.witness.Withdrawals;
import org.jspecify.annotations.Nullable;

/**
 * Puts an agent on warden duty and takes it off: it works while the roster makes it a warden, while {@link Takeover} says
 * that it must, and after that for as long as nobody better placed is at work. An agent needs no incarnation for this, so
 * one that waits for its name can seal the beat that holds it.
 */
public final class WardenRole {
    private final Context context;
    private final RosterFollower follower;
    private final BeatTable table;
    private final Takeover takeover;
    private final Withdrawals withdrawals;
    private final Announcer announcer;
    private final Mover mover;
    private @Nullable WardenLoop loop;
    private Runnable probe = () -> {};

    /** @param incarnation gives the agent's current one, or the empty string */
    public WardenRole(
            Context context,
            RosterFollower follower,
            String box,
            Supplier<String> incarnation,
            BiConsumer<Predicate<String>, ToEdge> sendToEdge,
            Announcer announcer,
            Mover mover) {
        this.announcer = announcer;
        this.mover = mover;
        this.context = context;
        this.follower = follower;
        table = new BeatTable(context, follower, box);
        takeover = new Takeover(context, follower, table, box, incarnation);
        withdrawals = new Withdrawals(context, sendToEdge);
    }

    public Takeover takeover() {
        return takeover;
    }

    /** Whether its box should beat out of turn, to show that a silent one could have. */
    public boolean wantsWrites() {
        return table.wantsWrites();
    }

    /** @param task runs whenever that may have changed */
    public void onWritesWanted(Runnable task) {
        probe = task;
    }

    public boolean isOn() {
        return loop != null;
    }

    /** After each read of the roster, and each listing. */
    public void reconsider() {
        if (follower.damage() != null) {
            rest();
            return;
        }
        table.rosterRead();
        probe.run();
        withdrawals.follow(follower.roster(), follower.mark());
        if (takeover.isOverlooked()) {
            table.lookForOwnBeat();
            work("since nobody has admitted it");
        } else if (takeover.isWarden()) {
            work("at rank " + takeover.rank());
        } else if (takeover.isDue()) {
            work("since the wardens' work is late");
        } else if (loop != null && !loop.isNeeded()) {
            rest();
        }
    }

    public void withdrawn(String edge, ToBox.Withdrawal withdrawal) {
        if (loop != null) {
            withdrawals.add(edge, withdrawal);
            loop.reported(withdrawal.box(), edge, false);
        }
    }

    public void reportedSilent(String edge, String box) {
        if (loop != null) {
            loop.reported(box, edge, true);
        }
    }

    public void reportedUnanswering(String box) {
        if (loop != null) {
            table.reportedUnanswering(box);
            loop.reviewSoon();
        }
    }

    public Withdrawals withdrawals() {
        return withdrawals;
    }

    private void work(String why) {
        if (loop == null) {
            context.report(Event.WARDEN_ON_DUTY, "on warden duty, " + why);
            loop = new WardenLoop(context, follower, table, takeover, withdrawals, announcer, mover, this::reconsider);
        }
        loop.reviewSoon();
    }

    private void rest() {
        if (loop != null) {
            context.report(Event.WARDEN_OFF_DUTY, "off warden duty");
            loop.end();
            loop = null;
            table.forgetBodies();
        }
    }
}
