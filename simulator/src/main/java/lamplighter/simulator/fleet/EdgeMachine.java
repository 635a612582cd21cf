package lamplighter.simulator.fleet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import lamplighter.protocol.Context;
import lamplighter.protocol.link.EdgeProfile;
import lamplighter.protocol.operator.hosts.CatalogMaintenance;
import lamplighter.protocol.operator.hosts.HostChanges;
import lamplighter.protocol.roster.Member;
import lamplighter.protocol.routing.Links;
import lamplighter.protocol.routing.Router;
import lamplighter.simulator.kernel.VirtualProcess;

/** An edge: the shipped {@link Router}, and a model of the proxy around it. */
public final class EdgeMachine extends Machine {
    private final Set<SimulatedRequest> passages = new LinkedHashSet<>();
    private final Map<String, Set<SimulatedRequest>> forwarded = new HashMap<>();
    private final List<Runnable> sockets = new ArrayList<>();
    private VirtualProcess process;
    private Router router;
    private int runs;

    EdgeMachine(SimulatedFleet fleet, String name, String pool) {
        super(fleet, name, pool);
        this.process = spawn(name);
        this.router = newRouter();
    }

    @Override
    public VirtualProcess process() {
        return process;
    }

    /** A client's request. The answer may take until the edge abandons a silent box. */
    public void request(String hostname, boolean write, Consumer<Answer> client) {
        if (process.isAlive()) {
            var passage = new SimulatedRequest(this, hostname, write, client);
            passages.add(passage);
            process.execute(passage::route);
        } else {
            client.accept(new Answer.Failed("the edge is down"));
        }
    }

    @Override
    public void kill() {
        super.kill();
        resetSockets();
    }

    /** What a load balancer would learn from its {@code /readyz}. */
    public boolean isReady() {
        return process.isAlive() && router.isReady();
    }

    Router router() {
        return router;
    }

    /** The requests that are with this box now. */
    Set<SimulatedRequest> forwardedTo(Member member) {
        return forwarded.computeIfAbsent(member.incarnation(), _ -> new LinkedHashSet<>());
    }

    void forget(SimulatedRequest passage) {
        passages.remove(passage);
    }

    void onReset(Runnable reset) {
        sockets.add(reset);
    }

    @Override
    void launch() {
        resetSockets();
        process = spawn(name());
        router = newRouter();
    }

    private void resetSockets() {
        sockets.forEach(Runnable::run);
        sockets.clear();
        List.copyOf(passages).forEach(passage -> passage.end(new Answer.Failed("the edge went down")));
    }

    private Router newRouter() {
        var profile = new EdgeProfile(name(), pool(), name() + "#" + ++runs);
        Links links = (member, listener) -> new Connection(
                        this, profile.key(), fleet.agentWithKey(member.profile().key()), listener)
                .edgeSide();
        Context context = contextOf(process);
        var started = new Router(context, profile, links, this::closeConnectionsTo);
        process.execute(started::start);
        process.execute(new CatalogMaintenance(context, started.catalog(), new HostChanges(context))::start);
        return started;
    }

    private void closeConnectionsTo(Member member) {
        List.copyOf(forwardedTo(member))
                .forEach(passage -> passage.end(new Answer.Failed("the edge abandoned " + member.box())));
    }
}
