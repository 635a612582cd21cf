package lamplighter.operator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Placeholder;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.binding.StateTree;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.InitialBindings;
import lamplighter.protocol.state.roster.InitialTags;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.SlotClass;
import lamplighter.protocol.state.roster.SlotClasses;

/** Creates, opens and reads the slots' objects for an operator. */
public final class Slots {
    /** The most slots that are opened, or given a class, before they are needed. */
    public static final int MOST_AHEAD = 256;

    private final Session session;
    private final Progress progress;

    public record Stored(Binding binding, ETag tag) {}

    public Slots(Session session, Progress progress) {
        this.session = session;
        this.progress = progress;
    }

    /**
     * Creates the objects of slots that the roster last read has not opened, and then opens them. In that order, an
     * open slot's object always exists, so a missing one is damage and is never quietly made again.
     *
     * <p>An object that exists is kept. Any state in it has ids that no new app has.
     */
    public CompletableFuture<Void> open(int count) {
        long floor = session.rosters().roster().floor();
        return createUpTo(count)
                .thenCompose(opening -> session.amendRoster(roster -> roster.slots() < count && roster.floor() == floor
                        ? Optional.of(opening.apply(roster))
                        : Optional.empty()))
                // The restore before a recovery may have taken the objects away, or put others in their place.
                .thenCompose(_ -> session.rosters().roster().floor() == floor ? Futures.done() : open(count));
    }

    /**
     * Gives slots their classes, and opens those that need it, in one write. Completes with false, and changes nothing, if one of them
     * has been opened or given another class since that roster.
     *
     * @param heirs the first heirs of some of the new ones, by number
     */
    public CompletableFuture<Boolean> give(
            Roster seen, NavigableMap<Integer, SlotClass> classes, NavigableMap<Integer, Integer> heirs) {
        if (classes.isEmpty()) {
            return completedFuture(true);
        }
        int count = classes.lastKey() + 1;
        int[] pairs = heirs.entrySet().stream()
                .flatMapToInt(heir -> IntStream.of(heir.getKey(), heir.getValue()))
                .toArray();
        List<SlotClasses.Group> groups =
                classes.keySet().stream()
                        .collect(groupingBy(classes::get, LinkedHashMap::new, toList()))
                        .entrySet()
                        .stream()
                        .map(group -> new SlotClasses.Group(group.getKey(), group.getValue()))
                        .toList();
        Predicate<Roster> isDone = roster -> roster.slots() >= count
                && classes.keySet().stream()
                        .allMatch(slot -> roster.classOf(slot).equals(classes.get(slot)));
        Predicate<Roster> isAsSeen = roster -> roster.floor() == seen.floor()
                && classes.keySet().stream()
                        .allMatch(slot -> (slot < roster.slots()) == (slot < seen.slots())
                                && roster.classOf(slot).equals(seen.classOf(slot)));
        var _ = session.choicesCopy().read();
        return createUpTo(count)
                .thenCompose(opening -> session.amendRoster(roster -> isAsSeen.test(roster) && !isDone.test(roster)
                        ? Optional.of((roster.slots() < count ? opening.apply(roster) : Change.NONE)
                                .withClasses(groups)
                                .withHeirs(pairs))
                        : Optional.empty()))
                .thenCompose(_ -> isDone.test(session.rosters().roster())
                        ? session.copyChoices().thenApply(_ -> true)
                        : completedFuture(false));
    }

    /** Completes with the change that then opens them. */
    private CompletableFuture<Function<Roster, Change>> createUpTo(int count) {
        List<Integer> unopened = IntStream.range(session.rosters().roster().slots(), count)
                .boxed()
                .toList();
        String write = session.context().uniqueId();
        StoreTime at = session.rosters().storeNow();
        var tags = new TreeMap<Integer, String>();
        var placeholders = new TreeMap<Integer, ETag>();
        return session.each(
                        unopened,
                        "Reserving slots",
                        progress,
                        slot -> Placeholder.put(session.context(), slot, 0)
                                .thenAccept(tag -> tag.ifPresent(over -> placeholders.put(slot, over))))
                // A slot that somebody else has opened meanwhile may have been used, and its object lost.
                .thenCompose(_ -> session.roster())
                .thenCompose(roster -> session.each(
                        placeholders.tailMap(roster.slots()).entrySet(),
                        "Creating slots",
                        progress,
                        slot -> create(Binding.blank(slot.getKey(), write, at), slot.getValue())
                                .thenAccept(tag -> tag.ifPresent(made -> tags.put(slot.getKey(), made.value())))))
                .thenCompose(_ -> {
                    boolean usual = tags.entrySet().stream()
                            .allMatch(slot -> slot.getValue()
                                    .equals(ETag.usualFor(Binding.blank(slot.getKey(), write, at)
                                                    .replacing(null)
                                                    .body())
                                            .value()));
                    // For a few slots, a list would cost their heirs as many reads as it saves.
                    boolean lists = !usual && tags.size() > MOST_AHEAD;
                    boolean isKnown = lists || (usual && tags.size() == unopened.size());
                    return (lists ? new InitialTags(write, tags).store(session.context()) : Futures.done())
                            .thenApply(_ -> roster -> Change.opening(
                                    count, isKnown ? new InitialBindings(roster.slots(), write, at, lists) : null));
                });
    }

    /** As {@link #open}, with a quarter more than were open, so that new apps do not each write the roster. */
    public CompletableFuture<Roster> openAhead(int count, int limit) {
        int open = session.rosters().roster().slots();
        return (count <= open
                        ? Futures.done()
                        : open(Math.max(count, Math.min(limit, open + Math.min(open / 4, MOST_AHEAD)))))
                .thenApply(_ -> session.rosters().roster());
    }

    /** Empty if the object is missing or corrupt. */
    public CompletableFuture<Optional<Stored>> find(int slot) {
        var stored = new CompletableFuture<Optional<Stored>>();
        Binding.read(
                session.context(),
                slot,
                found -> stored.complete(Optional.ofNullable(found)
                        .flatMap(object -> Binding.decode(slot, object.body())
                                .map(binding -> new Stored(binding, object.tag())))));
        return stored;
    }

    public CompletableFuture<Stored> read(int slot) {
        return find(slot).thenApply(stored -> stored.orElseThrow(() -> OperatorException.damage(damageTo(slot))));
    }

    /** The app's state in that version of the binding, or in a later one if its page has been replaced since. */
    public CompletableFuture<SavedState> stateOf(AppId app, Binding binding) {
        return new StateTree(binding, StateTree.Pages.in(session.context()))
                .find(app)
                .thenCompose(state -> !state.hasLoss()
                        ? completedFuture(state)
                        : read(binding.slot())
                                .thenCompose(later -> later.binding()
                                                .state()
                                                .pages()
                                                .equals(binding.state().pages())
                                        ? completedFuture(state)
                                        : stateOf(app, later.binding())));
    }

    public static String damageTo(int slot) {
        return Binding.key(slot) + " is missing or corrupt";
    }

    /** Completes with its tag, if the object is now that one. */
    private CompletableFuture<Optional<ETag>> create(Binding blank, ETag placeholder) {
        return Futures.write(session.context(), blank.replacing(placeholder)).thenCompose(outcome -> switch (outcome) {
            case ConditionalWrite.Landed landed -> completedFuture(Optional.of(landed.tag()));
            // A move to another bucket gives the placeholder a new tag.
            case ConditionalWrite.Lost lost
            when lost.current() != null
                    && Binding.decode(blank.slot(), lost.current().body()).isEmpty() ->
                session.roster()
                        .thenCompose(roster -> blank.slot() < roster.slots()
                                ? completedFuture(Optional.<ETag>empty())
                                : create(blank, requireNonNull(lost.current()).tag()));
            case ConditionalWrite.Lost _ -> completedFuture(Optional.empty());
        });
    }
}
