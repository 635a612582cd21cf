package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.function.Consumer;
import lamplighter.apps.AppHost;
import lamplighter.protocol.agent.Gate;
import lamplighter.protocol.agent.slots.AppTenure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.routing.RoutedRequest;
import lamplighter.protocol.state.link.BindingVersion;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.simulator.kernel.VirtualProcess;
import org.jspecify.annotations.Nullable;

/** The shipped {@link RoutedRequest}, on a model of the relay. */
final class SimulatedRequest extends RoutedRequest {
    private static final Duration CALL_BACK_TIMEOUT = Duration.ofSeconds(2);

    /** One sending of the request. It is over once its connection is. */
    private final class Attempt implements BoxRequest.Sender {
        final Decision.Forward route;
        final Agent agent;
        final Pipe back;
        final boolean patient = SimulatedRequest.this.isPatient();
        final @Nullable Integer newlyWaiting = SimulatedRequest.this.newlyWaiting();
        boolean sent;

        Attempt(Decision.Forward route) {
            this.route = route;
            agent = edge.fleet.agentWithKey(route.owner().profile().key());
            back = new Pipe(agent.machine(), edge);
        }

        @Override
        public void reachedApp(AppTenure app) {
            edge.fleet.observer().delivered(agent, route, app);
            if (admittedUnder != null) {
                edge.fleet.observer().admittedAgain(agent, route, admittedUnder, write);
            }
            admittedUnder = route;
            if (newlyWaiting != null) {
                back.send(process, () -> {
                    if (equals(underWay)) {
                        noteReply(null);
                    }
                });
            }
        }

        @Override
        public @Nullable Integer newlyWaiting() {
            return newlyWaiting;
        }

        @Override
        public boolean isPatient() {
            return patient;
        }

        @Override
        public void served(BindingVersion version) {
            answer(() -> {
                noteReply(version);
                end(new Answer.Served(route));
            });
        }

        @Override
        public void refused(Refusal why) {
            edge.world.counters().add(why);
            answer(() -> refusedByBox(why));
        }

        @Override
        public void answered(Answer answer) {
            answer(() -> {
                noteReply(null);
                end(answer);
            });
        }

        @Override
        public void cutOff() {
            answer(SimulatedRequest.this::drop);
        }

        void answer(Runnable onEdge) {
            agent.machine().relay().answered();
            back.send(process, () -> {
                if (equals(underWay)) {
                    leaveBox();
                    onEdge.run();
                }
            });
        }
    }

    /** No trap springs at its clock: a pause between a decision and the sending is the box's to catch, like a slow path. */
    private final class EventLoop implements Scheduler {
        @Override
        public LocalTick now() {
            return process.inspect(process::now);
        }

        @Override
        public Timer after(Duration delay, Runnable task) {
            return process.after(delay, task);
        }

        @Override
        public void execute(Runnable task) {
            process.execute(task);
        }
    }

    private final EdgeMachine edge;
    private final VirtualProcess process;
    private final Scheduler scheduler = new EventLoop();
    private final boolean write;
    private final Consumer<Answer> client;
    private @Nullable Attempt underWay;
    private Decision.@Nullable Forward admittedUnder;
    private boolean over;

    SimulatedRequest(EdgeMachine edge, String hostname, boolean write, Consumer<Answer> client) {
        super(hostname, edge.routing(), edge.held());
        this.edge = edge;
        this.process = edge.process();
        this.write = write;
        this.client = client;
    }

    void end(Answer answer) {
        if (!over) {
            over = true;
            var _ = finish();
            leaveBox();
            edge.forget(this);
            if (answer instanceof Answer.Refused && admittedUnder != null) {
                edge.fleet.observer().refusedThoughSeen(edge, admittedUnder);
            }
            client.accept(answer);
        }
    }

    /** The edge suspects the box. */
    void recall() {
        if (underWay != null && !underWay.sent) {
            leaveBox();
            route();
        }
    }

    /** The connection that carries it has ended. */
    void disconnect() {
        if (underWay != null && underWay.sent) {
            leaveBox();
            drop();
        } else {
            recall();
        }
    }

    @Override
    protected Scheduler scheduler() {
        return scheduler;
    }

    @Override
    protected Duration replyTimeout() {
        return AppHost.DEFAULT_HANG_TIMEOUT;
    }

    @Override
    protected boolean chargeConnection(String box, String app) {
        return true;
    }

    @Override
    protected void refuse(Refusal refusal) {
        end(new Answer.Refused(refusal));
    }

    @Override
    protected void fail() {
        end(new Answer.Failed("the box gave no reply"));
    }

    /** The edge is taken to have an idle connection, unless the box is known to reset them all or to take no new one. */
    @Override
    protected void forward(Decision.Forward route) {
        edge.fleet.observer().forwarded(edge, route);
        var attempt = new Attempt(route);
        underWay = attempt;
        edge.forwardedTo(route.owner()).add(this);
        Agent agent = attempt.agent;
        boolean refused = (agent.machine().isPowered() && !agent.process().isAlive())
                || agent.machine().refusesConnectionsFrom(edge);
        if (!agent.profile().dialsOut()) {
            send(attempt, refused);
            return;
        }
        edge.port()
                .connectionFor(
                        agent,
                        refused,
                        CALL_BACK_TIMEOUT,
                        () -> {
                            if (attempt.equals(underWay)) {
                                send(attempt, false);
                            }
                        },
                        () -> {
                            if (attempt.equals(underWay)) {
                                leaveBox();
                                dialFailed(route);
                            }
                        });
    }

    private void dialFailed(Decision.Forward route) {
        edge.routing().dialFailed(route.owner().incarnation());
        undelivered();
    }

    private void send(Attempt attempt, boolean refused) {
        Agent agent = attempt.agent;
        attempt.sent = !refused;
        new Pipe(edge, agent.machine()).sendToKernel(() -> {
            if (refused) {
                attempt.answer(() -> dialFailed(attempt.route));
            } else if (agent.process().isAlive()) {
                agent.machine().relay().read(() -> agent.apps().traffic.execute(() -> knock(attempt)));
            } else {
                attempt.answer(this::drop);
            }
        });
    }

    /** On the box. */
    private void knock(Attempt attempt) {
        Agent agent = attempt.agent;
        Decision.Forward route = attempt.route;
        switch (agent.box().gate().admit(route.route())) {
            case Gate.Refused(Refusal refusal) -> attempt.refused(refusal);
            case Gate.Admitted(var tenure) -> {
                edge.fleet.observer().admitted(agent, route, tenure);
                BoxRequest.Kind kind = write ? BoxRequest.Kind.WRITE : BoxRequest.Kind.READ;
                agent.apps().hosted.serve(new BoxRequest(agent, tenure, route.route(), kind, attempt));
            }
        }
    }

    private void drop() {
        if (!dropped(!write)) {
            fail();
        }
    }

    private void leaveBox() {
        if (underWay != null) {
            edge.forwardedTo(underWay.route.owner()).remove(this);
            underWay = null;
        }
    }
}
