package lamplighter.protocol.agent.slots;

import java.time.Duration;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.budget.Budget;
import lamplighter.protocol.state.roster.Owner;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;

/** What the claims and holdings of one incarnation share. */
interface OwnershipContext {
    Context context();

    /** Outlives the incarnation, so that a late commit still gets its answer. */
    Scheduler agentsThread();

    Owner self();

    RosterFollower follower();

    Apps apps();

    Budget budget();

    SlotReads reads();

    StatePages pages();

    PageUpkeep pageUpkeep();

    PageChecks pageChecks();

    SlotCatalog catalog();

    StartReport startReport();

    Preparation preparation();

    TakerBeats takerBeats();

    Mover mover();

    /** Whether the agent is shutting down, and may wait for its takers no longer than that. */
    boolean mustStopWithin(Duration span);

    Trials trials();

    StartGate startGate();

    WriteProbe writeProbe();

    DisownedSlots disowned();

    /** Whether this box cannot write the slot's binding, and one on which its apps may run can. */
    boolean peerCouldTake(int slot);

    boolean leaseRunning();

    void beatSoon();

    /** Whether the box serves on its witnesses alone, its last beat having run out: it has no bucket to save commits in. */
    boolean isRidingOut();

    /** Whether this box is the slot's heir or may stand in for it, and is taking slots. */
    boolean shouldHold(int slot);

    /** False while no box that could take the slot is known to write bindings, and this one cannot: an open slot at least serves. */
    boolean mayClose(int slot);

    /** The holding has stopped admitting requests, or admits them again. */
    void admissionChanged(Holding holding);

    /** One of the holding's apps has been fenced. */
    void fenced(Holding holding);

    /** The holding's apps have stopped, and the slot is no longer this box's. */
    void over(Holding holding);

    /** Runs the task after a new read of the roster, unless that ends the incarnation: it shows damage, or has dropped the box. */
    default void afterRosterRead(Runnable task) {
        follower().refresh(() -> context().scheduler().execute(task));
    }

    /** As above, and unless it is sealed. Heirs claim on the seal, so being in the roster does not show that its slots are still its own. */
    default void ifStillAlive(Runnable task) {
        RetriedReads.object(context(), Beat.key(self().box()), found -> {
            if (found == null
                    || Beat.decode(found.body())
                            .filter(beat -> beat.isSealed() || beat.follows().contains(self().incarnation()))
                            .isEmpty()) {
                afterRosterRead(task);
            }
        });
    }

    /** With the seals that this box has heard of. */
    Roster roster();
}
