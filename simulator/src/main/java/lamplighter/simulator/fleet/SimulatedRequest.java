package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.protocol.box.Gate;
import lamplighter.protocol.link.Refusal;
import lamplighter.protocol.ownership.Tenure;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.routing.Router;
import lamplighter.protocol.time.Scheduler;
import lamplighter.protocol.time.Spans;
import lamplighter.simulator.kernel.VirtualProcess;
import org.jspecify.annotations.Nullable;

/**
 * One request's way through an edge and a box's gate, as the real proxy takes it: routed, perhaps held, and routed again
 * for as long as no app can have seen it.
 */
final class SimulatedRequest {
    private static final Duration PATIENCE = Duration.ofSeconds(25);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(10);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(250);
    private static final Duration REPLY_PATIENCE = Duration.ofSeconds(20);
    private static final Duration REPLY_LOOK = Duration.ofMillis(50);
    private static final int CONNECTION_TRIES = 3;

    private final EdgeMachine edge;
    private final VirtualProcess process;
    private final Router router;
    private final String hostname;
    private final boolean write;
    private final Consumer<Answer> client;
    private final long began;
    private Decision.@Nullable Forward underWay;
    private Scheduler.Timer retry = Scheduler.Timer.NONE;
    private Duration pause = FIRST_PAUSE;
    private int failedConnections;
    private boolean awaiting;
    private boolean over;

    SimulatedRequest(EdgeMachine edge, String hostname, boolean write, Consumer<Answer> client) {
        this.edge = edge;
        this.process = edge.process();
        this.router = edge.router();
        this.hostname = hostname;
        this.write = write;
        this.client = client;
        this.began = edge.world.now();
    }

    void route() {
        if (!over && underWay == null) {
            retry.cancel();
            act(ask());
        }
    }

    void end(Answer answer) {
        if (!over) {
            over = true;
            retry.cancel();
            leaveBox();
            edge.forget(this);
            client.accept(answer);
        }
    }

    private Decision ask() {
        return process.inspect(() -> router.route(hostname));
    }

    private void act(Decision decision) {
        switch (decision) {
            case Decision.Forward route -> forward(route);
            case Decision.Refuse(Refusal refusal) -> end(new Answer.Refused(refusal));
            case Decision.Hold(Refusal refusal) -> {
                hold(refusal, LONGEST_PAUSE);
                if (!over && !awaiting) {
                    awaiting = true;
                    router.await(
                            hostname,
                            decision,
                            () -> process.execute(() -> {
                                awaiting = false;
                                route();
                            }));
                }
            }
        }
    }

    private void hold(Refusal refusal, Duration length) {
        if (edge.world.now() - began >= PATIENCE.toNanos()) {
            end(new Answer.Refused(refusal));
        } else {
            retry = process.after(length, this::route);
        }
    }

    private void forward(Decision.Forward route) {
        edge.fleet.observer().forwarded(edge, route);
        underWay = route;
        edge.forwardedTo(route.owner()).add(this);
        Agent agent = edge.fleet.agentWithKey(route.owner().profile().key());
        var back = new Pipe(agent.machine(), edge);
        new Pipe(edge, agent.machine()).sendToKernel(() -> {
            if (agent.process().isAlive()) {
                agent.process().execute(() -> knock(agent, route, back));
            } else {
                back.send(process, () -> routeAgain(route, Refusal.BOX_SILENT, ++failedConnections < CONNECTION_TRIES));
            }
        });
    }

    /** On the box. */
    private void knock(Agent agent, Decision.Forward route, Pipe back) {
        if (!write) {
            agent.servesARead();
        }
        Gate gate = agent.box().gate();
        switch (agent.process().inspect(() -> gate.admit(route.slot(), route.generation(), route.catalog()))) {
            case Gate.Refused(Refusal refusal) -> {
                edge.world.counters().add(refusal);
                back.send(process, () -> routeAgain(route, refusal, true));
            }
            case Gate.Admitted(var tenure) -> {
                edge.fleet.observer().admitted(agent, route);
                agent.apps().serve(tenure, route.app(), write, success -> {
                    if (success) {
                        reply(agent, tenure, route, back, REPLY_PATIENCE);
                    } else {
                        back.send(process, () -> end(new Answer.Failed("the app could not commit")));
                    }
                });
            }
        }
    }

    /** On the box, which holds a reply through a lapse. */
    private void reply(Agent agent, Tenure tenure, Decision.Forward route, Pipe back, Duration patience) {
        if (agent.process().inspect(() -> agent.box().gate().mayReply(tenure))) {
            back.send(process, () -> end(new Answer.Served(route)));
        } else if (patience.isPositive()) {
            agent.process().after(REPLY_LOOK, () -> reply(agent, tenure, route, back, patience.minus(REPLY_LOOK)));
        } else {
            back.send(process, () -> end(new Answer.Failed("the box's lease lapsed")));
        }
    }

    private void leaveBox() {
        if (underWay != null) {
            edge.forwardedTo(underWay.owner()).remove(this);
            underWay = null;
        }
    }

    private void routeAgain(Decision.Forward tried, Refusal refusal, boolean mayRepeat) {
        leaveBox();
        if (over) {
            return;
        }
        Decision decision = ask();
        if (!decision.equals(tried)) {
            act(decision);
        } else if (mayRepeat) {
            hold(refusal, pause);
            pause = Spans.min(pause.multipliedBy(2), LONGEST_PAUSE);
        } else {
            end(new Answer.Refused(refusal));
        }
    }
}
