package lamplighter.operator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Versions;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.DefinitionEdit;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.CatalogReader;
import lamplighter.protocol.state.catalog.Range;
import org.jspecify.annotations.Nullable;

/**
 * Leaves orders in bindings, and waits for their owners to carry them out. An operator never takes a slot (rule 9). Keep one
 * per process: the orders that wait for one slot share its reads and writes.
 */
public final class Orders {
    /** It leaves a move time to end within the usual limit. */
    private static final Duration LONGEST_LULL_WAIT = Duration.ofSeconds(75);

    private final Context context;

    private final @Nullable IntConsumer tellOwner;
    private final Map<Integer, SlotOrders> bySlot = new HashMap<>();

    private final Supplier<Session> sessions;

    final BoxesTurn boxesTurn;
    final RivalsTurn rivalsTurn;

    private Session session;

    /** The names that the next read of the catalog is for. */
    private final List<Range> toRead = new ArrayList<>();

    private CompletableFuture<Catalog> nextRead = new CompletableFuture<>();

    /** Is asked before each attempt to place an order, with the version of the binding that is to be written over. */
    @FunctionalInterface
    public interface Drafter {
        /**
         * Empty to give the order up. To refuse, it throws an {@link OperatorException}.
         *
         * @param catalog the version up to which the app is known not to have moved. Only a fence above it can be a move's.
         */
        Optional<List<DefinitionEdit>> draft(Binding binding, SavedState app, long catalog);
    }

    /** For a command, which has no link to any box. */
    public Orders(Context context) {
        this(context, null, CatalogReader.Known.NONE);
    }

    /**
     * @param tellOwner has a slot's owner look at its binding; only a hint
     * @param pages such as those of an edge's follower
     */
    public Orders(Context context, @Nullable IntConsumer tellOwner, CatalogReader.Known pages) {
        this(context, tellOwner, () -> new Session(context, pages));
    }

    /** See {@link Session#amidDamage}. */
    public static Orders amidDamage(Context context) {
        return new Orders(context, null, () -> Session.amidDamage(context));
    }

    private Orders(Context context, @Nullable IntConsumer tellOwner, Supplier<Session> sessions) {
        this.sessions = sessions;
        boxesTurn = new BoxesTurn(context);
        rivalsTurn = new RivalsTurn(context);
        this.context = context;
        this.tellOwner = tellOwner;
        session = sessions.get();
    }

    /** For an order that does no harm however late it comes. */
    public CompletableFuture<Binding> give(int slot, Order order, Duration limit) {
        return give(slot, order, limit, () -> completedFuture(true)).thenApply(Optional::orElseThrow);
    }

    /**
     * Completes with a version of the binding in which the order has been carried out, and which no earlier owner can be
     * serving beside. It is empty if the order turned out to have been overtaken, and was not placed.
     *
     * @param isStillDue reads the catalog afresh, as {@link #rowOf} does, and says whether it still calls for the order
     */
    public CompletableFuture<Optional<Binding>> give(
            int slot, Order order, Duration limit, Supplier<CompletableFuture<Boolean>> isStillDue) {
        return give(slot, order, limit, _ -> false, isStillDue);
    }

    /** @param wasDoneBefore whether a binding shows that the order must not be placed again, whatever the catalog says */
    public CompletableFuture<Optional<Binding>> give(
            int slot,
            Order order,
            Duration limit,
            Predicate<Binding> wasDoneBefore,
            Supplier<CompletableFuture<Boolean>> isStillDue) {
        return bySlot.computeIfAbsent(slot, _ -> new SlotOrders(context, this, slot))
                .add(order, limit, wasDoneBefore, isStillDue, null);
    }

    /**
     * As {@link #give}, for an order that is placed with edits to that app's definition. It is empty if the drafter had none to give,
     * or the catalog no longer has the app in that slot.
     *
     * @param catalog the version from which the row was read
     */
    public CompletableFuture<Optional<Binding>> giveWith(
            AppRow app, long catalog, Order order, Duration limit, Drafter drafter) {
        int slot = app.slot();
        long[] stayedUpTo = {catalog};
        Supplier<CompletableFuture<Boolean>> isStillThere =
                () -> catalogWith(app.ref()).thenApply(later -> {
                    Optional<AppRow> row = rowIn(later, app.ref()).filter(found -> found.slot() == slot);
                    stayedUpTo[0] = row.isPresent() && row.get().hasStayedSince(app)
                            ? later.head().version()
                            : catalog;
                    return row.isPresent();
                });
        return bySlot.computeIfAbsent(slot, _ -> new SlotOrders(context, this, slot))
                .add(
                        order,
                        limit,
                        _ -> false,
                        isStillThere,
                        new SlotOrders.Drafting(
                                app.id(), (binding, state) -> drafter.draft(binding, state, stayedUpTo[0])));
    }

    /** The app's row, by a read of the catalog that begins after this call. Calls that come together share it. */
    public CompletableFuture<Optional<AppRow>> rowOf(AppRef app) {
        return catalogWith(app).thenApply(catalog -> rowIn(catalog, app));
    }

    private CompletableFuture<Catalog> catalogWith(AppRef app) {
        if (toRead.isEmpty()) {
            context.scheduler().execute(this::readCatalog);
        }
        toRead.add(Range.ofName(app.name()));
        return nextRead;
    }

    private static Optional<AppRow> rowIn(Catalog catalog, AppRef app) {
        return Optional.ofNullable(catalog.app(app.name()))
                .filter(row -> row.id().equals(app.id()));
    }

    /** By {@link #rowOf}. */
    public CompletableFuture<Boolean> isIn(AppRef app, int slot) {
        return rowOf(app)
                .thenApply(row -> row.filter(found -> found.slot() == slot).isPresent());
    }

    private void readCatalog() {
        List<Range> ranges = List.copyOf(toRead);
        CompletableFuture<Catalog> read = nextRead;
        toRead.clear();
        nextRead = new CompletableFuture<>();
        var _ = session().run(own -> own.catalogs().read(ranges)).whenComplete((catalog, failure) -> {
            var _ = failure == null ? read.complete(catalog) : read.completeExceptionally(failure);
        });
    }

    /** Completes once the slot's owner, if it has one, has answered an order that does nothing. */
    public CompletableFuture<Binding> probe(int slot) {
        return give(slot, new Order.Restart(AppId.random(context), ""), Order.USUAL_LIMIT);
    }

    /**
     * Completes once the app has a {@linkplain Order.Lull quiet moment} in which to leave its slot, or with false if its owner declines.
     * An urgent move goes ahead with no answer too, since a drain timeout may be longer than this waits.
     */
    public CompletableFuture<Boolean> awaitLull(AppRow app, boolean urgent) {
        CompletableFuture<Binding> answer = give(
                app.slot(),
                new Order.Restart(AppId.random(context), "", new Order.Lull(app.id(), urgent)),
                LONGEST_LULL_WAIT);
        return urgent
                ? answer.handle((_, _) -> true)
                : answer.thenApply(binding -> !binding.declined().contains(app.id()));
    }

    /** The app's state, as {@link Slots#stateOf} has it. A page counts as lost only if the slot's owner has no copy either. */
    public CompletableFuture<SavedState> stateOf(AppId app, Binding binding) {
        Supplier<CompletableFuture<SavedState>> stored =
                () -> Session.once(context, own -> own.slots().stateOf(app, binding));
        return stored.get()
                .thenCompose(state ->
                        state.equals(SavedState.LOST) || state.versions().equals(Versions.LOST)
                                ? give(binding.slot(), new Order.WriteBack(app), Order.USUAL_LIMIT)
                                        .thenCompose(_ -> stored.get())
                                : completedFuture(state));
    }

    /** Comes before an order that takes the mark of a lost state to that slot. */
    public CompletableFuture<Void> noteLoss(int slot) {
        return Session.once(context, own -> LostSlots.note(own.context(), Set.of(slot)));
    }

    /** See {@link DeletedVolumes#note}. */
    public CompletableFuture<?> noteVolumes(AppRow app, int slot) {
        return Session.once(context, own -> DeletedVolumes.note(own, app, slot));
    }

    Session session() {
        if (session.isOver()) {
            session = sessions.get();
        }
        return session;
    }

    /** Returns whether the owner can be expected to hear of the order with no write of the roster. */
    boolean announce(int slot, Order order) {
        if (tellOwner != null) {
            tellOwner.accept(slot);
        }
        return tellOwner != null || (order instanceof Order.Fencing && bySlot.size() <= Order.MOST_SLOTS_HINTED);
    }

    void idle(int slot) {
        bySlot.remove(slot);
    }
}
