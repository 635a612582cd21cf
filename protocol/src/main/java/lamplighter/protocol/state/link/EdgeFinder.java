package lamplighter.protocol.state.link;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Scope;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.cluster.Hashes;
import lamplighter.protocol.state.cluster.Timings;
import lamplighter.protocol.state.roster.Roster;

/**
 * Tells a box that dials out where the edges are. A fleet cannot afford to poll the {@link EdgeDirectory} closely, but edges do.
 * So each gives its boxes a digest of the addresses, and a box reads when it hears a new one. That is only a hint (rule 13): the
 * box also reads unprompted, seldom while it hears an edge.
 */
public final class EdgeFinder {
    private static final Duration ROSTER_CHECK = Duration.ofMillis(50);

    /** In polls of the roster. */
    private static final int SELDOM = 10;

    private static final Duration EDGES_SILENT = Duration.ofSeconds(3);

    private final Scope scope;
    private final Context context;
    private final EdgeDirectory directory;
    private final Supplier<Roster> roster;
    private final Consumer<Set<String>> found;

    /** The digests that are no news, so that an edge with an old one costs one read. */
    private final Set<Long> seen = new HashSet<>();

    private LocalTick heardAt = LocalTick.LONG_AGO;
    private int pollsSkipped;
    private boolean reading;

    public EdgeFinder(Context context, EdgeDirectory directory, Supplier<Roster> roster, Consumer<Set<String>> found) {
        scope = new Scope(context);
        this.context = scope.context();
        this.directory = directory;
        this.roster = roster;
        this.found = found;
    }

    /** Of the addresses at which these edges take boxes. It is 0 if there is none. */
    public static long digest(List<EdgeProfile> edges) {
        return addresses(edges).stream().mapToLong(Hashes::of).sum();
    }

    /** It waits for the roster, without which the box could not judge a report of damage in the directory. */
    public void start() {
        if (roster.get().epoch() == Roster.EMPTY.epoch()) {
            context.after(ROSTER_CHECK, this::start);
            return;
        }
        if (!directory.known().isEmpty()) {
            tell(); // After an upgrade, the box cannot be reached until it has dialled.
        }
        read(Duration.ZERO, 0);
        pollsSkipped = context.random().nextInt(SELDOM);
        pollLater();
    }

    public void stop() {
        scope.close();
    }

    /** An edge has given its digest. */
    public void heard(long digest) {
        heardAt = context.now();
        if (digest != 0 && !seen.contains(digest)) {
            // Every box has just heard the same.
            Timings fleet = roster.get().timings();
            read(Spans.ofSeconds(context.random().nextDouble() * fleet.boxes() / fleet.spareRate()), digest);
        }
    }

    private void pollLater() {
        context.after(
                Spans.times(
                        roster.get().timings().rosterPoll(), context.random().nextDouble(0.9, 1)),
                () -> {
                    boolean isAlone = context.elapsed(heardAt, EDGES_SILENT);
                    if (++pollsSkipped >= SELDOM
                            || (isAlone && !context.bucketHealth().strained(context.now()))) {
                        pollsSkipped = 0;
                        seen.clear();
                        read(Duration.ZERO, 0);
                    }
                    pollLater();
                });
    }

    /** A digest that comes during a read is left for its edge to repeat, since that read may be too early for it. */
    private void read(Duration delay, long prompt) {
        if (!reading) {
            reading = true;
            context.after(
                    delay,
                    () -> directory.refresh(scope.whileOpen(() -> {
                        reading = false;
                        seen.add(prompt);
                        tell();
                    })));
        }
    }

    private void tell() {
        seen.add(digest(directory.known()));
        found.accept(addresses(directory.known()));
    }

    private static Set<String> addresses(List<EdgeProfile> edges) {
        return edges.stream()
                .flatMap(edge -> Stream.ofNullable(edge.boxAddress()))
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
