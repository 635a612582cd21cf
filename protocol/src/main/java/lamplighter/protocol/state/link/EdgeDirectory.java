package lamplighter.protocol.state.link;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.MoveAnswer;
import lamplighter.protocol.state.roster.DamageReport;
import org.jspecify.annotations.Nullable;

/** The keys of the edges, as published in the bucket. A box listens to no other. Used on the protocol thread. */
public final class EdgeDirectory {
    public static final String KEY = "edges";

    private static final int MOST_WAITING = 1024;
    /** Strangers can make a box read the directory this often in the long run, and no more. */
    private static final Duration READ_GAP = Duration.ofSeconds(1);
    /** Edges that start together publish one after another, so a box may get this far ahead of that pace. */
    private static final Duration BURST = READ_GAP.multipliedBy(2);

    private static final Duration GAP_IN_BURST = Duration.ofMillis(200);

    /**
     * The stored object, oldest edge first.
     *
     * @param seen when each name was last known to be running; see {@link EdgeRegistration}
     * @param reports by the edge's name; see {@link ReachReports}
     * @param damage an edge's proof that the bucket went backwards, for a box to halt the roster on
     * @param answers to the last move that was proposed, by the edge's name
     */
    public record Listing(
            String write,
            List<EdgeProfile> edges,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            Map<String, StoreTime> seen,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            Map<String, ReachReports.Report> reports,

            @Nullable DamageReport damage,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            Map<String, MoveAnswer> answers)
            implements Checksum.Carried {
        private static final Listing NONE = new Listing("", List.of(), Map.of(), Map.of(), null, Map.of());

        public Listing withReports(Map<String, ReachReports.Report> others) {
            return new Listing(write, edges, seen, others, damage, answers);
        }

        public Listing withDamage(DamageReport report) {
            return new Listing(write, edges, seen, reports, report, answers);
        }

        public Listing withAnswer(String edge, MoveAnswer answer) {
            var current = new TreeMap<>(answers);
            current.values().removeIf(other -> !other.move().equals(answer.move()));
            current.put(edge, answer);
            return new Listing(write, edges, seen, reports, damage, current);
        }

        public Write replacing(GetResult.@Nullable Found found, String newWrite) {
            return new Write(
                    KEY,
                    found == null ? null : found.tag(),
                    Json.encode(new Listing(newWrite, edges, seen, reports, damage, answers)));
        }

        public static Listing in(GetResult.@Nullable Found found) {
            return found == null
                    ? NONE
                    : Json.decode(found.body(), Listing.class).orElse(NONE);
        }
    }

    private record Question(String key, Consumer<Boolean> verdict) {}

    private final Context context;
    private final Consumer<DamageReport> reported;
    private List<EdgeProfile> known = List.of();
    private List<Question> waiting = new ArrayList<>();
    private LocalTick readAt = LocalTick.LONG_AGO;
    private LocalTick paidUntil = LocalTick.LONG_AGO;
    private boolean reading;

    /** @param reported is given any report of damage that a read finds, before that read admits an edge */
    public EdgeDirectory(Context context, Consumer<DamageReport> reported) {
        this.context = context;
        this.reported = reported;
    }

    /** One attempt, for a caller that repeats it. */
    public void lookForReport() {
        context.bucket().get(KEY, null, result -> {
            if (result instanceof GetResult.Found found) {
                passOnReport(Listing.in(found));
            }
        });
    }

    private void passOnReport(Listing listing) {
        if (listing.damage() != null) {
            reported.accept(listing.damage());
        }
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

    /** Runs the task after a fresh read. */
    public void refresh(Runnable then) {
        check("", _ -> then.run());
    }

    /** As last read. */
    List<EdgeProfile> known() {
        return known;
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
            RetriedReads.object(context, KEY, found -> {
                Listing listing = Listing.in(found);
                passOnReport(listing);
                known = listing.edges();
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
