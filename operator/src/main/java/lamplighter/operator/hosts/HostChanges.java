package lamplighter.operator.hosts;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import lamplighter.operator.DeletedVolumes;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Orders;
import lamplighter.operator.Progress;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Revision;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.roster.SlotClass;

/**
 * Every change to the catalog. Keep one per process, and call it on the protocol thread: calls that overlap share
 * commits and orders. Each is safe beside other processes, and safe to interrupt and repeat. Names must be normalised already.
 * Futures fail with an {@link OperatorException}.
 */
public final class HostChanges {
    /** With the app's name, the command by which a deletion's request id is stored. */
    public static final String DELETION = "apps delete";

    private final Context context;
    private final CatalogWriter writer;
    private final Orders orders;
    private final BooleanSupplier awaited;
    private final Supplier<LocalTick> givenAt;
    private final Conditions conditions;

    /** @param moved taken from another app */
    public record Added(int added, int moved, int unchanged) {
        static Added parse(String stored) {
            int[] counts = Splitter.on(',')
                    .splitToStream(stored)
                    .mapToInt(Integer::parseInt)
                    .toArray();
            return new Added(counts[0], counts[1], counts[2]);
        }

        String stored() {
            return added + "," + moved + "," + unchanged;
        }
    }

    public HostChanges(Context context) {
        this(context, UnaryOperator.identity());
    }

    /**
     * @param renewer gives the context that renews a {@link Reservation}, from the one that took it. Millions of rows keep the protocol
     *     thread busy for longer than one lasts, so they need another thread's.
     */
    public HostChanges(Context context, UnaryOperator<Context> renewer) {
        this(
                context,
                new CatalogWriter(context, CatalogReader.Known.NONE, renewer),
                new Orders(context),
                () -> true,
                context::now,
                context.sender().conditions());
    }

    /** @param pages such as those of an edge's follower */
    public HostChanges(Context context, Orders orders, CatalogReader.Known pages) {
        this(
                context,
                new CatalogWriter(context, pages, UnaryOperator.identity()),
                orders,
                () -> true,
                context::now,
                context.sender().conditions());
    }

    private HostChanges(
            Context context,
            CatalogWriter writer,
            Orders orders,
            BooleanSupplier awaited,
            Supplier<LocalTick> givenAt,
            Conditions conditions) {
        this.conditions = conditions;
        this.context = context;
        this.writer = writer;
        this.orders = orders;
        this.awaited = awaited;
        this.givenAt = givenAt;
    }

    /**
     * For a sender that may give up. Its change is then dropped unless it has been decided, since the sender may have repeated
     * it elsewhere, and gone on to other changes.
     */
    public HostChanges whileAwaited(BooleanSupplier stillAwaited) {
        return new HostChanges(context, writer, orders, stillAwaited, givenAt, conditions);
    }

    /** For a command that was given before it is called here. It leaves alone what has changed hands since. */
    public HostChanges givenAt(LocalTick moment) {
        return new HostChanges(context, writer, orders, awaited, () -> moment, conditions);
    }

    /** For one command that adds or removes hostnames, or creates or deletes an app. The other changes are steps, and check none. */
    public HostChanges under(Conditions given) {
        return new HostChanges(context, writer, orders, awaited, givenAt, given);
    }

    private FirstRead firstRead() {
        LocalTick given = givenAt.get();
        return new FirstRead(new Sender(awaited, () -> context.now().since(given)));
    }

    /** For an operator who names the apps now: see {@link Permits#naming}. */
    public CompletableFuture<Added> add(List<Assignment> assignments, boolean replace, Progress progress) {
        return add(assignments, Permits.naming(replace), progress);
    }

    /**
     * Adds all of the hostnames, or refuses and changes nothing. One that exists, and is given no app, stays with the
     * app that it has.
     */
    public CompletableFuture<Added> add(List<Assignment> assignments, Permits permits, Progress progress) {
        return addPart(assignments, assignments, permits, progress);
    }

    /** For an import that leaves out what was refused. A repeat is told by the whole, since other lines may be refused by then. */
    public CompletableFuture<Added> addPart(
            List<Assignment> whole, List<Assignment> part, Permits permits, Progress progress) {
        return add(
                new Addition(
                        context, part, permits, Addition.checking(conditions, whole, permits), firstRead(), progress),
                progress);
    }

    /** What {@link #add} would do, with no write. */
    public CompletableFuture<Added> preview(List<Assignment> assignments, Permits permits) {
        CatalogWriter rehearsal = writer.rehearsing();
        var addition = new Addition(
                context,
                assignments,
                permits,
                Addition.checking(conditions, assignments, permits),
                firstRead(),
                Progress.NONE);
        return rehearsal.edit(
                addition.names(),
                Progress.NONE,
                draft -> addition.decide(draft, writer.ids()).result());
    }

    /**
     * Takes the hostnames from their apps, which keep their state. Completes, with how many were granted, once no request for
     * them can reach those apps. A name that the catalog does not know is most likely misspelt, and refuses them all.
     */
    public CompletableFuture<Integer> remove(List<String> hostnames, Progress progress) {
        return remove(new Removal(hostnames, conditions, firstRead()), progress);
    }

    private CompletableFuture<Integer> remove(Removal removal, Progress progress) {
        return writer.edit(removal.names(), progress, draft -> removal.decide(draft))
                .thenCompose(decision -> finish(decision.work(), progress).thenApply(_ -> decision.taken()));
    }

    /** Stops the app, and removes its hostnames, its state and its volume. Completes with how many hostnames it had. */
    public CompletableFuture<Integer> deleteApp(String name) {
        var deletion = new AppDeletion(name, conditions, firstRead());
        return delete(name, deletion, 0)
                .thenCompose(hostnames -> deletion.target()
                        .map(this::deleteVolumes)
                        .orElse(Futures.done())
                        .thenApply(_ -> hostnames));
    }

    private CompletableFuture<Void> deleteVolumes(AppId app) {
        return new DeletedVolumes(context)
                .sweep(app)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(unfinished(failure)));
    }

    private CompletableFuture<Integer> delete(String name, AppDeletion deletion, int removed) {
        return writer.edit(deletion.names(), Progress.NONE, deletion::decide).thenCompose(decision -> {
            if (decision.parts().isEmpty()) {
                return finish(decision.last().work(), Progress.NONE)
                        .thenApply(_ -> removed + decision.last().taken());
            }
            CompletableFuture<Integer> total = completedFuture(removed);
            for (Removal part : decision.parts()) {
                total = total.thenCompose(soFar -> remove(part, Progress.NONE).thenApply(more -> soFar + more));
            }
            return total.thenCompose(soFar -> delete(name, deletion, soFar));
        });
    }

    /**
     * Moves the app alone to another slot, which must be open. Completes with false, having done nothing, if the app has moved since
     * that row was read, or the slot is no longer for an app of that class.
     */
    public CompletableFuture<Boolean> moveApp(AppRow read, int to, SlotClass wanted) {
        return moveIf(draft -> draft.dealer().suits(to, wanted), read, to);
    }

    private CompletableFuture<Boolean> moveIf(Predicate<CatalogDraft> isWanted, AppRow read, int to) {
        return writer.edit(
                        Stream.of(read.name()),
                        Progress.NONE,
                        draft -> isAsRead(draft, read) && isWanted.test(draft)
                                ? Optional.of(beginMove(draft, read, to))
                                : Optional.<Settlement.Work>empty())
                .thenCompose(work -> work.isEmpty()
                        ? completedFuture(false)
                        : finish(work.get(), Progress.NONE).thenApply(_ -> true));
    }

    /** Completes with an open slot of that class for the app. That is its own if it has the class, or can be given it. */
    public CompletableFuture<Integer> slotFor(AppRow read, SlotClass wanted) {
        return writer.edit(Stream.of(read.name()), Progress.NONE, draft -> {
            Dealer dealer = draft.dealer();
            SlotClass now = dealer.classOf(read.slot());
            // Another writer may be dealing an app into a shared slot, and that one must not move (rule 17).
            boolean movesNoOther = now.apart() || now.constraint().equals(wanted.constraint());
            if (!wanted.apart() && now.equals(wanted)) {
                return read.slot();
            } else if (movesNoOther && isAsRead(draft, read) && dealer.appsIn(read.slot()) <= 1) {
                dealer.give(read.slot(), wanted);
                return read.slot();
            }
            return dealer.deal(wanted);
        });
    }

    /** Completes with an open slot of that class that has room for an app. */
    public CompletableFuture<Integer> anySlot(SlotClass wanted) {
        return writer.edit(
                Stream.empty(), Progress.NONE, draft -> draft.dealer().deal(wanted));
    }

    /** Completes with an open slot of that class, which has no app. A new one goes to that member first. */
    public CompletableFuture<Integer> emptySlot(SlotClass wanted, int member) {
        return writer.edit(
                Stream.empty(), Progress.NONE, draft -> draft.dealer().dealEmpty(wanted, member));
    }

    /** Whether one more app may be set apart. */
    public CompletableFuture<Boolean> hasRoomApart() {
        return writer.edit(
                Stream.empty(), Progress.NONE, draft -> draft.dealer().hasRoomApart());
    }

    private static boolean isAsRead(CatalogDraft draft, AppRow read) {
        AppRow app = draft.app(read.ref());
        return app != null
                && !app.isUnsettled()
                && app.slot() == read.slot()
                && Objects.equals(app.move(), read.move());
    }

    private Settlement.Work beginMove(CatalogDraft draft, AppRow read, int to) {
        HoldLimit.check(draft.roster(), draft.hostsOf(read.name()));
        AppSteps.beginMove(
                draft, requireNonNull(draft.app(read.ref())), draft.dealer().take(to));
        return Settlement.workOf(draft, List.of(), List.of(read.ref()));
    }

    /** Finishes the changes that left these rows unsettled, unless they have ended. */
    public CompletableFuture<Void> settle(List<? extends Row> rows) {
        List<String> hostnames = rows.stream()
                .filter(HostRow.class::isInstance)
                .map(Row::name)
                .distinct()
                .toList();
        List<AppRef> apps = rows.stream()
                .filter(AppRow.class::isInstance)
                .map(row -> ((AppRow) row).ref())
                .toList();
        return writer.edit(
                        rows.stream().map(Row::name), Progress.NONE, draft -> Settlement.workOf(draft, hostnames, apps))
                .thenCompose(new Settlement(writer, orders, Progress.NONE)::finish);
    }

    /**
     * Completes with how many apps it moved, or with nothing if it is no longer wanted.
     *
     * @param chosen shared by the transfers of one round, so that no two choose the same app
     * @param prepare gives those of the chosen apps that may go
     */
    public CompletableFuture<Optional<Integer>> transfer(
            Transfer transfer,
            Map<AppRef, Transfer> chosen,
            Set<AppRef> staying,
            Function<List<AppRow>, CompletableFuture<List<AppRow>>> prepare) {
        return writer.edit(Stream.empty(), Progress.NONE, draft -> {
                    Optional<List<AppRow>> apps = transfer.choose(
                            draft,
                            app -> staying.contains(app.ref())
                                    || !chosen.getOrDefault(app.ref(), transfer).equals(transfer));
                    apps.orElse(List.of()).forEach(app -> chosen.put(app.ref(), transfer));
                    return apps;
                })
                .thenCompose(apps -> apps.isEmpty()
                        ? completedFuture(Optional.empty())
                        : prepare.apply(apps.get())
                                .thenCompose(ready -> moveEachWhenQuiet(ready, transfer))
                                .thenApply(Optional::of));
    }

    private CompletableFuture<Integer> moveEachWhenQuiet(List<AppRow> apps, Transfer transfer) {
        var outcomes = new ArrayList<Boolean>();
        return Fanout.each(
                        apps,
                        transfer.apps(),
                        app -> orders.awaitLull(app, true)
                                .thenCompose(_ -> moveIf(draft -> transfer.wanted(draft) > 0, app, transfer.to()))
                                .thenAccept(outcomes::add))
                .thenApply(_ -> Collections.frequency(outcomes, true));
    }

    /** The apps are spread over that many slots. */
    public CompletableFuture<?> endSplit(int limit) {
        return writer.edit(Stream.empty(), Progress.NONE, draft -> {
            draft.setSplitting(draft.totals().splitting() && draft.totals().slotLimit() != limit);
            return true;
        });
    }

    /** New apps spread over the new slots at once, and edges move the others. */
    public CompletableFuture<Integer> raiseSlotLimit(int limit) {
        return writer.edit(Stream.empty(), Progress.NONE, draft -> {
            if (limit < draft.totals().slotLimit()) {
                throw OperatorException.conflict("slots is %d, and can only be raised"
                        .formatted(draft.totals().slotLimit()));
            }
            draft.setSlotLimit(limit);
            draft.setSplitting(true);
            return limit;
        });
    }

    /**
     * Keeps new apps within this many slots, or within those already in use if that is more. Completes with the limit.
     *
     * @param seen the limit that the cap was worked out for. One that has been raised since stays.
     */
    public CompletableFuture<Integer> capSlotLimit(int most, int seen) {
        return writer.edit(Stream.empty(), Progress.NONE, draft -> {
            Revision.Totals totals = draft.totals();
            if (totals.slotLimit() <= seen) {
                draft.setSlotLimit((int) Math.min(totals.slotLimit(), Math.max(most, totals.apps())));
            }
            return draft.totals().slotLimit();
        });
    }

    /** For one command. */
    public AppRegistry registryOf(String app) {
        return new AppRegistry(this, writer, firstRead(), awaited, app);
    }

    /** What the command answered, if it has been made under the caller's request id. */
    public CompletableFuture<Optional<String>> earlierResult(Object... command) {
        var checks = new CatalogConditions(conditions, command);
        return conditions.requestId() == null
                ? completedFuture(Optional.empty())
                : writer.edit(checks.namesWith(Stream.empty()), Progress.NONE, checks::earlierResult);
    }

    /**
     * For a command of several writes: completes with the plan that the first call with its request id has stored, which may be this one.
     * Empty if a repeat has ended meanwhile.
     *
     * @param plan text with no space
     */
    public CompletableFuture<Optional<String>> fixPlan(String plan, Object... command) {
        var checks = new CatalogConditions(conditions, command);
        return conditions.requestId() == null
                ? completedFuture(Optional.of(plan))
                : writer.edit(checks.namesWith(Stream.empty()), Progress.NONE, draft -> {
                    if (checks.earlierResult(draft).isEmpty()
                            && checks.plan(draft).isEmpty()) {
                        checks.begin(draft, plan);
                    }
                    return checks.plan(draft);
                });
    }

    /** Stores the request id of a command that no write of the catalog decides. */
    public CompletableFuture<?> recordResult(String result, Object... command) {
        var checks = new CatalogConditions(conditions, command);
        return conditions.requestId() == null
                ? Futures.done()
                : writer.edit(checks.namesWith(Stream.empty()), Progress.NONE, draft -> {
                    if (checks.earlierResult(draft).isEmpty()) {
                        checks.record(draft, result);
                    }
                    return true;
                });
    }

    public Conditions conditions() {
        return conditions;
    }

    public Orders orders() {
        return orders;
    }

    /** Completes once replaced pages are deleted. A process that is about to exit should wait for this. */
    public CompletableFuture<Void> tidied() {
        return writer.tidied();
    }

    private CompletableFuture<Added> add(Addition addition, Progress progress) {
        return writer.edit(addition.names(), progress, draft -> addition.decide(draft, writer.ids()))
                .thenCompose(decision -> decision.isMade()
                        ? finish(decision.work(), progress).thenApply(_ -> decision.result())
                        : new Settlement(writer, orders, progress)
                                .finish(decision.work())
                                .thenCompose(_ -> add(addition, progress)));
    }

    private CompletableFuture<Void> finish(Settlement.Work work, Progress progress) {
        return new Settlement(writer, orders, progress)
                .finish(work)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(unfinished(failure)));
    }

    private static Throwable unfinished(Throwable failure) {
        return Futures.cause(failure) instanceof OperatorException cause
                ? new OperatorException(
                        cause.kind() == OperatorException.Kind.UNUSABLE
                                ? cause.kind()
                                : OperatorException.Kind.UNAVAILABLE,
                        "the change is saved, but is not complete until an edge finishes it, or you repeat it: "
                                + cause.getMessage())
                : failure;
    }
}
