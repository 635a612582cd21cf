package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.simulator.kernel.CpuCost;
import lamplighter.simulator.kernel.VirtualProcess;
import org.jspecify.annotations.Nullable;

/** A link from an edge to a box. As with mutual TLS, it opens only if each end has the key that the bucket lists. */
final class Connection {
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);

    private final Agent agent;
    private final End<ToEdge, ToBox> edgeEnd;
    private final End<ToBox, ToEdge> boxEnd;
    private final List<ToBox> early = new ArrayList<>();
    private boolean established;

    Connection(EdgeMachine edge, String edgeKey, Agent agent, LinkListener<ToEdge> listener) {
        this.agent = agent;
        this.edgeEnd = new End<>(edge.process(), new Pipe(edge, agent.machine()));
        this.boxEnd = new End<>(agent.process(), new Pipe(agent.machine(), edge));
        edgeEnd.listener = listener;
        edge.onReset(() -> edgeEnd.close(boxEnd));
        if (agent.profile().dialsOut()) {
            edge.port()
                    .callBack(
                            agent,
                            HANDSHAKE_TIMEOUT,
                            () -> {
                                if (!edgeEnd.closed) {
                                    knock(edge, edgeKey);
                                }
                            },
                            edgeEnd::hangUp);
        } else {
            knock(edge, edgeKey);
        }
        edge.process().after(HANDSHAKE_TIMEOUT, () -> {
            if (!established) {
                edgeEnd.hangUp();
                edgeEnd.out.send(boxEnd.process, boxEnd::hangUp);
            }
        });
    }

    Link<ToBox> edgeSide() {
        return new Link<>() {
            private String edgeRun = "";

            @Override
            public void send(ToBox message) {
                if (message instanceof ToBox.Hello hello) {
                    edgeRun = hello.edge();
                } else if (message instanceof ToBox.Withdrawal withdrawal) {
                    agent.machine().fleet.observer().withdrew(edgeRun, withdrawal);
                }
                if (established) {
                    edgeEnd.send(boxEnd, message);
                } else {
                    early.add(message);
                }
            }

            @Override
            public void close() {
                edgeEnd.close(boxEnd);
            }
        };
    }

    private void knock(EdgeMachine edge, String edgeKey) {
        edgeEnd.out.sendToKernel(() -> {
            if (agent.machine().refusesConnectionsFrom(edge)) {
                boxEnd.close(edgeEnd);
                return;
            }
            agent.onReset(() -> boxEnd.close(edgeEnd));
            if (agent.process().isAlive()) {
                agent.process().execute(() -> agent.box().edges().check(edgeKey, this::handshake));
            } else {
                agent.resetSockets();
            }
        });
    }

    private void handshake(boolean trusted) {
        agent.process().spend(CpuCost.HANDSHAKE, 1);
        if (!trusted || boxEnd.closed) {
            boxEnd.close(edgeEnd);
            return;
        }
        boxEnd.out.send(edgeEnd.process, () -> {
            established = true;
            early.forEach(message -> edgeEnd.send(boxEnd, message));
        });
        boxEnd.listener = agent.box().accept(new Link<>() {
            @Override
            public void send(ToEdge message) {
                boxEnd.send(edgeEnd, message);
            }

            @Override
            public void close() {
                boxEnd.close(edgeEnd);
            }
        });
    }

    private final class End<I, O> {
        final VirtualProcess process;
        final Pipe out;
        final String point;

        @Nullable
        LinkListener<I> listener;

        boolean closed;

        End(VirtualProcess process, Pipe out) {
            this.process = process;
            this.out = out;
            this.point = "send " + process.name();
        }

        void send(End<O, I> other, O message) {
            if (!closed && process.reach(other.point)) {
                out.send(other.process, () -> other.receive(process, message));
            }
        }

        void close(End<O, I> other) {
            if (!closed) {
                closed = true;
                out.send(other.process, other::hangUp);
            }
        }

        void hangUp() {
            if (!closed) {
                closed = true;
                if (listener != null) {
                    listener.closed();
                }
            }
        }

        private void receive(VirtualProcess sender, I message) {
            if (!closed && listener != null) {
                agent.machine().world.trace(process.name(), () -> "hears " + sender.name() + ": " + message);
                if (process.hasCores()) {
                    process.spend(CpuCost.LINK_MESSAGE, 1);
                    process.spend(CpuCost.KILOBYTE, Json.encode(message).length / 1000.0);
                }
                listener.received(agent.machine().fleet.arriving(message));
            }
        }
    }
}
