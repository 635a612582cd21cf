package lamplighter.operator.apps;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import lamplighter.operator.ConditionCheck;
import lamplighter.operator.FormatCheck;
import lamplighter.operator.FreshTags;
import lamplighter.operator.LossWatch;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.hosts.AppRegistry;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.RequestId;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.StopTimeout;
import lamplighter.protocol.state.app.Suspension;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;

/**
 * One command that suspends or resumes an app. One write of the app's binding decides it, and carries the order that tells the owner. It
 * waits for no deploy, so a customer cannot put it off.
 */
final class AppSuspension {
    /** The owner answers once the app's run has stopped. */
    private static final Duration LIMIT = Order.USUAL_LIMIT.plus(StopTimeout.LONGEST);

    private final Context context;
    private final HostChanges changes;
    private final AppRegistry registry;
    private final AppRef app;
    private final boolean suspends;
    private final Conditions conditions;
    private final LocalTick deadline;

    /** The caller's, or else its own, by which it knows a write of unknown outcome that has landed. */
    private final RequestId request;

    /** What must be done before the next attempt, if this one places no order. */
    private Supplier<CompletableFuture<?>> beforehand = Futures::done;

    private Versions drafted = Versions.NONE;
    private boolean askedForCopies;

    private AppSuspension(
            Context context,
            HostChanges changes,
            AppRegistry registry,
            AppRef app,
            boolean suspends,
            Object[] command) {
        this.context = context;
        this.changes = changes;
        this.registry = registry;
        this.app = app;
        this.suspends = suspends;
        conditions = context.sender().conditions();
        deadline = context.now().plus(LIMIT);
        request = conditions
                .request(command)
                .or(() -> new Conditions(List.of(), context.uniqueId()).request(command))
                .orElseThrow();
    }

    static CompletableFuture<AppDefinitions.Defined> run(
            Context context, HostChanges changes, String name, boolean suspends) {
        AppRegistry registry = changes.registryOf(name);
        Object[] command = {suspends ? "apps suspend" : "apps resume", name};
        return registry.readFor(command).thenCompose(read -> {
            FormatCheck.require(read.roster(), Format.V4, suspends ? "suspending an app" : "resuming an app");
            AppRow row = AppDefinitions.toChange(name, read);
            var change = new AppSuspension(context, changes, registry, row.ref(), suspends, command);
            Supplier<CompletableFuture<AppDefinitions.Defined>> whole = () -> change.runFrom(read);
            return suspends ? LossWatch.overSlot(context, row.slot(), name, whole) : whole.get();
        });
    }

    private CompletableFuture<AppDefinitions.Defined> runFrom(AppRegistry.Read read) {
        AppRow row = read.app();
        if (row == null || !row.id().equals(app.id())) {
            throw OperatorException.notFound("app %s was deleted while this ran".formatted(app));
        } else if (!context.now().isBefore(deadline)) {
            throw OperatorException.unavailable(
                    "app %s could not be changed in time, since it is being moved; try again".formatted(app));
        }
        beforehand = Futures::done;
        return changes.orders()
                .giveWith(
                        row,
                        read.catalog(),
                        new Order.Define(app.id(), context.uniqueId()),
                        deadline.leftAt(context.now()),
                        (binding, state, catalog) -> draft(read, binding, state, catalog))
                .thenCompose(answered -> answered.isEmpty()
                        ? beforehand.get().thenCompose(_ -> registry.read()).thenCompose(this::runFrom)
                        : confirm(row, answered.get()));
    }

    /** The edits to place with the order, on this very version of the binding. Empty if it is not to be placed. */
    private Optional<List<DefinitionEdit>> draft(
            AppRegistry.Read read, Binding binding, SavedState state, long catalog) {
        Versions versions = state.versions();
        if (!registry.isAwaited()) {
            throw OperatorException.unavailable("the change's sender has given it up");
        } else if (DefinitionChange.mayHaveMoved(app, catalog, binding)) {
            beforehand = () -> Futures.sleep(context, Session.POLL);
            return Optional.empty();
        } else if (versions.status() == Versions.Status.LOST && askedForCopies) {
            throw DefinitionChange.lost(app);
        } else if (versions.status() == Versions.Status.LOST) {
            askedForCopies = true;
            beforehand = () -> changes.orders().stateOf(app.id(), binding);
            return Optional.empty();
        }
        drafted = versions;
        if (isMadeIn(versions)) {
            return Optional.of(List.of());
        }
        ConditionCheck.require(conditions, "app " + app, AppDefinitions.tagOf(app, versions));
        if (versions.isSuspended() == suspends && conditions.requestId() == null) {
            return Optional.of(List.of());
        } else if (registry.hasUnusedRequestId()) {
            beforehand = () -> registry.useRequestId(app.id());
            return Optional.empty();
        }
        Suspension last = FreshTags.forChange(
                versions.suspension(), read.recovered(), read.roster().format());
        var edit = new DefinitionEdit.Suspend(app, Suspension.after(last, suspends, request));
        drafted = edit.applyTo(versions);
        var edits = new ArrayList<DefinitionEdit>(List.of(edit));
        if (!suspends && versions.isSuspended() && versions.current().schedule().isPresent()) {
            edits.addAll(registry.startOfSchedule(app));
        }
        return Optional.of(edits);
    }

    private boolean isMadeIn(Versions versions) {
        Suspension last = versions.suspension();
        return last != null && ConditionCheck.isRepeat(request, last.requests());
    }

    /**
     * An order also vanishes with a binding that is lost and written back, so the record must show the change. The catalog's mark comes
     * last, and keeps a later loss of that record from passing unnoticed.
     */
    private CompletableFuture<AppDefinitions.Defined> confirm(AppRow row, Binding answered) {
        return changes.orders().stateOf(app.id(), answered).thenCompose(state -> {
            Versions versions = state.versions();
            if (isMadeIn(drafted) && !isMadeIn(versions)) {
                return registry.read().thenCompose(this::runFrom);
            }
            return (row.defined() || drafted.suspension() == null
                            ? completedFuture(true)
                            : registry.markDefined(app, null))
                    .thenApply(_ -> new AppDefinitions.Defined(app, drafted));
        });
    }
}
