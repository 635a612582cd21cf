package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import lamplighter.protocol.agent.Box;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.link.DialPace;
import lamplighter.protocol.state.link.EdgeFinder;
import lamplighter.simulator.kernel.CpuCost;

/** A box's {@code --dial-out}: the shipped {@link EdgeFinder} and {@link DialPace}, and a model of its control connections. */
final class ModelDialer {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    private final Agent agent;
    private final Box box;
    private final Context context;
    private final EdgeFinder finder;
    private final Set<String> dialled = new HashSet<>();
    private final Set<Control> controls = new LinkedHashSet<>();
    private Set<String> listed = Set.of();
    private boolean stopped;

    ModelDialer(Agent agent, Box box, Context context) {
        this.agent = agent;
        this.box = box;
        this.context = context;
        finder = new EdgeFinder(context, box.edges(), box::roster, this::follow);
        agent.onReset(this::hangUp);
        agent.process().execute(finder::start);
    }

    void stop() {
        finder.stop();
        hangUp();
    }

    private void hangUp() {
        stopped = true;
        List.copyOf(controls).forEach(Control::close);
    }

    private void follow(Set<String> addresses) {
        listed = addresses;
        addresses.stream().filter(dialled::add).forEach(address -> dial(address, context.now()));
    }

    private void dial(String address, LocalTick absentSince) {
        if (stopped || !listed.contains(address)) {
            dialled.remove(address);
        } else {
            new Control(address, absentSince).connect();
        }
    }

    /** One control connection, or an attempt at one. */
    final class Control {
        private final String address;
        private final LocalTick absentSince;
        private final EdgeMachine edge;
        private final Pipe up;
        private final Pipe down;

        /** Of the edge's process that ran when the box dialled. */
        private final ModelEdgePort port;

        private boolean trusted;
        private boolean closed;
        private int pingsLeft = DialPace.PINGS_TO_OPEN;
        private int pongs;

        private Control(String address, LocalTick absentSince) {
            this.address = address;
            this.absentSince = absentSince;
            edge = agent.machine().fleet.edgeAt(address);
            port = edge.port();
            up = new Pipe(agent.machine(), edge);
            down = new Pipe(edge, agent.machine());
        }

        /** From the edge. The box's new connection reaches the edge's process, which runs the task. */
        void askForCallBack(Runnable arrived) {
            toBox(() -> {
                if (!agent.machine().refusesConnectionsFrom(edge)) {
                    new Pipe(agent.machine(), edge).send(port.process, arrived);
                }
            });
        }

        private void connect() {
            context.after(CONNECT_TIMEOUT, () -> {
                if (!controls.contains(this)) {
                    close();
                }
            });
            up.sendToKernel(() -> {
                if (!port.process.isAlive() || agent.machine().refusesConnectionsFrom(edge)) {
                    toBox(this::close);
                    return;
                }
                edge.onReset(() -> toBox(this::close));
                toBox(() -> {
                    controls.add(this);
                    context.after(DialPace.PING_EVERY, this::tick);
                    up.send(port.process, () -> toBox(port.isPublished() ? this::judgeKey : this::close));
                });
            });
        }

        private void judgeKey() {
            agent.process().spend(CpuCost.HANDSHAKE, 1);
            box.edges().check(port.key, isEdge -> {
                trusted = isEdge;
                if (!isEdge) {
                    close();
                } else if (!closed) {
                    up.send(port.process, () -> port.opened(agent, this));
                    ping();
                }
            });
        }

        private void tick() {
            if (closed || pingsLeft-- <= 0) {
                close();
                return;
            } else if (trusted) {
                ping();
            }
            context.after(DialPace.PING_EVERY, this::tick);
        }

        private void ping() {
            up.send(port.process, () -> {
                long digest = port.edgeAddresses();
                toBox(() -> {
                    pingsLeft = DialPace.MOST_UNANSWERED;
                    pongs++;
                    finder.heard(digest);
                });
            });
        }

        private void toBox(Runnable task) {
            down.send(agent.process(), () -> {
                if (!closed) {
                    task.run();
                }
            });
        }

        private void close() {
            if (closed) {
                return;
            }
            closed = true;
            controls.remove(this);
            up.send(port.process, () -> port.closed(agent, this));
            if (stopped) {
                return;
            } else if (pongs > 1) {
                dial(address, context.now());
            } else {
                context.after(
                        DialPace.pause(
                                context.now().since(absentSince), dialled.size() - controls.size(), context.random()),
                        () -> dial(address, absentSince));
            }
        }
    }
}
