package lamplighter.operator.apps;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Joiner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import lamplighter.operator.ConditionCheck;
import lamplighter.operator.FormatCheck;
import lamplighter.operator.FreshTags;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Orders;
import lamplighter.operator.Progress;
import lamplighter.operator.hosts.AppRegistry;
import lamplighter.operator.hosts.HostChanges;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.RequestId;
import lamplighter.protocol.kernel.calls.Backoff;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Constraint;
import lamplighter.protocol.state.app.Definition;
import lamplighter.protocol.state.app.DefinitionKeys;
import lamplighter.protocol.state.app.Suspension;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.app.VolumeKeys;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * One command's change to one app's definition. Each attempt works out the next version from the binding that it then writes over, so no
 * other change is lost. Its {@link Intent} says whether it has been made already, or must not be any more.
 *
 * <p>The command stores a version itself only if that needs nothing of a box. To deploy one, or to look up its image's tag, is an order
 * to the app's owner, whose answer stores the version. The owner also {@linkplain DeployMove moves} an app whose new version may not run on its box.
 */
final class DefinitionChange {
    enum Kind {
        CREATE,
        SET,
        DEPLOY,
        ROLLBACK
    }

    private static final Duration FIRST_PAUSE = Duration.ofMillis(50);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

    /** A deploy that has followed its app is ordered again within a moment, unless the box that moved it has died. */
    private static final Duration ORDERED_AGAIN_WITHIN = Duration.ofSeconds(15);

    private static final Duration OVERTAKING_GAP = Duration.ofSeconds(5);

    private final Context context;
    private final HostChanges changes;
    private final AppRegistry registry;
    private final AppRef app;
    private final Kind kind;
    private final SortedMap<String, String> keys;
    private final Duration limit;
    private final Progress progress;
    private final LocalTick began;
    private final String request;

    /** The version that a rollback names. */
    private final @Nullable Long target;

    /** Null for a new app too, whose conditions the catalog checks. */
    private final @Nullable RequestId requestId;

    /** Fixed by the first read. */
    private @Nullable Intent intent;

    /** What must be done before the next attempt, if this one places no order. */
    private Supplier<CompletableFuture<?>> beforehand = Futures::done;

    private @Nullable Versions ended;
    private Versions draftedOn = Versions.NONE;
    private long versionDrafted;
    private boolean hasSteered;
    private boolean looksUp;

    /** Whether a set names another build by its digest. Its box, if it has one, fetches that first. Only a draft can tell. */
    private boolean fetchesFirst;

    /** Whether the next order leaves it to the owner to move the app. Only a draft can tell. */
    private boolean ownerMayMove;

    /** The box that the app was on when its owner was left to move it. It has the old version's image. */
    private @Nullable Member home;

    private @Nullable LocalTick unorderedSince;
    private LocalTick overtookAt = LocalTick.LONG_AGO;

    /**
     * A lookup's change has been found made, and the next order only awaits the owner's word. The bucket has a box's write a moment before
     * that box knows, and a rival's edit may be no more than a draft for the same write.
     */
    private boolean onlyConfirms;

    private boolean askedForCopies;
    private int pauses;
    private @Nullable LocalTick waitingSince;

    DefinitionChange(
            Context context,
            HostChanges changes,
            AppRegistry registry,
            AppRef app,
            Kind kind,
            SortedMap<String, String> keys,
            @Nullable Long target,
            @Nullable RequestId requestId,
            Duration limit,
            Progress progress) {
        this.progress = progress;
        this.context = context;
        this.changes = changes;
        this.registry = registry;
        this.app = app;
        this.kind = kind;
        this.keys = keys;
        this.target = target;
        this.requestId = requestId;
        this.limit = limit;
        began = context.now();
        // Of two that create an app alike, only one may be told that it is theirs.
        request = kind == Kind.CREATE ? context.uniqueId() : Intent.requestFor(kind, arguments());
    }

    static OperatorException taken(String name) {
        return OperatorException.conflict("there is an app " + name + " already");
    }

    static OperatorException lost(AppRef app) {
        return OperatorException.conflict(
                "the bucket has lost app %1$s; restore it with 'lamplighter restore DIR --lost-only', or accept the loss with 'lamplighter apps confirm-lost %1$s'"
                        .formatted(app));
    }

    static void refusing(Runnable check) {
        try {
            check.run();
        } catch (IllegalArgumentException e) {
            throw new OperatorException(OperatorException.Kind.INVALID, String.valueOf(e.getMessage()));
        }
    }

    private CompletableFuture<AppDefinitions.Defined> run() {
        return registry.read().thenCompose(this::runFrom);
    }

    CompletableFuture<AppDefinitions.Defined> runFrom(AppRegistry.Read read) {
        AppRow row = rowIn(read);
        looksUp = !deploys() && (fetchesFirst || asksForLookup(read.roster()));
        if (looksUp) {
            FormatCheck.require(read.roster(), Format.V4, "setting an image by its tag with no deploy");
        } else if (requestId != null) {
            FormatCheck.require(read.roster(), Format.V4, "a request id");
        }
        Order order = isForItsBox() && !onlyConfirms
                ? new Order.Deploy(app, row.offset(), context.uniqueId(), ownerMayMove)
                : new Order.Define(app.id(), context.uniqueId());
        Orders orders = changes.orders();
        beforehand = Futures::done;
        return orders.giveWith(
                        row,
                        read.catalog(),
                        order,
                        began.plus(limit).leftAt(context.now()),
                        (binding, state, catalog) -> draft(read, binding, state, catalog))
                .exceptionally(failure -> {
                    throw explained(Futures.cause(failure));
                })
                .thenCompose(answered -> answered.isEmpty()
                        ? beforehand.get().thenRun(() -> {})
                        : orders.stateOf(app.id(), answered.get()).thenAccept(state -> judge(state.versions())))
                .thenCompose(_ -> ended == null ? run() : finish(ended));
    }

    /** The edits to place with the order, on this very version of the binding. Empty if it is not to be placed. */
    private Optional<List<DefinitionEdit>> draft(
            AppRegistry.Read read, Binding binding, SavedState state, long catalog) {
        Versions versions = state.versions();
        if (!registry.isAwaited()) {
            throw OperatorException.unavailable("the change's sender has given it up");
        } else if (mayHaveMoved(app, catalog, binding)) {
            return waitWhile("it is being moved", Order.USUAL_LIMIT);
        } else if (state.hasLoss() && !askedForCopies) {
            askedForCopies = true;
            return after(() -> changes.orders().stateOf(app.id(), binding));
        }
        intent = intent == null ? new Intent(kind, keys, request, requestId, versions) : intent;
        draftedOn = versions;
        versionDrafted = 0;
        boolean isOver = outcomeIn(versions).isPresent()
                || (kind == Kind.CREATE && versions.current().version() > 0);
        if (looksUp && onlyConfirms != isOver) {
            onlyConfirms = isOver;
            return after(Futures::done);
        } else if (isOver) {
            ended = deploys() ? versions : null;
            return deploys() ? after(Futures::done) : Optional.of(List.of());
        } else if (kind != Kind.CREATE
                && !intent.isLastIn(versions)
                && !conditions().admit(AppDefinitions.tagOf(app, versions))) {
            return refuse(versions, ConditionCheck.failed("app %s has changed since it was read".formatted(app)));
        } else if (mayBeHeldUpLong(versions, read.roster())
                && context.elapsed(overtookAt, OVERTAKING_GAP)
                && couldFollow(state, read.roster())) {
            overtookAt = context.now();
            return after(() -> overtake(read, versions.lastAsked()));
        } else if (versions.deploying() != null) {
            return awaitDeploy(read, binding, versions.lastAsked());
        }
        boolean hasUndoneADeploy = kind == Kind.ROLLBACK
                && !overtookAt.equals(LocalTick.LONG_AGO)
                && versions.current().version() == intent.first().current().version();
        if (hasUndoneADeploy && target == null) {
            return refuse(
                    versions,
                    OperatorException.conflict(
                            "the deploy that was under way has been ended, so app %s still has version %d; give --to if you want an earlier one"
                                    .formatted(app, versions.current().version())));
        }
        Optional<String> overtaken =
                versions.mayRun() && !hasUndoneADeploy ? intent.overtakenIn(versions) : Optional.empty();
        if (overtaken.isPresent()) {
            return refuse(
                    versions,
                    OperatorException.conflict(
                            "app %1$s was left alone, since %2$s; see 'lamplighter apps show %1$s', and repeat the command if you still mean it"
                                    .formatted(app, overtaken.get())));
        }
        Definition next = next(state, read.roster());
        // An interrupted command may have left the app in a slot of another class, whatever its keys say.
        boolean needsItsPlace = isForItsBox()
                || (kind == Kind.SET
                        && !next.constraint().equals(versions.current().constraint()));
        boolean leavesItToOwner =
                deploys() && read.roster().format() >= Format.V4 && !isSteered(read, next.constraint());
        boolean namesAnotherBuild = kind == Kind.SET
                && !asksForLookup(read.roster())
                && next.digest() != null
                && !next.digest().equals(versions.current().digest())
                && read.roster().format() >= Format.V5
                && binding.holder(read.roster()) != null;
        if (fetchesFirst != namesAnotherBuild) {
            fetchesFirst = namesAnotherBuild;
            return after(Futures::done);
        } else if (kind == Kind.SET && !looksUp && intent.id() == null && versions.hasAsCurrent(next)) {
            return Optional.of(List.of());
        } else if (!rowIn(read).defined()) {
            return after(() -> state.isDefined() ? registry.markDefined(app, null) : storeEmptyRecord(read));
        } else if (ownerMayMove != leavesItToOwner) {
            ownerMayMove = leavesItToOwner;
            return after(Futures::done);
        } else if (needsItsPlace && !ownerMayMove && !isSteered(read, next.constraint())) {
            hasSteered = true;
            return after(() -> steer(next.constraint()));
        } else if (isForItsBox() && binding.holder(read.roster()) == null) {
            return waitWhile(
                    looksUp ? "no box has its slot, and only a box can look up a tag" : "no box has its slot",
                    Order.USUAL_LIMIT);
        } else if (needsItsPlace && !ownerMayMove && !new Placed(binding, read.roster()).suitsItsClass()) {
            return waitWhile("its slot has not reached a box that it may use", limit);
        } else if (registry.hasUnusedRequestId()) {
            return after(() -> registry.useRequestId(app.id()));
        }
        if (ownerMayMove && home == null) {
            hasSteered = true;
            home = new Placed(binding, read.roster()).owner();
        }
        versionDrafted = next.version();
        waitingSince = null;
        var attempt = new Versions.Attempt(
                request,
                next,
                kind == Kind.ROLLBACK && target == null,
                looksUp,
                read.roster().format() >= Format.V4,
                kind == Kind.CREATE ? registry.creationId() : intent.id());
        DefinitionEdit edit =
                isForItsBox() ? new DefinitionEdit.BeginDeploy(app, attempt) : new DefinitionEdit.SetNext(app, attempt);
        boolean startsAfresh = kind == Kind.CREATE && versions.status() != Versions.Status.AWAITED;
        var edits = new ArrayList<DefinitionEdit>();
        edits.add(startsAfresh ? new DefinitionEdit.Replace(app, edit.applyTo(Versions.AWAITED)) : edit);
        if (next.schedule().isPresent()
                && (startsAfresh || !next.schedule().equals(versions.current().schedule()))) {
            edits.addAll(registry.startOfSchedule(app));
        }
        Suspension lifted = FreshTags.forChange(
                versions.suspension(), read.recovered(), read.roster().format());
        if (!startsAfresh && lifted != null && !lifted.equals(versions.suspension())) {
            edits.add(new DefinitionEdit.Suspend(app, lifted));
        }
        return Optional.of(edits);
    }

    /**
     * Only a box knows what a tag names, and whether it can keep a volume. An app may be created before any
     * box that it may use runs, or before format 4. It then gets its digest and its folders before its first start.
     */
    private boolean asksForLookup(Roster roster) {
        Definition given = Definition.NONE.with(0, keys);
        boolean mayGetFolders =
                !keys.getOrDefault(VolumeKeys.FOLDERS, VolumeKeys.OFF).equals(VolumeKeys.OFF);
        return (given.lacksDigest() && kind == Kind.SET)
                || ((given.lacksDigest() || mayGetFolders)
                        && roster.format() >= Format.V4
                        && roster.hasBoxFor(given.constraint()));
    }

    /** A deploy's job may hang, as may the fetch for a set, and this change may be what mends it. */
    private boolean mayBeHeldUpLong(Versions versions, Roster roster) {
        Versions.Attempt underWay = versions.deploying();
        return underWay != null
                && (underWay.onlySets() || underWay.definition().schedule().isPresent())
                && !requireNonNull(intent).isLastIn(versions)
                && roster.format() >= Format.V5;
    }

    /** A change that would then be refused ends nothing, and waits. A plain rollback asks only that the deploy be undone. */
    private boolean couldFollow(SavedState state, Roster roster) {
        try {
            if (kind != Kind.ROLLBACK || target != null) {
                var _ = next(state, roster);
            }
            return true;
        } catch (OperatorException _) {
            return false;
        }
    }

    private CompletableFuture<?> overtake(AppRegistry.Read read, long version) {
        return changes.orders()
                .giveWith(
                        rowIn(read),
                        read.catalog(),
                        new Order.Define(app.id(), context.uniqueId(), version),
                        began.plus(limit).leftAt(context.now()),
                        (binding, _, _) ->
                                binding.ordersDeployOf(app.id()) ? Optional.of(List.of()) : Optional.empty());
    }

    /** Nobody would end a deploy that has lost its order on the way to another slot. */
    private Optional<List<DefinitionEdit>> awaitDeploy(AppRegistry.Read read, Binding binding, long version) {
        unorderedSince = binding.ordersDeployOf(app.id()) ? null : requireNonNullElse(unorderedSince, context.now());
        if (unorderedSince == null || !context.elapsed(unorderedSince, ORDERED_AGAIN_WITHIN)) {
            return waitWhile("another deploy is under way", limit);
        }
        unorderedSince = null;
        var end = new DefinitionEdit.EndDeploy(app, Versions.Ending.INTERRUPTED, "the app was moved");
        return after(() -> changes.orders()
                .giveWith(
                        rowIn(read),
                        read.catalog(),
                        new Order.Define(app.id(), context.uniqueId()),
                        began.plus(limit).leftAt(context.now()),
                        (latest, state, catalog) -> state.versions().lastAsked() != version
                                        || latest.ordersDeployOf(app.id())
                                        || mayHaveMoved(app, catalog, latest)
                                ? Optional.empty()
                                : Optional.of(List.of(end))));
    }

    private SortedMap<String, String> arguments() {
        return target == null ? keys : new TreeMap<>(Map.of("to", target.toString()));
    }

    private Conditions conditions() {
        return context.sender().conditions();
    }

    /** It may have moved the app already. A deploy that is under way puts the app where it belongs in the end. */
    private Optional<List<DefinitionEdit>> refuse(Versions versions, OperatorException why) {
        return after(() -> (versions.deploying() == null
                        ? steerBack(versions.current().constraint())
                        : Futures.done())
                .thenRun(() -> {
                    throw why;
                }));
    }

    /** Comes before the row's mark. A recovery takes a marked app with no record for one that has lost its definition. */
    private CompletableFuture<?> storeEmptyRecord(AppRegistry.Read read) {
        var nothing = new DefinitionEdit.SetNext(app, new Versions.Attempt("", Definition.NONE));
        return changes.orders()
                .giveWith(
                        rowIn(read),
                        read.catalog(),
                        new Order.Define(app.id(), context.uniqueId()),
                        began.plus(limit).leftAt(context.now()),
                        (binding, state, catalog) -> state.isDefined() || mayHaveMoved(app, catalog, binding)
                                ? Optional.empty()
                                : Optional.of(List.of(nothing)));
    }

    static boolean mayHaveMoved(AppRef app, long catalog, Binding binding) {
        return binding.fenceOf(app.id()) > catalog
                || binding.orders().stream()
                        .anyMatch(order -> order instanceof Order.Adopt adopt
                                && adopt.app().equals(app.id()));
    }

    private Definition next(SavedState state, Roster roster) {
        Versions versions = state.versions();
        if (kind != Kind.CREATE && (versions.status() == Versions.Status.LOST || (deploys() && state.lost()))) {
            throw lost(app);
        } else if (versions.isBeingRestored()) {
            throw OperatorException.conflict(AppRegistry.beingRestored(app.name()));
        } else if (deploys() && versions.isSuspended()) {
            throw OperatorException.conflict(
                    "app %1$s is suspended, so no version of it can be tried; use 'lamplighter apps set %1$s', or resume it first"
                            .formatted(app));
        } else if (deploys() && !versions.mayRun()) {
            throw OperatorException.conflict(
                    "app %1$s has no definition to go back to; give it one with 'lamplighter apps set %1$s'"
                            .formatted(app));
        }
        long version = versions.latest() + 1;
        if (kind == Kind.ROLLBACK) {
            return versions.rolledBackTo(version, targetIn(versions));
        }
        Definition next = versions.changedBy(version, keys)
                .withFoldersProvisional(
                        kind == Kind.SET && roster.format() >= Format.V5 && versions.leavesFoldersProvisional(keys));
        refusing(() -> DefinitionKeys.checkWhole(next));
        // An image that is named by its digest needs no registry, so it is not looked up now.
        boolean isUnread = (fetchesFirst || !isForItsBox())
                && roster.format() >= Format.V4
                && next.digest() != null
                && (!next.digest().equals(versions.current().digest())
                        || !next.imageFolders().equals(versions.current().imageFolders())
                        || !versions.current().takesFoldersFromImage());
        return isUnread ? next.withFoldersUnread() : next;
    }

    private Definition targetIn(Versions versions) {
        if (target == null) {
            return Optional.ofNullable(versions.earlier())
                    .orElseThrow(
                            () -> OperatorException.conflict("no earlier version of app %s has served".formatted(app)));
        }
        List<Long> numbers = versions.kept().stream().map(Definition::version).toList();
        if (!numbers.contains(target)) {
            throw OperatorException.conflict(
                    "version %d of app %s has not served, or is no longer kept; it can go back to %s"
                            .formatted(
                                    target,
                                    app,
                                    numbers.isEmpty() ? "none" : Joiner.on(", ").join(numbers)));
        }
        return versions.kept().get(numbers.indexOf(target));
    }

    /** An order also vanishes with a binding that is lost and written back, so only the log says that its edit was made. */
    private void judge(Versions versions) {
        boolean isPastTheLog = versions.mayHaveForgotten(versionDrafted);
        if (versionDrafted == 0) {
            ended = ended == null ? draftedOn : ended; // The app may have left this slot since.
        } else if (looksUp && outcomeIn(versions).isPresent()) {
            onlyConfirms = true;
        } else if (outcomeIn(versions).isPresent() || (!isForItsBox() && isPastTheLog)) {
            ended = versions;
        } else if (isPastTheLog) {
            throw OperatorException.unavailable(
                    "app %1$s has changed too often since to tell how this ended; see 'lamplighter apps show %1$s'"
                            .formatted(app));
        }
    }

    private Optional<Versions.Outcome> outcomeIn(Versions versions) {
        return requireNonNull(intent).outcomeIn(versions);
    }

    private CompletableFuture<AppDefinitions.Defined> finish(Versions versions) {
        Optional<Versions.Outcome> outcome = outcomeIn(versions);
        Optional<Versions.Outcome> failed = outcome.filter(last -> last.ending() != Versions.Ending.APPLIED);
        CompletableFuture<?> tidied = kind != Kind.CREATE
                ? steerBack(versions.current().constraint())
                : versions.mayRun() || failed.isEmpty() ? finishCreation(versions) : registry.abandon(app);
        List<Long> cutOff =
                deploys() && failed.isPresent() ? requireNonNull(intent).triesCutOffIn(versions) : List.of();
        CompletableFuture<String> remains =
                tidied.thenCompose(_ -> CutOffTries.whatStays(context, versions.volume(), cutOff));
        return remains.thenApply(whatStays -> {
            if (failed.isPresent()) {
                String report = reportOf(failed.get(), versions) + whatStays;
                throw kind == Kind.DEPLOY || kind == Kind.ROLLBACK
                        ? new OperatorException(
                                report,
                                new OperatorException.FailedVersion(
                                        app, failed.get().version()))
                        : new OperatorException(OperatorException.Kind.FAILED, report);
            } else if (kind == Kind.CREATE && outcome.isEmpty()) {
                throw taken(app.name());
            }
            return new AppDefinitions.Defined(app, versions);
        });
    }

    /** A rival whose own image was missing may have abandoned the app. */
    private CompletableFuture<?> finishCreation(Versions versions) {
        RequestId madeBy = versions.log().stream()
                .filter(end -> end.ending() == Versions.Ending.APPLIED)
                .findFirst()
                .map(Versions.Outcome::id)
                .orElse(null);
        return registry.markDefined(app, madeBy).thenAccept(exists -> {
            if (!exists) {
                throw deleted();
            }
        });
    }

    private String reportOf(Versions.Outcome failed, Versions versions) {
        String cause =
                failed.ending() == Versions.Ending.DIED ? "two boxes died while it was being tried" : failed.cause();
        long next = versions.next().version();
        return switch (kind) {
            case CREATE -> "app %s was not created: %s".formatted(app, cause);
            case SET -> "app %s was not changed: %s".formatted(app, cause);
            case DEPLOY, ROLLBACK ->
                "version %d of app %s did not become ready, and %s: %s"
                        .formatted(
                                failed.version(),
                                app,
                                (versions.failure() != null
                                                ? "version %d runs instead"
                                                : versions.status() == Versions.Status.UNTRIED
                                                        ? "version %d, which has yet to serve, stays for its next run"
                                                        : "version %d stays")
                                        .formatted(next),
                                cause);
        };
    }

    /** The slot's class may not be what was stored in the end: a deploy has failed, or another command has had a say. */
    private CompletableFuture<?> steerBack(Constraint stored) {
        if (!hasSteered && keys.keySet().stream().noneMatch(DefinitionKeys::places)) {
            return Futures.done();
        }
        return registry.read().thenCompose(read -> isSteered(read, stored) ? Futures.done() : steerHome(read, stored));
    }

    /** The registry may no longer have the image that the app's former box has. */
    private CompletableFuture<Void> steerHome(AppRegistry.Read read, Constraint stored) {
        Member box = home;
        AppRow row = rowIn(read);
        if (box == null || !box.profile().meets(stored) || read.roster().heirNumber(row.slot()) == box.number()) {
            return steer(stored);
        }
        return AppMove.backTo(context, changes, row, stored, box.box())
                .thenAccept(_ -> {})
                .exceptionallyCompose(_ -> steer(stored));
    }

    private boolean isSteered(AppRegistry.Read read, Constraint constraint) {
        return read.roster().classOf(rowIn(read).slot()).constraint().equals(constraint);
    }

    private CompletableFuture<Void> steer(Constraint constraint) {
        return ClassMove.steer(context, changes, app, constraint)
                .thenCompose(slot -> ClassMove.awaitBox(context, slot));
    }

    private Optional<List<DefinitionEdit>> after(Supplier<CompletableFuture<?>> step) {
        beforehand = step;
        return Optional.empty();
    }

    private Optional<List<DefinitionEdit>> waitWhile(String obstacle, Duration patience) {
        Duration pause = Spans.min(LONGEST_PAUSE, Backoff.doubling(FIRST_PAUSE, ++pauses));
        waitingSince = waitingSince == null ? context.now() : waitingSince;
        // A little before the limit, while it is still known why.
        if (context.elapsed(waitingSince, patience)
                || context.elapsed(began, limit.minus(LONGEST_PAUSE.multipliedBy(2)))) {
            throw OperatorException.unavailable(
                    "app %s could not be changed in time, since %s; try again".formatted(app, obstacle));
        }
        progress.update(
                "waiting, since " + obstacle,
                context.now().since(waitingSince).toSeconds(),
                Spans.min(patience, limit).toSeconds());
        return after(() -> Futures.sleep(context, pause));
    }

    private RuntimeException explained(Throwable failure) {
        if (failure instanceof OperatorException cause
                && cause.kind() == OperatorException.Kind.UNAVAILABLE
                && versionDrafted > 0) {
            return new OperatorException(
                    cause.kind(),
                    "version %d may yet take effect, as 'lamplighter apps show %s' will say: %s"
                            .formatted(versionDrafted, app, cause.getMessage()));
        }
        return new CompletionException(failure);
    }

    private AppRow rowIn(AppRegistry.Read read) {
        AppRow row = read.app();
        if (row == null || !row.id().equals(app.id())) {
            throw deleted();
        }
        return row;
    }

    private OperatorException deleted() {
        return OperatorException.notFound("app %s was deleted while this ran".formatted(app));
    }

    private boolean isForItsBox() {
        return deploys() || looksUp;
    }

    private boolean deploys() {
        return kind == Kind.DEPLOY || kind == Kind.ROLLBACK;
    }
}
