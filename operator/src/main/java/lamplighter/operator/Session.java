package lamplighter.operator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.budget.Budget;
import lamplighter.protocol.state.budget.Priority;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogDamage;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.catalog.Range;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterChoices;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHistory;
import lamplighter.protocol.state.roster.SpareCopy;
import org.jspecify.annotations.Nullable;

/** What an operator's actions share while they run: a context that can give up within the budget, the roster and the catalog. */
public final class Session {
    private static final int CALLS_AT_ONCE = 256;

    /** How often an operator looks at the bucket while it waits for others. */
    public static final Duration POLL = Duration.ofMillis(200);

    private final CommandDeadline deadline;
    private final Context context;
    private final Sender sender;
    private final LocalTick startedAt;
    private final RosterFollower rosters;
    private final CatalogReader catalogs;
    private final SpareCopy<CatalogHead> headCopy;
    private final SpareCopy<RosterChoices> choicesCopy;
    /** How to fail each piece of work that is under way. */
    private final Set<Consumer<Throwable>> running = new LinkedHashSet<>();

    private final BindingWrites bindingWrites = new BindingWrites(this);
    private @Nullable Roster firstRoster;
    private boolean isAmidDamage;

    public Session(Context outer) {
        this(outer, CatalogReader.Known.NONE);
    }

    public Session(Context outer, CatalogReader.Known pages) {
        sender = outer.sender();
        startedAt = outer.now();
        deadline = new CommandDeadline(outer, this::fail);
        Context paced = new Budget(deadline.context(), () -> rosters().roster().timings(), () -> true)
                .as(Priority.HOUSEKEEPING);
        context = paced.taking(new BoxesFirst(paced, outer.bucketHealth()));
        rosters = new RosterFollower(context, () -> {});
        catalogs = new CatalogReader(context, pages);
        headCopy = new SpareCopy<>(context, CatalogHead.COPY_KEY, CatalogHead.class, CatalogHead::version);
        choicesCopy = RosterChoices.spareCopy(context);
    }

    /**
     * One that reaches running boxes past the damage that they do not notice: to the cluster object, or to the roster's snapshot.
     * Without the snapshot its roster is empty.
     */
    public static Session amidDamage(Context outer) {
        var session = new Session(outer);
        session.isAmidDamage = true;
        session.rosters.skipClusterObject();
        return session;
    }

    /** Runs the work in a session of its own, and leaves nothing running afterwards. */
    public static <T> CompletableFuture<T> once(Context outer, Function<Session, CompletableFuture<T>> work) {
        return new Session(outer).runLast(work);
    }

    /** Runs the work, and then ends the session. */
    public <T> CompletableFuture<T> runLast(Function<Session, CompletableFuture<T>> work) {
        return run(work).whenComplete((_, _) -> fail(ended()));
    }

    private static OperatorException ended() {
        return OperatorException.unavailable("the command has ended");
    }

    /** A failure ends the session, since what it has read can no longer be trusted. */
    public <T> CompletableFuture<T> run(Function<Session, CompletableFuture<T>> work) {
        if (isOver()) {
            return CompletableFuture.failedFuture(ended());
        }
        var result = new CompletableFuture<T>();
        Consumer<Throwable> failIt = result::completeExceptionally;
        running.add(failIt);
        var _ = Futures.done().thenCompose(_ -> work.apply(this)).whenComplete((value, failure) -> {
            if (failure != null) {
                fail(Futures.cause(failure));
            } else {
                running.remove(failIt);
                result.complete(value);
            }
        });
        return result;
    }

    public boolean isOver() {
        return deadline.isOver();
    }

    public Context context() {
        return context;
    }

    public LocalTick startedAt() {
        return startedAt;
    }

    public Sender sender() {
        return sender;
    }

    /** Runs a task of a few requests for each item. */
    public <T> CompletableFuture<Void> each(
            Collection<T> items, String stage, Progress progress, Function<T, CompletableFuture<?>> task) {
        return each(items, CALLS_AT_ONCE, stage, progress, task);
    }

    /** As above, with no report of progress. */
    public <T> CompletableFuture<Void> each(Collection<T> items, Function<T, CompletableFuture<?>> task) {
        return each(items, "", Progress.NONE, task);
    }

    /** As above, for pages: fewer at once, since each is large. */
    public CompletableFuture<Void> eachPage(
            Collection<PageRef> pages, String stage, Progress progress, Function<PageRef, CompletableFuture<?>> task) {
        return each(pages, CatalogReader.PAGES_AT_ONCE, stage, progress, task);
    }

    public static <T> CompletableFuture<Void> each(
            Collection<T> items, int atOnce, String stage, Progress progress, Function<T, CompletableFuture<?>> task) {
        int[] done = {0};
        return Fanout.each(
                items, atOnce, item -> task.apply(item).thenRun(() -> progress.update(stage, ++done[0], items.size())));
    }

    public Slots slots() {
        return new Slots(this, Progress.NONE);
    }

    public CatalogReader catalogs() {
        return catalogs;
    }

    public BindingWrites bindingWrites() {
        return bindingWrites;
    }

    public RosterFollower rosters() {
        return rosters;
    }

    public SpareCopy<CatalogHead> headCopy() {
        return headCopy;
    }

    public SpareCopy<RosterChoices> choicesCopy() {
        return choicesCopy;
    }

    /**
     * As {@link #amendRoster}, for a change to the {@link RosterChoices}, which a later one may reverse. It is not written
     * again if it has held at any time since this session first read the roster, by our write or by a repeat of the command.
     */
    public CompletableFuture<Void> amendChoices(
            RosterConditions conditions, Function<Roster, Optional<Change>> wanted) {
        var _ = choicesCopy.read();
        return amendRoster(conditions.guarding(roster -> wanted.apply(roster).map(change -> {
                    Meanwhile.checkAwaited(sender);
                    checkNeverHeld(wanted);
                    return change;
                })))
                .thenCompose(_ -> copyChoices());
    }

    CompletableFuture<Void> copyChoices() {
        return choicesCopy.save(RosterChoices.of(rosters.roster()));
    }

    private void checkNeverHeld(Function<Roster, Optional<Change>> wanted) {
        boolean held = RosterHistory.everHeld(
                        requireNonNull(firstRoster),
                        requireNonNull(rosters.head()),
                        roster -> wanted.apply(roster).isEmpty())
                .orElseThrow(() -> OperatorException.unavailable(
                        "this was held up for too long to tell whether its change was made and has since been reversed;"
                                + " look, and try again if it is still wanted"));
        if (held) {
            throw OperatorException.conflict(
                    "the change was made, but somebody has reversed it since, and it is left at that");
        }
    }

    /** Reads the roster afresh. Fails if the bucket has no cluster, a newer format, or damage. */
    public CompletableFuture<Roster> roster() {
        return refreshRoster().thenApply(_ -> trustedRoster());
    }

    /** For reports, which are most needed when the fleet is halted. Fails only if no roster can be read at all. */
    public CompletableFuture<Roster> rosterEvenIfHalted() {
        return refreshRoster().thenApply(_ -> rosters.roster().halt() != null ? rosters.roster() : trustedRoster());
    }

    /** Reads the roster, and leaves the judgement to the caller. */
    public CompletableFuture<Void> refreshRoster() {
        var read = new CompletableFuture<Void>();
        rosters.refresh(() -> read.complete(null));
        return read;
    }

    /** The catalog with these ranges. The roster is read beside it, and its objection comes first. */
    public CompletableFuture<Catalog> catalog(Collection<Range> ranges) {
        var catalog = catalogs.read(ranges);
        return roster().thenCompose(_ -> catalog);
    }

    /** Writes what the function wants of the roster last read, or of a newer one, until it lands or is not wanted. */
    public CompletableFuture<Void> amendRoster(Function<Roster, Optional<Change>> wanted) {
        Optional<Change> change = wanted.apply(trustedRoster());
        if (change.isEmpty()) {
            return Futures.done();
        }
        var landed = new CompletableFuture<Boolean>();
        rosters.propose(change.get(), landed::complete);
        return landed.thenCompose(yes -> yes ? Futures.done() : amendRoster(wanted));
    }

    /** Asks until the answer is yes. After the limit, fails with the complaint. */
    public CompletableFuture<Void> await(
            Duration limit, Supplier<String> complaint, Supplier<CompletableFuture<Boolean>> question) {
        LocalTick began = context.now();
        return Futures.until(
                context,
                POLL,
                () -> question.get().thenApply(yes -> {
                    if (!yes && context.elapsed(began, limit)) {
                        throw OperatorException.unavailable(complaint.get());
                    }
                    return yes;
                }));
    }

    /** Fails with the complaint if the work takes longer. */
    public <T> CompletableFuture<T> within(Duration limit, String complaint, Supplier<CompletableFuture<T>> work) {
        Scheduler.Timer late = context.after(limit, () -> fail(OperatorException.unavailable(complaint)));
        return work.get().whenComplete((_, _) -> late.cancel());
    }

    private Roster trustedRoster() {
        String damage = rosters.damage();
        if (damage != null && !(isAmidDamage && rosters.head() == null)) {
            throw new OperatorException(OperatorException.Kind.UNUSABLE, damage);
        }
        firstRoster = requireNonNullElse(firstRoster, rosters.roster());
        return rosters.roster();
    }

    private void fail(Throwable cause) {
        deadline.end();
        Throwable failure =
                cause instanceof CatalogDamage ? OperatorException.damage(requireNonNull(cause.getMessage())) : cause;
        List<Consumer<Throwable>> failing = List.copyOf(running);
        running.clear();
        failing.forEach(failIt -> failIt.accept(failure));
    }
}
