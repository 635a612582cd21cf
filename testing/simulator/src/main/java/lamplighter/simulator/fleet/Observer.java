package lamplighter.simulator.fleet;

import java.util.List;
import lamplighter.apps.RunTenure;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.kernel.Event;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.volume.Snapshot;
import org.jspecify.annotations.Nullable;

/** Sees what the fleet does, beyond its writes to the bucket. */
public interface Observer {
    /** The agent has finished a task, which may have changed what it serves. */
    default void stepped(Agent agent) {}

    /** A node has logged the event. */
    default void reported(Machine machine, Event event, String message) {}

    /** The agent has finished its drain, and is about to exit. */
    default void drained(Agent agent) {}

    default void forwarded(EdgeMachine edge, Decision.Forward route) {}

    /** An edge tells a warden that it vouches for a box no more. */
    default void withdrew(String edge, ToBox.Withdrawal withdrawal) {}

    /** The box's gate let the request through to the app. */
    default void admitted(Agent agent, Decision.Forward route, AppTenure app) {}

    /** The box has held a request for a handover or a restart, and gives it back to its edge. */
    default void heldInVain(Agent agent, AppTenure app) {}

    /** The request has reached a run of the app. */
    default void delivered(Agent agent, Decision.Forward route, AppTenure app) {}

    /** A run is at work on a request, whose client may have gone. */
    default void workedOn(Agent agent, Route route, AppTenure app) {}

    /** As {@link #delivered}, for a request that an app has had before. */
    default void admittedAgain(Agent agent, Decision.Forward route, Decision.Forward before, boolean write) {}

    /** The client was told that no app saw a request that one did see, on that route. */
    default void refusedThoughSeen(EdgeMachine edge, Decision.Forward route) {}

    /** The edge has answered 404 to a request that was sent at that time. */
    default void calledUnknown(EdgeMachine edge, String hostname, long sentAt) {}

    /** A run of the app has started, and read this state. */
    default void woke(Agent agent, RunTenure app, byte @Nullable [] state) {}

    /** The box expects to take the app over. */
    default void noticed(Agent agent, String app) {}
    /** An early run has begun. */
    default void startedEarly(Agent agent, Notice notice) {}

    /** An early run can act from now on. */
    default void adopted(Agent agent, Notice notice, RunTenure tenure) {}

    /** An early run is gone unadopted, and had made those writes to its volume. */
    default void lostEarlyRun(Agent agent, Notice notice, List<Long> writes) {}

    /** An early run is about to take its box down. */
    default void harmedEarly(Agent agent, Notice notice) {}

    /** A box has failed to fetch that version's image, since the registry is away. */
    default void couldNotFetch(Agent agent, AppRef app, Definition version) {}

    default void jobSucceeded(RunTenure run) {}

    /** The box has told a run to end that was neither idle nor failing. */
    default void stoppedInUse(Agent agent, Tenure tenure, AppRef app) {}

    /** A box that is short of memory puts the app to sleep. */
    default void gaveWay(Agent agent, AppRef app) {}

    /** The kernel has killed a run, since its box was out of memory. */
    default void killedForMemory(Agent agent, AppRef app) {}

    /** The app is about to take its box down. */
    default void harmed(Agent agent, AppRef app) {}

    /** The box has ended a request that an app was working on, though its lease was running. */
    default void cut(Agent agent, Tenure tenure, Route route) {}

    /** A run has changed its volume, whose latest write was {@code over}. */
    default void fileWritten(long write, long over) {}

    /** The bucket has acknowledged a save with that write. */
    default void fileSaved(long write) {}

    /** A reply or a commit has got out, which was made when that was the volume's latest write. It is 0 for a run with no volume. */
    default void fileShown(Agent agent, AppRef app, long write, long askedAt) {}

    /** A command has confirmed an edit of that volume, which took that snapshot. */
    default void volumeEdited(String volume, String snapshot) {}

    /** With {@link #fileShown}: the snapshots that the run's opening knew of. */
    default void openingShown(Agent agent, String volume, List<Snapshot> snapshots, long askedAt) {}

    /** A box whose lease runs has waited in vain for 20 s to open that volume, or its keeper has died meanwhile. */
    default void openingFailed(String volume) {}

    default void committing(RunTenure app, long count) {}

    default void committed(RunTenure app, long count, AppTenure.Commit outcome) {}

    /** The operator has asked for the app to be moved, or it has failed to start. */
    default void mayMove(String app) {}

    /** The run has ended before it was ready. */
    default void neverReady(RunTenure run) {}

    default void confirmed(HostCommand command) {}

    default void asked(DefinitionCommand command) {}

    /** The command, which was given at that time, has succeeded. */
    default void defined(DefinitionCommand command, AppRef app, long givenAt) {}

    /** The operator's {@code recover} has begun, or, if {@code done}, has succeeded. */
    default void recovering(boolean done) {}

    /** A backup has begun, or, if {@code done}, has succeeded. */
    default void backingUp(BackupFolder folder, boolean done) {}

    /** The operator lets the apps whose state is lost start empty, or from a backup. */
    default void acceptingLosses() {}
}
