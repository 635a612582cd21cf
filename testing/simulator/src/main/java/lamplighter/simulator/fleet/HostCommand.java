package lamplighter.simulator.fleet;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import lamplighter.operator.Progress;
import lamplighter.operator.hosts.Assignment;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.operator.hosts.Permits;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.catalog.HostRow;
import org.jspecify.annotations.Nullable;

/** A change to hostnames or a deletion: what was asked for, and when. The checkers hold the catalog's writes to it. */
public final class HostCommand implements ApiChange {
    private final String line;
    private final Function<HostChanges, CompletableFuture<?>> action;
    private Map<String, List<Assignment>> added = Map.of();
    private Permits permits = new Permits(false, false);
    private List<String> removed = List.of();
    private @Nullable String deleted;
    private long givenAt;
    private long firstReadAt = -1;

    private HostCommand(String line, Function<HostChanges, CompletableFuture<?>> action) {
        this.line = line;
        this.action = action;
    }

    public static HostCommand add(List<Assignment> assignments, Permits permits) {
        var command = new HostCommand(
                "hosts add %s %s"
                        .formatted(assignments.size() > 6 ? assignments.size() + " hostnames" : assignments, permits),
                hosts -> hosts.add(assignments, permits, Progress.NONE));
        command.added = assignments.stream().collect(Collectors.groupingBy(Assignment::hostname));
        command.permits = permits;
        return command;
    }

    public static HostCommand remove(List<String> hostnames) {
        var command = new HostCommand("hosts remove " + hostnames, hosts -> hosts.remove(hostnames, Progress.NONE));
        command.removed = hostnames;
        return command;
    }

    public static HostCommand deleteApp(String app) {
        var command = new HostCommand("apps delete " + app, hosts -> hosts.deleteApp(app));
        command.deleted = app;
        return command;
    }

    public long givenAt() {
        return givenAt;
    }

    /** When its first read of the catalog had ended. Negative until then. */
    public long firstReadAt() {
        return firstReadAt;
    }

    public Set<String> added() {
        return added.keySet();
    }

    public List<Assignment> assignmentsOf(String hostname) {
        return added.getOrDefault(hostname, List.of());
    }

    public boolean adopts() {
        return permits.adopt();
    }

    public List<String> removed() {
        return removed;
    }

    public @Nullable String deleted() {
        return deleted;
    }

    /** Whether it asks for the end of that grant. */
    public boolean takes(HostRow granted) {
        return removed.contains(granted.name()) || (permits.replace() && added.containsKey(granted.name()));
    }

    /** A change asks whether it is still awaited each time that it has read the catalog. */
    @Override
    public CompletableFuture<?> run(Machine machine, Context context, HostChanges hosts, BooleanSupplier awaited) {
        List<HostCommand> running = machine.fleet.operator().hostCommandsOn(machine.uplink());
        running.add(this);
        givenAt = machine.world.now();
        return action.apply(hosts.whileAwaited(() -> {
                    firstReadAt = firstReadAt < 0 ? machine.world.now() : firstReadAt;
                    return awaited.getAsBoolean();
                }))
                .thenRun(() -> {
                    running.remove(this); // One that has failed stays, since its write may yet land.
                    machine.world
                            .timeline()
                            .at(
                                    machine.world.now(),
                                    () -> machine.fleet.observer().confirmed(this));
                });
    }

    @Override
    public String toString() {
        return line;
    }
}
