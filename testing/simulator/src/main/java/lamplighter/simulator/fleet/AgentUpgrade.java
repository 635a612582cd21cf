package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lamplighter.apps.CarriedRequests;
import lamplighter.apps.Carrier;
import lamplighter.apps.HostedApps;
import lamplighter.apps.SavedApp;
import lamplighter.protocol.agent.Box;
import lamplighter.protocol.agent.SavedBox;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;

/**
 * SIGUSR2: a second {@link Box} takes over from an agent's, through the stored form of its state. They share the agent's process, so
 * what two real processes can do to each other is left to {@code upgrade.pml} and {@code UpgradeFaultsIT}.
 */
final class AgentUpgrade {
    private static final Duration TICK = Duration.ofMillis(20);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(45);

    private record State(
            SavedBox box,
            List<SavedApp> apps,
            List<SavedApp.Request> outlasting,
            List<SavedApp.Asleep> asleep,
            List<SavedApp.Size> sizes) {}

    /** A box that has handed over, and the way by which the acting one hears of its requests. */
    private static final class Retired {
        final Box box;
        final CarriedRequests requests;
        Carrier carrier = new Carrier(0, _ -> {});

        Retired(Box box, CarriedRequests requests) {
            this.box = box;
            this.requests = requests;
        }
    }

    private final Agent agent;
    private final List<Retired> retired = new ArrayList<>();
    private boolean underWay;

    AgentUpgrade(Agent agent) {
        this.agent = agent;
    }

    int completed() {
        return retired.size();
    }

    void leaseExtended(String incarnation, LocalTick until) {
        retired.forEach(earlier -> earlier.box.leaseExtended(incarnation, until));
    }

    void begin() {
        if (!underWay && !agent.box().isCutOff()) {
            underWay = true;
            var life = new Scope(agent.machine().contextOf(agent.process()));
            HostedApps apps = agent.apps().newHosted();
            new Attempt(life, agent.newBox(life.context(), apps), apps).begin();
        }
    }

    private final class Attempt {
        final Scope life;
        final Box next;
        final HostedApps apps;
        Scheduler.Timer timeout = Scheduler.Timer.NONE;

        Attempt(Scope life, Box next, HostedApps apps) {
            this.life = life;
            this.next = next;
            this.apps = apps;
        }

        void begin() {
            timeout = life.context().after(LONGEST_WAIT, this::giveUp);
            next.standBy(this::tick);
        }

        private void giveUp() {
            life.close();
            agent.box().carryOn();
            underWay = false;
        }

        private void tick() {
            life.context().after(TICK, this::settle);
        }

        private void settle() {
            if (agent.isTerminating()) {
                giveUp();
            } else if (agent.box().settle() != null || !agent.apps().early().isEmpty()) {
                tick();
            } else if (next.roster().epoch() < agent.box().roster().epoch()) {
                next.reach(agent.box().roster().epoch(), this::tick);
            } else if (!next.canRestore(agent.box().save())) {
                giveUp();
            } else {
                timeout.cancel();
                underWay = agent.process().inspect(() -> {
                    handOver();
                    return false;
                });
            }
        }

        private void handOver() {
            ModelApps runs = agent.apps();
            var last = new Retired(agent.box(), new CarriedRequests(retired.size()));
            State state = Json.decode(
                            Json.encode(agent.machine()
                                    .fleet
                                    .arriving(new State(
                                            last.box.save(),
                                            runs.hosted.save(last.requests),
                                            runs.hosted.saveOutlasting(last.requests),
                                            runs.hosted.saveAsleep(),
                                            runs.hosted.sizes()))),
                            State.class)
                    .orElseThrow();
            last.box.retire();
            last.requests.reportTo(news -> runs.traffic.execute(() -> last.carrier.heard(news)));
            runs.hosted.passOn();
            retired.add(last);
            for (Retired earlier : retired) {
                earlier.carrier = new Carrier(
                        retired.indexOf(earlier), order -> runs.traffic.execute(() -> earlier.requests.obey(order)));
            }
            agent.replaceBox(next, life.context());
            next.restore(state.box());
            apps.restore(state.sizes());
            runs.passTo(
                    apps,
                    () -> state.apps()
                            .forEach(app -> apps.restore(
                                    next.gate(),
                                    next.restored(app.slot(), app.id()),
                                    app,
                                    process -> retired.get((int) process).carrier)));
            state.asleep().forEach(app -> apps.restore(next.restored(app.slot(), app.id()), app.life()));
            state.outlasting()
                    .forEach(request -> apps.restore(
                            next.gate(),
                            next.restored(
                                    request.route().slot(),
                                    request.route().app().id()),
                            request,
                            process -> retired.get((int) process).carrier));
        }
    }
}
