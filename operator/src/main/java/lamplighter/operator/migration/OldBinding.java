package lamplighter.operator.migration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.calls.VerifiedRead;
import lamplighter.protocol.state.app.FormerLife;
import org.jspecify.annotations.Nullable;

/**
 * What a conversion needs of an old binding.
 *
 * @param cause why it last changed hands
 * @param states by the apps' names
 * @param purged for each app deleted lately, the catalog version of its deletion
 */
record OldBinding(
        int slot,
        long generation,
        @Nullable Owner owner,
        @Nullable Order order,
        String cause,
        SortedMap<String, byte[]> states,
        SortedMap<String, Long> purged,
        @Nullable History purgeHistory) {
    static final String PREFIX = "apps/";

    private static final String FENCE = "cluster-upgrade";

    /** The cause in the empty binding that an old {@code recover} put in place of a lost one. The next claim kept it. */
    private static final String REPLACED = "replaced by recover";

    private static final String EMPTIED = "its state was converted";

    /** How many deletions a binding with no history remembered. */
    private static final int KEPT_WITHOUT_HISTORY = 32;

    /** Forgetting names lifted every slot at least this far above the roster's floor. */
    private static final long COLLECTION_STEP = 1000;

    record Owner(String incarnation) {}

    /** What the next claim would have done: exceed the floor, and delete those apps' state. */
    record Order(long floor, SortedMap<String, Long> purge) {}

    /**
     * @param forgotten the highest version that has left the list of deletions
     * @param older names deleted by a release that gave the next app the same user
     * @param elders the apps that were here before names were first forgotten, or null if none has been
     */
    record History(
            long forgotten, Set<String> older, @Nullable Set<String> elders) {}

    /** Empty if it is missing or corrupt, or only stands for one that had state. */
    static CompletableFuture<Optional<OldBinding>> read(Context context, int slot) {
        return fetch(context, slot)
                .thenApply(found ->
                        found.flatMap(object -> decode(slot, object.body())).filter(OldBinding::hasItsState));
    }

    /**
     * Gives the binding to an owner that no roster will ever show to have left, and completes with it as it then is. The
     * old owner's commits are refused from that write on (rule 11), and no old box claims it. Its state stays.
     */
    static CompletableFuture<Optional<OldBinding>> fence(Context context, int slot) {
        return fetch(context, slot).thenCompose(found -> {
            Optional<OldBinding> binding = found.flatMap(object -> decode(slot, object.body()));
            Optional<Write> fence = found.isEmpty()
                    ? Optional.of(OldObjects.standIn(context, PREFIX + slot, null))
                    : binding.flatMap(old -> old.fenceOver(context, found.get()));
            Optional<OldBinding> whole = binding.filter(OldBinding::hasItsState);
            return fence.isEmpty()
                    ? completedFuture(whole)
                    : Futures.write(context, fence.get())
                            .thenCompose(outcome -> outcome instanceof ConditionalWrite.Landed
                                    ? completedFuture(whole)
                                    : fence(context, slot));
        });
    }

    /** Once the conversion is committed. The fence stays, since a paused old owner would write a missing binding back, and commit to it. */
    static CompletableFuture<Void> empty(Context context, int slot) {
        String key = PREFIX + slot;
        return fetch(context, slot).thenCompose(found -> {
            if (found.isEmpty() || OldObjects.isStandIn(found.get())) {
                return Futures.done();
            }
            Optional<OldBinding> binding = decode(slot, found.get().body());
            Optional<Write> emptying = binding.isEmpty()
                    ? Optional.of(OldObjects.standIn(context, key, found.get()))
                    : binding.get().emptyOver(context, found.get());
            return emptying.isEmpty()
                    ? Futures.done()
                    : Futures.write(context, emptying.get())
                            .thenCompose(outcome ->
                                    outcome instanceof ConditionalWrite.Landed ? Futures.done() : empty(context, slot));
        });
    }

    long highest() {
        return Math.max(generation, order == null ? 0 : order.floor());
    }

    /** Without those that wait to be deleted. */
    SortedMap<String, byte[]> keptStates() {
        var kept = new TreeMap<>(states);
        kept.keySet().removeAll(waiting().keySet());
        return kept;
    }

    /** The catalog version of the name's last deletion here, or 0. */
    private long deleted(String app) {
        return waiting().getOrDefault(app, purged.getOrDefault(app, 0L));
    }

    /** Whether the app that has the name here may be a later one than a catalog of that version shows. */
    boolean mayHaveDeletedAfter(long version, String app) {
        return Math.max(deleted(app), history().forgotten()) > version;
    }

    FormerLife lifeOf(String app, OldRoster roster) {
        History history = history();
        long deleted = deleted(app);
        boolean isSuccessor = waiting().containsKey(app)
                || (deleted > 0 && !history.older().contains(app))
                || (history.elders() != null && !history.elders().contains(app));
        if (deleted > 0) {
            return new FormerLife(slot, FormerLife.Kind.AFTER_DELETION, deleted, isSuccessor);
        } else if (history.forgotten() > 0) {
            return new FormerLife(slot, FormerLife.Kind.AFTER_FORGETTING, history.forgotten(), isSuccessor);
        }
        long imported = generation <= roster.importedUpTo() + COLLECTION_STEP ? roster.importedUpTo() : 0;
        return new FormerLife(slot, FormerLife.Kind.UNDELETED, imported, isSuccessor);
    }

    private History history() {
        return purgeHistory != null
                ? purgeHistory
                : new History(
                        purged.values().stream()
                                .sorted(Comparator.reverseOrder())
                                .skip(KEPT_WITHOUT_HISTORY - 1)
                                .findFirst()
                                .orElse(0L),
                        purged.keySet(),
                        null);
    }

    private Map<String, Long> waiting() {
        return order == null ? Map.of() : order.purge();
    }

    private boolean hasItsState() {
        boolean wasClaimed = !states.isEmpty() || (owner != null && !isFenced());
        return !cause.equals(EMPTIED) && (wasClaimed || !cause.equals(REPLACED));
    }

    /** One that was never fenced was never converted either. */
    private Optional<Write> emptyOver(Context context, GetResult.Found found) {
        ObjectNode tree = Json.decode(found.body(), ObjectNode.class).orElseThrow();
        if (!isFenced() || !hasItsState()) {
            return Optional.empty();
        }
        tree.put("cause", EMPTIED).putObject("states");
        return Optional.of(next(context, tree, found));
    }

    private boolean isFenced() {
        return owner != null && owner.incarnation().equals(FENCE);
    }

    private Write next(Context context, ObjectNode tree, GetResult.Found over) {
        tree.put("sequence", tree.path("sequence").asLong() + 1).put("write", context.uniqueId());
        return new Write(PREFIX + slot, over.tag(), Json.encode(tree), OptionalLong.of(generation));
    }

    private Optional<Write> fenceOver(Context context, GetResult.Found found) {
        ObjectNode tree = Json.decode(found.body(), ObjectNode.class).orElseThrow();
        if (isFenced()) {
            return Optional.empty();
        }
        if (hasItsState()) {
            tree.put("cause", FENCE); // The owner that showed a claim is about to go.
        }
        tree.putObject("owner")
                .put("box", FENCE)
                .put("incarnation", FENCE)
                .put("number", Integer.MAX_VALUE)
                .put("admitted", Long.MAX_VALUE);
        return Optional.of(next(context, tree, found));
    }

    private static CompletableFuture<Optional<GetResult.Found>> fetch(Context context, int slot) {
        var result = new CompletableFuture<Optional<GetResult.Found>>();
        VerifiedRead.start(
                context,
                PREFIX + slot,
                body -> decode(slot, body).isPresent(),
                found -> result.complete(Optional.ofNullable(found)));
        return result;
    }

    private static Optional<OldBinding> decode(int slot, byte[] body) {
        return Json.decode(body, OldBinding.class).filter(binding -> binding.slot == slot);
    }
}
