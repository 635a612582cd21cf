package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.operator.Orders;
import lamplighter.operator.apps.SlotSplit;
import lamplighter.operator.hosts.CatalogMaintenance;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.routing.ControlPlane;
import lamplighter.protocol.routing.Decision;
import lamplighter.protocol.routing.EdgeDisk;
import lamplighter.protocol.routing.HeldRequests;
import lamplighter.protocol.routing.Links;
import lamplighter.protocol.routing.Routing;
import lamplighter.protocol.state.link.EdgeProfile;
import lamplighter.protocol.state.link.FailingApps;
import lamplighter.protocol.state.link.Link;
import lamplighter.protocol.state.link.LinkListener;
import lamplighter.protocol.state.link.Refusal;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.move.TargetCheck;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.simulator.kernel.VirtualProcess;
import org.jspecify.annotations.Nullable;

/** An edge: the shipped {@link ControlPlane}, and a model of the proxy around it. */
public final class EdgeMachine extends Machine {
    private final Set<SimulatedRequest> requests = new LinkedHashSet<>();
    private final Map<String, Set<SimulatedRequest>> forwarded = new HashMap<>();
    private final List<Runnable> sockets = new ArrayList<>();
    private VirtualProcess process;
    private Context context;
    private ControlPlane control;
    private ModelEdgePort port;
    private Links links;
    private HostChanges changes;
    private final HeldRequests held = new HeldRequests(20_000, Duration.ofSeconds(25));
    private final @Nullable VirtualDisk disk;
    private int keys;
    private @Nullable Forger forger;

    private int linksOpened;

    EdgeMachine(SimulatedFleet fleet, String name, String pool) {
        super(fleet, name, pool);
        disk = fleet.edgesHaveDisks() ? new VirtualDisk() : null;
        startProcess();
    }

    @Override
    public VirtualProcess process() {
        return process;
    }

    /** A client's request. The answer may take until the edge abandons a silent box. */
    public void request(String hostname, boolean write, Consumer<Answer> client) {
        if (process.isAlive()) {
            long sentAt = world.now();
            var request = new SimulatedRequest(this, hostname, write, answer -> {
                if (answer.equals(new Answer.Refused(Refusal.UNKNOWN_HOSTNAME))) {
                    fleet.observer().calledUnknown(this, hostname, sentAt);
                }
                client.accept(answer);
            });
            requests.add(request);
            process.execute(request::route);
        } else {
            client.accept(new Answer.Failed("the edge is down"));
        }
    }

    @Override
    public void kill() {
        super.kill();
        resetSockets();
    }

    @Override
    public void powerOff() {
        super.powerOff();
        if (disk != null) {
            disk.loseMark();
        }
    }

    /** For a time it tampers with the receipts that it carries. It keeps all that it sees from now on, to replay them. */
    public void lieFor(Duration length) {
        forger = forger == null ? new Forger(this) : forger;
        forger.lieFor(length);
    }

    /** Says something to a box on a link of its own, as an edge with a copy of this one's key could. */
    public void tell(Member box, ToBox message) {
        process.execute(() -> {
            Link<ToBox> link = links.open(box, new LinkListener<>() {
                @Override
                public void received(ToEdge reply) {}

                @Override
                public void closed() {}
            });
            link.send(new ToBox.Hello(box.incarnation(), name() + "/copy", pool()));
            link.send(message);
        });
    }

    /** Kills it, and empties its disk. */
    public void wipe() {
        kill();
        keys++;
        if (disk != null) {
            disk.restore(new VirtualDisk());
        }
    }

    /** Copies its disk. The result kills it, and puts that copy back. */
    public Runnable snapshot() {
        int key = keys;
        var copy = new VirtualDisk();
        if (disk == null) {
            return this::kill;
        }
        copy.restore(disk);
        return () -> {
            kill();
            keys = key;
            disk.restore(copy);
        };
    }

    /** What a load balancer would learn from its {@code /readyz}. */
    public boolean isReady() {
        return process.isAlive() && control.isReady();
    }

    /** What its API would say of the hostname. */
    public Decision lookUp(String hostname) {
        return control.router().peek(hostname);
    }

    public FailingApps failingOn(Member box) {
        return control.failingOn(box);
    }

    public Roster roster() {
        return control.roster();
    }

    /** How many links it has tried to open, each of which costs a TLS handshake. */
    public int linksOpened() {
        return linksOpened;
    }

    /** A call to its API. */
    void change(ApiChange change, BooleanSupplier awaited, CompletableFuture<Void> answer) {
        process.execute(() -> {
            var _ = change.run(this, context, changes, awaited).whenComplete((_, failure) -> {
                if (failure == null) {
                    answer.complete(null);
                } else {
                    answer.completeExceptionally(failure);
                }
            });
        });
    }

    Routing routing() {
        return control.router();
    }

    ModelEdgePort port() {
        return port;
    }

    HeldRequests held() {
        return held;
    }

    /** The requests that are with this box now. */
    Set<SimulatedRequest> forwardedTo(Member member) {
        return forwarded.computeIfAbsent(member.incarnation(), _ -> new LinkedHashSet<>());
    }

    void forget(SimulatedRequest request) {
        requests.remove(request);
    }

    void onReset(Runnable reset) {
        sockets.add(reset);
    }

    @Override
    void launch() {
        resetSockets();
        startProcess();
    }

    private void resetSockets() {
        sockets.forEach(Runnable::run);
        sockets.clear();
        List.copyOf(requests).forEach(request -> request.end(new Answer.Failed("the edge went down")));
    }

    private void startProcess() {
        process = spawn(name());
        var profile = new EdgeProfile(
                name(),
                pool(),
                name() + "#" + (disk == null ? ++keys : keys),
                Format.NEWEST,
                disk != null,
                fleet.boxAddressOf(name()),
                null);
        links = (member, listener) -> {
            linksOpened++;
            return tampering(
                    member,
                    new Connection(
                                    this,
                                    profile.key(),
                                    fleet.agentWithKey(member.profile().key()),
                                    listener)
                            .edgeSide());
        };
        context = contextOf(process);
        control = new ControlPlane(
                context,
                profile,
                links,
                new Upstreams(),
                disk == null ? new EdgeDisk.None(context.uniqueId()) : disk.mount(context));
        port = new ModelEdgePort(process, profile.key(), control);
        process.execute(control::start);

        changes = new HostChanges(
                context, new Orders(context, control::tellOwner, control.catalog()::page), control.catalog()::page);

        if (fleet.mayMove()) {
            TargetCheck.startOnEdge(context, bucketsOf(process), name(), control::roster);
        }

        process.execute(new CatalogMaintenance(context, control.catalog(), changes)::start);
        process.execute(new SlotSplit(context, control.catalog(), changes)::start);
    }

    private Link<ToBox> tampering(Member box, Link<ToBox> link) {
        return new Link<>() {
            @Override
            public void send(ToBox message) {
                if (forger == null) {
                    link.send(message);
                } else {
                    forger.send(box, message, link);
                }
            }

            @Override
            public void close() {
                link.close();
            }
        };
    }

    private final class Upstreams implements ControlPlane.Upstreams {
        @Override
        public void recall(Member box) {
            later(box, SimulatedRequest::recall);
        }

        @Override
        public void closeIdle(Member box) {}

        @Override
        public void abandon(Member box) {
            later(box, SimulatedRequest::disconnect);
        }

        private void later(Member box, Consumer<SimulatedRequest> action) {
            if (!forwardedTo(box).isEmpty()) {
                process.execute(() -> List.copyOf(forwardedTo(box)).forEach(action));
            }
        }
    }
}
