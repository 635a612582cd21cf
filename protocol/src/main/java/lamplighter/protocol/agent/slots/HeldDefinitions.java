package lamplighter.protocol.agent.slots;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.BindingEdit;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.Order;
import org.jspecify.annotations.Nullable;

/**
 * The owner's part in its apps' definitions. It hands new versions to the apps, and keeps for the holding's next write what only the
 * box can know: which have served, and how a deploy ended. So no commit of a deployed version is saved before its verdict.
 */
final class HeldDefinitions {
    private final OwnershipContext ownership;
    private final Holding holding;
    private final Map<Order.Deploy, DefinitionEdit> verdicts = new HashMap<>();
    private final Set<DefinitionEdit> served = new LinkedHashSet<>();

    /** Those that may be stored already, and so call for no write of their own. */
    private final Set<DefinitionEdit> unchecked = new HashSet<>();

    /** The versions whose deploys have succeeded, for as long as the bucket may not say so. Any thread may read it. */
    private final Map<Order.Deploy, Definition> applied = new ConcurrentHashMap<>();

    private List<DefinitionEdit> beingWritten = List.of();

    HeldDefinitions(OwnershipContext ownership, Holding holding) {
        this.ownership = ownership;
        this.holding = holding;
    }

    void redefine(HeldApp app, Runnable done) {
        read(app.app().id(), versions -> {
            if (versions.mayRun()) {
                ownership.apps().redefine(app, versions.current(), done);
            } else {
                ownership.apps().restart(app, done);
            }
        });
    }

    void deploy(Order.Deploy order, Runnable done) {
        AppId id = order.app().id();
        read(id, versions -> {
            if (hasVerdict(order) || !mayGoOn(order)) {
                return;
            }
            Versions.Attempt attempt = versions.deploying();
            if (attempt == null) {
                decide(order, Versions.Ending.FAILED, "the bucket has lost its definition", done);
                return;
            }
            // An order is placed above the app's fence, so its offset is as good as an edge's.
            HeldApp app = holding.keep(order.app());
            app.raiseTo(Math.max(
                    holding.generation(), order.offset() + holding.binding().claims()));
            ownership
                    .apps()
                    .deploy(
                            app,
                            attempt.definition(),
                            failure -> ownership
                                    .context()
                                    .scheduler()
                                    .execute(() -> ended(order, attempt.definition(), failure, done)));
        });
    }

    /** What the app must start as, whatever is stored. Apps forget it if their slot closes and opens again. Any thread may ask. */
    Optional<Definition> justDeployed(AppId app) {
        return applied.entrySet().stream()
                .filter(deploy -> deploy.getKey().app().id().equals(app))
                .map(Map.Entry::getValue)
                .max(Comparator.comparingLong(Definition::version));
    }

    boolean hasVerdict(Order.Deploy order) {
        return verdicts.containsKey(order);
    }

    void served(AppRef app, Definition definition) {
        var edit = new DefinitionEdit.Served(app, definition);
        // A deploy's verdict follows at once, and must not be written without the image's digest.
        served.add(edit);
        unchecked.add(edit);
        read(app.id(), versions -> {
            unchecked.remove(edit);
            if (versions.knowsServed(definition)) {
                served.remove(edit);
            } else {
                holding.proceed();
            }
        });
    }

    boolean hasNews() {
        return !unchecked.containsAll(served);
    }

    BindingEdit addTo(BindingEdit next) {
        beingWritten = List.copyOf(served);
        beingWritten.forEach(next::edit);
        verdicts.keySet().retainAll(holding.binding().orders());
        applied.keySet().retainAll(verdicts.keySet());
        holding.binding().orders().stream()
                .filter(verdicts::containsKey)
                .map(verdicts::get)
                .forEach(next::edit);
        return next;
    }

    /** What was last added need not be again. */
    void written() {
        beingWritten.forEach(served::remove);
    }

    /** A run that was stopped for a move has not failed. The write that lets the app go says that it was interrupted. */
    private void ended(Order.Deploy order, Definition tried, Optional<String> failure, Runnable done) {
        if (failure.isEmpty()) {
            if (!hasVerdict(order)) {
                applied.put(order, tried);
            }
            decide(order, Versions.Ending.APPLIED, null, done);
        } else if (mayGoOn(order)) {
            decide(order, Versions.Ending.FAILED, failure.get(), done);
        }
    }

    private void decide(Order.Deploy order, Versions.Ending ending, @Nullable String cause, Runnable done) {
        verdicts.putIfAbsent(order, new DefinitionEdit.EndDeploy(order.app(), ending, cause));
        done.run();
    }

    private boolean mayGoOn(Order.Deploy order) {
        List<Order> waiting = holding.binding().orders();
        return holding.isOpen()
                && waiting.contains(order)
                && waiting.stream().noneMatch(other -> other.evicts(order.app().id()));
    }

    private void read(AppId app, Consumer<Versions> then) {
        Futures.then(
                ownership.context().scheduler(),
                ownership.pages().lookUp(holding, app),
                state -> then.accept(state.versions()));
    }
}
