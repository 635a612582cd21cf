package lamplighter.simulator.fleet;

import java.util.ArrayList;
import java.util.List;
import lamplighter.apps.HostedApps;
import lamplighter.operator.apps.OperatorMover;
import lamplighter.protocol.agent.Box;
import lamplighter.protocol.agent.Surroundings;
import lamplighter.protocol.agent.lease.OwnSeal;
import lamplighter.protocol.agent.slots.Tenure;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.move.TargetCheck;
import lamplighter.simulator.kernel.CpuCost;
import lamplighter.simulator.kernel.VirtualProcess;
import org.jspecify.annotations.Nullable;

/** One run of the agent on a box: the shipped {@link Box} and life of apps, model processes, and a guard that seals with {@link OwnSeal}. */
public final class Agent {
    private final BoxMachine machine;
    private final VirtualProcess process;
    private final VirtualProcess guard;
    private final Profile profile;
    private final ModelApps apps;
    final AgentUpgrade upgrade = new AgentUpgrade(this);
    private Box box;
    private final List<Runnable> sockets = new ArrayList<>();
    private @Nullable ModelKeeper keeper;
    private @Nullable ModelDialer dialer;
    private boolean terminating;
    private boolean onlyTraffic;

    Agent(BoxMachine machine, Profile profile) {
        this.machine = machine;
        this.profile = profile;
        this.process = machine.spawn(machine.name());
        this.guard = machine.spawn(machine.name() + "/guard");
        process.startAfter(CpuCost.AGENTS_START);
        guard.startAfter(CpuCost.GUARDS_START);
        this.apps = new ModelApps(this, machine);
        Context context = machine.contextOf(process);
        this.box = newBox(context, apps.hosted);
        process.afterEachTask(() -> {
            machine.fleet.observer().stepped(this);
            onlyTraffic = false;
        });
        process.execute(box::start);
        dialOut(context);
        if (machine.fleet.mayMove()) {
            TargetCheck.startOnBox(context, machine.bucketsOf(process), profile.box(), box::roster);
        }
    }

    Box newBox(Context context, HostedApps hosted) {
        return new Box(
                context,
                profile,
                new Surroundings(
                        hosted,
                        machine.memory,
                        machine.logbook,
                        machine.pages,
                        new OperatorMover(context),
                        new ModelSigner(profile.key(), process)));
    }

    void replaceBox(Box next, Context context) {
        box = next;
        dialOut(context);
    }

    private void dialOut(Context context) {
        if (dialer != null) {
            dialer.stop();
        }
        dialer = profile.dialsOut() ? new ModelDialer(this, box, context) : null;
    }

    /** SIGUSR2. */
    public void upgrade() {
        process.execute(upgrade::begin);
    }

    public int upgrades() {
        return upgrade.completed();
    }

    public BoxMachine machine() {
        return machine;
    }

    public VirtualProcess process() {
        return process;
    }

    public VirtualProcess guard() {
        return guard;
    }

    /** It is started at the first call. */
    public ModelKeeper keeper() {
        keeper = keeper == null ? new ModelKeeper(apps, machine) : keeper;
        return keeper;
    }

    public Box box() {
        return box;
    }

    public ModelApps apps() {
        return apps;
    }

    /** The tenures for which its gate would admit a request at this instant. */
    public List<Tenure> wouldServe() {
        return process.isAlive() ? process.inspect(() -> box.gate().tenures()) : List.of();
    }

    public boolean wouldServe(int slot, long generation) {
        return wouldServe().stream().anyMatch(tenure -> tenure.slot() == slot && tenure.generation() == generation);
    }

    public boolean isServingAs(String incarnation) {
        return incarnation.equals(apps.incarnation())
                && !(apps.running().isEmpty() && wouldServe().isEmpty());
    }

    /** Whether the step just taken was the traffic thread's, and started no app. */
    public boolean onlyCarriedTraffic() {
        return onlyTraffic;
    }

    /** No trap springs in it: a pause between the gate's word and its use is for generations to catch. */
    void runTraffic(Runnable task) {
        onlyTraffic = true;
        var _ = process.inspect(() -> {
            task.run();
            return true;
        });
    }

    void startsAnApp() {
        onlyTraffic = false;
    }

    public Profile profile() {
        return profile;
    }

    boolean isTerminating() {
        return terminating;
    }

    /** The task runs when the agent's kernel resets its connections. */
    void onReset(Runnable reset) {
        sockets.add(reset);
    }

    void resetSockets() {
        sockets.forEach(Runnable::run);
        sockets.clear();
    }

    /** SIGTERM. */
    void terminate(Runnable exited) {
        if (!terminating) {
            terminating = true;
            apps.hosted.stopDeadline().begin();
            process.execute(() -> box.drain(() -> {
                machine.fleet.observer().drained(this);
                exit();
                exited.run();
            }));
        }
    }

    /** The process ends. The guard kills what is left of the apps, and then seals. */
    void exit() {
        if (!process.isAlive()) {
            return;
        }
        process.kill();
        resetSockets();
        guard.after(machine.world.forkRandom().seconds(0.005, 0.1), () -> {
            apps.vanish();
            if (keeper != null) {
                keeper.process().kill();
            }
            String incarnation = apps.incarnation();
            if (incarnation == null) {
                guard.kill();
            } else {
                OwnSeal.seal(machine.contextOf(guard), machine.name(), incarnation, "its agent died", guard::kill);
            }
        });
    }
}
