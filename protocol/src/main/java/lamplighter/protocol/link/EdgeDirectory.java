package lamplighter.protocol.link;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import lamplighter.protocol.Context;
import lamplighter.protocol.Json;
import lamplighter.protocol.bucket.GetResult;
import lamplighter.protocol.bucket.Write;
import lamplighter.protocol.calls.Amendment;
import lamplighter.protocol.calls.Reading;
import lamplighter.protocol.time.LocalTick;
import org.jspecify.annotations.Nullable;

/** The keys of the edges, as published in the bucket. A box listens to no other. Used on the protocol thread. */
public final class EdgeDirectory {
    public static final String KEY = "edges";

    private static final int MOST_EDGES = 256;
    private static final int MOST_WAITING = 1024;
    /** Strangers can make a box read the directory this often in the long run, and no more. */
    private static final Duration READ_GAP = Duration.ofSeconds(1);
    /** Edges that start together publish one after another, so a box may get this far ahead of that pace. */
    private static final Duration BURST = READ_GAP.multipliedBy(2);

    private static final Duration GAP_IN_BURST = Duration.ofMillis(200);

    /** The stored object, oldest edge first. */
    public record Listing(String write, List<EdgeProfile> edges) {
        public Listing {
            requireNonNull(edges);
        }
    }

    private record Question(String key, Consumer<Boolean> verdict) {}

    private final Context context;
    private List<EdgeProfile> known = List.of();
    private List<Question> waiting = new ArrayList<>();
    private LocalTick readAt = LocalTick.LONG_AGO;
    private LocalTick paidUntil = LocalTick.LONG_AGO;
    private boolean reading;

    public EdgeDirectory(Context context) {
        this.context = context;
    }

    /** Whether the key is an edge's: at once if it is known, otherwise after a fresh read. */
    public void check(String key, Consumer<Boolean> verdict) {
        if (knows(key) || waiting.size() >= MOST_WAITING) {
            verdict.accept(knows(key));
        } else {
            waiting.add(new Question(key, verdict));
            readForWaiting();
        }
    }

    public static void anyPublished(Context context, Consumer<Boolean> any) {
        Reading.object(context, KEY, found -> any.accept(!edgesIn(found).isEmpty()));
    }

    /** Publishes the edge's key in place of any other under its name, unless it is there already. */
    public static void publish(Context context, EdgeProfile edge, Runnable done) {
        Amendment.start(context, KEY, found -> listing(context, edge, found), _ -> done.run());
    }

    private static Optional<Write> listing(Context context, EdgeProfile edge, GetResult.@Nullable Found found) {
        var edges = new ArrayList<>(edgesIn(found));
        if (edges.contains(edge)) {
            return Optional.empty();
        }
        edges.removeIf(other -> other.name().equals(edge.name()));
        edges.add(edge);
        var listing =
                new Listing(context.uniqueId(), edges.subList(Math.max(0, edges.size() - MOST_EDGES), edges.size()));
        return Optional.of(new Write(KEY, found == null ? null : found.tag(), Json.encode(listing)));
    }

    private static List<EdgeProfile> edgesIn(GetResult.@Nullable Found found) {
        return found == null
                ? List.of()
                : Json.decode(found.body(), Listing.class).map(Listing::edges).orElse(List.of());
    }

    private boolean knows(String key) {
        return known.stream().anyMatch(edge -> edge.key().equals(key));
    }

    private void readForWaiting() {
        if (reading || waiting.isEmpty()) {
            return;
        }
        reading = true;
        context.at(readAt.plus(GAP_IN_BURST).orLater(paidUntil.minus(BURST)), () -> {
            List<Question> asked = waiting;
            waiting = new ArrayList<>();
            readAt = context.now();
            paidUntil = paidUntil.orLater(readAt).plus(READ_GAP);
            Reading.object(context, KEY, found -> {
                known = edgesIn(found);
                reading = false;
                // Edges reach a new box together. Only a "no" needs a read that began after the question.
                waiting.stream().filter(late -> knows(late.key())).forEach(asked::add);
                waiting.removeIf(late -> knows(late.key()));
                asked.forEach(question -> question.verdict().accept(knows(question.key())));
                readForWaiting();
            });
        });
    }
}
