package lamplighter.simulator.fleet;

import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import lamplighter.operator.apps.AppDefinitions;
import lamplighter.operator.apps.Sealer;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Context;
import org.jspecify.annotations.Nullable;

/**
 * A change to an app's definition, as it was asked for.
 *
 * @param to the version that a rollback names
 */
public record DefinitionCommand(
        Verb verb,
        String app,
        SortedMap<String, String> keys,
        @Nullable Long to) implements ApiChange {
    public enum Verb {
        CREATE,
        SET,
        DEPLOY,
        ROLLBACK
    }

    private static final Duration DEPLOY_LIMIT = Duration.ofSeconds(90);

    public DefinitionCommand(Verb verb, String app, Map<String, String> keys) {
        this(verb, app, new TreeMap<>(keys), null);
    }

    @Override
    public CompletableFuture<?> run(Machine machine, Context context, HostChanges hosts, BooleanSupplier awaited) {
        var definitions = new AppDefinitions(context, hosts.whileAwaited(awaited), Sealer.NONE);
        long givenAt = machine.world.now();
        machine.fleet.observer().asked(this);
        CompletableFuture<AppDefinitions.Defined> result = switch (verb) {
            case CREATE -> definitions.create(app, keys);
            case SET -> definitions.set(app, keys);
            case DEPLOY -> definitions.deploy(app, keys, DEPLOY_LIMIT);
            case ROLLBACK -> definitions.rollback(app, to, DEPLOY_LIMIT);
        };
        // Outside the future, which would swallow a violation.
        return result.thenAccept(defined -> machine.world
                .timeline()
                .at(machine.world.now(), () -> machine.fleet.observer().defined(this, defined.app(), givenAt)));
    }

    @Override
    public String toString() {
        return "apps %s %s %s".formatted(verb, app, to == null ? keys : "--to " + to);
    }
}
