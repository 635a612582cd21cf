package lamplighter.simulator.check;

import java.util.List;
import java.util.function.Consumer;
import lamplighter.simulator.fleet.Agent;
import lamplighter.simulator.fleet.Observer;
import lamplighter.simulator.fleet.Yard;

/** Holds the fleet to one promise. It hears of every write and every step, and looks only at what they could change. */
public abstract class Checker implements History, Observer {
    final Yard yard;
    final Ledger ledger;

    Checker(Yard yard, Ledger ledger) {
        this.yard = yard;
        this.ledger = ledger;
    }

    /** Puts a checker for every promise on a fleet that has not started yet. A violation ends the run. */
    public static Ledger installAll(Yard yard) {
        return installAll(yard, missed -> {
            throw missed;
        });
    }

    /** As above, but the run may go on after a missed deadline. */
    public static Ledger installAll(Yard yard, Consumer<Violation> missedDeadline) {
        var ledger = new Ledger(yard);
        yard.store().shelf().watch(ledger);
        yard.watch(ledger);
        List.of(
                        new OneServer(yard, ledger),
                        new SealedMeansStopped(yard, ledger),
                        new BeatingBoxLives(yard, ledger),
                        new OnlySealedLeave(yard, ledger),
                        new GenerationsRise(yard, ledger),
                        new LawfulHandover(yard, ledger),
                        new CommitsKept(yard, ledger),
                        new RightBox(yard, ledger),
                        new DamageStopsServing(yard, ledger),
                        new DeathKnownIn45(yard, ledger, missedDeadline),
                        new ReboundIn60(yard, ledger, missedDeadline))
                .forEach(Checker::install);
        return ledger;
    }

    public final void install() {
        ledger.tell(this);
        yard.watch(this);
    }

    final long now() {
        return yard.world().now();
    }

    /** Whether an assumption has failed under this agent: the bucket is damaged, or the agent's clock stood still. */
    final boolean isExcused(Agent agent) {
        Life life = ledger.life(agent.apps().incarnation());
        return ledger.isDamaged() || (life != null && life.isDeceived());
    }

    final Violation broken(String detail) {
        return new Violation(getClass(), detail);
    }
}
