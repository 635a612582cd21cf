package lamplighter.operator.move;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import lamplighter.operator.Progress;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.cluster.MoveAnswer;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.move.TargetCheck;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.Roster;

/** Gathers what each node's {@link TargetCheck} says. One that is silent stops nothing: if it ever runs again, it finds the move itself. */
final class Answers {
    private static final Duration POLL = Duration.ofMillis(500);
    private static final int AT_ONCE = 32;

    private final Context source;
    private final String move;
    private final Progress progress;
    private final SortedSet<String> asked = new TreeSet<>();

    /** Boxes that left the roster without shutting down. One may only be cut off, and is not waited for. */
    private final SortedSet<String> dropped = new TreeSet<>();

    private final SortedMap<String, MoveAnswer> heard = new TreeMap<>();

    Answers(Context source, String move, Progress progress) {
        this.source = source;
        this.move = move;
        this.progress = progress;
    }

    /** Completes once a node objects, all have answered, or all that run have had the time to. */
    CompletableFuture<Optional<String>> objection(Roster roster) {
        roster.members().forEach(member -> asked.add("box " + member.box()));
        roster.departures().stream()
                .filter(gone -> !gone.cause().equals(Departure.SHUT_DOWN))
                .forEach(gone -> dropped.add("box " + gone.box()));
        LocalTick began = source.now();
        Duration limit =
                Timings.LONGEST_LEASE.plus(TargetCheck.spread(roster.timings())).plus(TargetCheck.PATIENCE);
        return Futures.until(
                        source,
                        POLL,
                        () -> readEdges().thenCompose(_ -> readBoxes()).thenApply(_ -> {
                            progress.update(
                                    "Asking the nodes",
                                    asked.size() - (long) awaited().size(),
                                    asked.size());
                            return firstObjection().isPresent() || awaited().isEmpty() || source.elapsed(began, limit);
                        }))
                .thenApply(_ -> firstObjection());
    }

    List<String> silent() {
        return Stream.concat(asked.stream(), dropped.stream())
                .distinct()
                .filter(node -> !heard.containsKey(node))
                .toList();
    }

    boolean isFrom(String box) {
        return heard.containsKey("box " + box);
    }

    private List<String> awaited() {
        return asked.stream().filter(node -> !heard.containsKey(node)).toList();
    }

    /** The edges' answers give way to those of the next move. */
    CompletableFuture<Void> delete() {
        return Futures.list(source, TargetCheck.ANSWERS)
                .thenCompose(listing ->
                        Fanout.each(listing.entries(), AT_ONCE, entry -> Futures.delete(source, entry.key())));
    }

    private Optional<String> firstObjection() {
        return heard.entrySet().stream()
                .filter(answer -> answer.getValue().objection() != null)
                .map(answer -> answer.getKey() + " says: " + answer.getValue().objection())
                .findFirst();
    }

    private CompletableFuture<Void> readEdges() {
        return Futures.object(source, EdgeDirectory.KEY).thenAccept(found -> {
            var directory = EdgeDirectory.Listing.in(found.orElse(null));
            directory.edges().forEach(edge -> asked.add("edge " + edge.name()));
            directory.answers().forEach((edge, answer) -> hear("edge " + edge, answer));
        });
    }

    private CompletableFuture<Void> readBoxes() {
        return Futures.list(source, TargetCheck.ANSWERS)
                .thenCompose(listing -> Fanout.each(listing.entries(), AT_ONCE, entry -> {
                    String node = "box " + entry.key().substring(TargetCheck.ANSWERS.length());
                    return heard.containsKey(node)
                            ? Futures.done()
                            : Futures.decoded(source, entry.key(), MoveAnswer.class)
                                    .thenAccept(found -> found.ifPresent(answer -> hear(node, answer)));
                }));
    }

    private void hear(String node, MoveAnswer answer) {
        if (answer.move().equals(move)) {
            heard.put(node, answer);
        }
    }
}
