package lamplighter.simulator.check;

import java.util.List;
import java.util.function.Consumer;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.BoxMachine;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.Release;
import lamplighter.simulator.fleet.SimulatedFleet;

/** Holds the fleet to one promise. It hears of every write and every step, and looks only at what they could change. */
public abstract class Checker implements History, Observer {
    final SimulatedFleet fleet;
    final BucketHistory history;

    Checker(SimulatedFleet fleet, BucketHistory history) {
        this.fleet = fleet;
        this.history = history;
    }

    /** Puts a checker for every promise on a fleet that has not started yet. A violation ends the run. */
    public static BucketHistory installAll(SimulatedFleet fleet) {
        return installAll(fleet, missed -> {
            throw missed;
        });
    }

    /** As above, but the run may go on after a missed deadline. */
    public static BucketHistory installAll(SimulatedFleet fleet, Consumer<Violation> missedDeadline) {
        var history = new BucketHistory(fleet);
        fleet.store().table().watch(history);

        fleet.watch(history);
        var states = new StateFollowsApp(fleet, history);
        var constraints = new ConstraintsHold(fleet, history);
        List.of(
                        new OneServer(fleet, history),
                        new OneRun(fleet, history),
                        new EarlyRunsHold(fleet, history),
                        new SealedMeansStopped(fleet, history),
                        new BeatingBoxLives(fleet, history),
                        new OnlySealedLeave(fleet, history),
                        new GenerationsRise(fleet, history),
                        new LawfulHandover(fleet, history),
                        new PagesKept(fleet, history),
                        new CommitsKept(fleet, history),
                        new FilesKept(fleet, history),
                        new EditsHold(fleet, history),
                        new OwnStateOnly(fleet, history),
                        states,
                        new BackupsHold(fleet, history, states),
                        constraints,
                        new DefinitionsHold(fleet, history, constraints),
                        new GrantsKept(fleet, history),
                        new ChangesHold(fleet, history),
                        new BystandersUndisturbed(fleet, history),
                        new NeighboursServe(fleet, history),
                        new StartsKillNothing(fleet, history),
                        new BlameHasCause(fleet, history),
                        new TakersAreReady(fleet, history),
                        new RightBox(fleet, history),
                        new SentOnce(fleet, history),
                        new DamageStopsServing(fleet, history),
                        new RollbackHalts(fleet, history),
                        new OwnerKeepsState(fleet, history),
                        new DeathKnownIn45(fleet, history, missedDeadline),
                        new ReboundIn60(fleet, history, missedDeadline))
                .forEach(Checker::install);
        return history;
    }

    public final void install() {
        history.tell(this);
        fleet.watch(this);
    }

    final long now() {
        return fleet.world().now();
    }

    /** Whether the agent's clock has stood still, against what the promises assume. */
    final boolean isDeceived(Agent agent) {
        IncarnationHistory life = history.life(agent.apps().incarnation());
        return life != null && life.isDeceived();
    }

    /** Whether the app has a version that starts, and some running box may run that. */
    final boolean fitsSomewhere(AppRow app) {
        Versions versions = history.versionsOf(app);
        return !app.isBeingCreated()
                && !app.isDeleting()
                && versions.mayRun()
                && Release.of(versions.current()).starts()
                && fleet.boxes().stream()
                        .anyMatch(box -> box.process().isAlive()
                                && box.willingSince() <= now()
                                && !history.roster().isDrained(box.profile())
                                && box.profile().meets(versions.current().constraint())
                                && hasRoom(box, app));
    }

    /** Beside the always-on apps, which give way to nobody, and with a tenth of the memory left. */
    final boolean hasRoom(BoxMachine box, AppRow app) {
        long memory = box.hardware().size().mebibytes();
        return memory == 0
                || box.agent().apps().awake().stream()
                                        .filter(run -> isAlwaysOn(run.app())
                                                && !run.app().equals(app.ref()))
                                        .mapToLong(run ->
                                                fleet.costOf(run.app().name()).mebibytes())
                                        .sum()
                                + fleet.costOf(app.name()).mebibytes()
                        <= 0.9 * memory;
    }

    /** By what is stored, since this key holds at once for a run of any version. */
    private boolean isAlwaysOn(AppRef app) {
        AppRow row = history.catalog().app(app.id());
        return row != null && history.versionsOf(row).current().alwaysOn().orElse(false);
    }

    final Violation broken(String detail) {
        return new Violation(getClass(), detail);
    }
}
