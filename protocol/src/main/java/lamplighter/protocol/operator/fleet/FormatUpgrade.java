package lamplighter.protocol.operator.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.protocol.Context;
import lamplighter.protocol.Event;
import lamplighter.protocol.Json;
import lamplighter.protocol.bucket.Write;
import lamplighter.protocol.calls.Futures;
import lamplighter.protocol.cluster.Cluster;
import lamplighter.protocol.link.EdgeDirectory;
import lamplighter.protocol.link.EdgeProfile;
import lamplighter.protocol.membership.Beat;
import lamplighter.protocol.operator.Beats;
import lamplighter.protocol.operator.OperatorException;
import lamplighter.protocol.operator.Progress;
import lamplighter.protocol.operator.RosterChoices;
import lamplighter.protocol.operator.Session;
import lamplighter.protocol.roster.Member;

/**
 * Raises the bucket's format once no node of an older release is left. From then on such a release refuses to start, so
 * it can neither change hostnames by weaker rules nor drop fields that it does not know.
 *
 * <p>Nobody has to remember it: edges keep trying, and so does every command that changes hostnames or settings.
 */
public final class FormatUpgrade {
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(10);
    private static final Duration AFTER_A_FAILURE = Duration.ofMinutes(10);
    private static final int NAMES_SHOWN = 5;

    /**
     * @param oldBoxes members of an older release; if there are none, such boxes that are joining or have just stopped
     * @param oldEdges edges that last ran an older release; the bucket does not say whether they still run
     */
    public record State(int format, List<String> oldBoxes, List<String> oldEdges) {
        public boolean isCurrent() {
            return format == Cluster.FORMAT;
        }

        public boolean hasOldNodes() {
            return !oldBoxes.isEmpty() || !oldEdges.isEmpty();
        }

        /** What keeps the format from rising, and what to do about it. */
        public String advice() {
            if (!hasOldNodes()) {
                return "run 'lamplighter cluster upgrade'";
            }
            String nodes = Stream.of(named("box", "boxes", oldBoxes), named("edge", "edges", oldEdges))
                    .filter(text -> !text.isEmpty())
                    .collect(Collectors.joining(" and "));
            return "upgrade " + nodes + "; if stopped for good, run 'lamplighter cluster upgrade --force'";
        }

        private static String named(String one, String several, List<String> names) {
            int more = names.size() - NAMES_SHOWN;
            return names.isEmpty()
                    ? ""
                    : (names.size() == 1 ? one : several) + " "
                            + names.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", "))
                            + (more > 0 ? " (and " + more + " more)" : "");
        }
    }

    private static final State CURRENT = new State(Cluster.FORMAT, List.of(), List.of());

    private FormatUpgrade() {}

    /** Writes nothing. */
    public static CompletableFuture<State> inspect(Context context) {
        return Session.once(context, FormatUpgrade::inspect);
    }

    public static CompletableFuture<State> ifReady(Context context) {
        return Session.once(context, FormatUpgrade::ifReady);
    }

    /**
     * Completes with whether there was anything to raise.
     *
     * @param force takes the operator's word that old edges, and old boxes outside the roster, are stopped for good
     */
    public static CompletableFuture<Boolean> now(Context context, boolean force) {
        return Session.once(
                context,
                session -> inspect(session).thenCompose(state -> {
                    if (state.isCurrent()) {
                        return completedFuture(false);
                    }
                    List<String> running = oldMembers(session);
                    if (!running.isEmpty()) {
                        throw new OperatorException(
                                OperatorException.Kind.CONFLICT,
                                "an older release still runs on %s; upgrade or stop it first"
                                        .formatted(State.named("box", "boxes", running)));
                    } else if (state.hasOldNodes() && !force) {
                        throw new OperatorException(
                                OperatorException.Kind.CONFLICT, "an older release may still run: " + state.advice());
                    }
                    return raise(session).thenApply(_ -> true);
                }));
    }

    /** For an edge. It stops once the format is current. */
    public static void keepTrying(Context context) {
        var _ = ifReady(context).whenComplete((state, failure) -> {
            if (failure != null) {
                context.report(
                        Event.UPKEEP_FAILED,
                        "could not check or raise the bucket's format, as 'cluster upgrade' does: "
                                + Futures.cause(failure).getMessage());
                context.after(AFTER_A_FAILURE, () -> keepTrying(context));
            } else if (!state.isCurrent()) {
                context.after(context.jitter(BETWEEN_TRIES), () -> keepTrying(context));
            }
        });
    }

    /** Fails unless the format is current, or can be raised now. */
    public static CompletableFuture<Void> require(Session session, String forWhat) {
        return ifReady(session).thenAccept(state -> {
            if (!state.isCurrent()) {
                throw new OperatorException(
                        OperatorException.Kind.CONFLICT,
                        "%s needs bucket format %d, which shuts out older releases: %s"
                                .formatted(forWhat, Cluster.FORMAT, state.advice()));
            }
        });
    }

    /** The format for a {@code cluster} object that has to be made again. */
    public static CompletableFuture<Integer> fitting(Session session) {
        return oldNodes(session, Cluster.OLDEST_FORMAT)
                .thenApply(state -> state.hasOldNodes() ? Cluster.OLDEST_FORMAT : Cluster.FORMAT);
    }

    /** A fleet with no box running gives no sign of which release it will start with. */
    static CompletableFuture<State> ifReady(Session session) {
        return inspect(session)
                .thenCompose(state -> state.isCurrent()
                                || state.hasOldNodes()
                                || session.rosters().roster().members().isEmpty()
                                || session.rosters().damage() != null
                        ? completedFuture(state)
                        : raise(session).thenApply(_ -> CURRENT));
    }

    private static CompletableFuture<State> inspect(Session session) {
        return Futures.object(session.context(), Cluster.KEY).thenCompose(found -> {
            int format = found.flatMap(object -> Json.decode(object.body(), Cluster.class))
                    .map(Cluster::format)
                    .orElse(Cluster.OLDEST_FORMAT);
            // Reading the roster fails, with the reason, unless the bucket has a format that we can read.
            return format == Cluster.FORMAT
                    ? completedFuture(CURRENT)
                    : session.rosterEvenIfHalted().thenCompose(_ -> oldNodes(session, format));
        });
    }

    private static CompletableFuture<State> oldNodes(Session session, int format) {
        List<String> members = oldMembers(session);
        return (members.isEmpty() ? oldOutsiders(session) : completedFuture(members))
                .thenCombine(oldEdges(session), (boxes, edges) -> new State(format, boxes, edges));
    }

    private static List<String> oldMembers(Session session) {
        return session.rosters().roster().members().stream()
                .filter(member -> Cluster.isOldRelease(member.profile().version()))
                .map(Member::box)
                .sorted()
                .toList();
    }

    /** A sealed beat stays for two minutes, in which a box that crashed or is being restarted comes back. */
    private static CompletableFuture<List<String>> oldOutsiders(Session session) {
        var old = new TreeSet<String>();
        return Futures.list(session.context(), Beat.PREFIX)
                .thenCompose(listing -> {
                    var outsiders = new TreeSet<String>();
                    listing.entries().forEach(entry -> outsiders.add(entry.key().substring(Beat.PREFIX.length())));
                    session.rosters().roster().members().forEach(member -> outsiders.remove(member.box()));
                    return session.each(
                            outsiders,
                            "",
                            Progress.NONE,
                            box -> new Beats(session)
                                    .read(box)
                                    .thenAccept(stored -> stored.filter(found -> Cluster.isOldRelease(
                                                    found.beat().profile().version()))
                                            .ifPresent(_ -> old.add(box))));
                })
                .thenApply(_ -> List.copyOf(old));
    }

    private static CompletableFuture<List<String>> oldEdges(Session session) {
        return Futures.object(session.context(), EdgeDirectory.KEY)
                .thenApply(found ->
                        found.flatMap(object -> Json.decode(object.body(), EdgeDirectory.Listing.class)).stream()
                                .flatMap(listing -> listing.edges().stream())
                                .filter(edge -> edge.format() == null)
                                .map(EdgeProfile::name)
                                .sorted()
                                .toList());
    }

    /** Older releases kept no spare copies, so those are brought up to date once such releases are shut out. */
    private static CompletableFuture<Void> raise(Session session) {
        Context context = session.context();
        return Futures.amend(
                        context,
                        Cluster.KEY,
                        found -> Optional.ofNullable(found)
                                .flatMap(object -> Json.decode(object.body(), Cluster.class)
                                        .filter(cluster -> cluster.format() < Cluster.FORMAT)
                                        .map(cluster -> new Write(
                                                Cluster.KEY,
                                                object.tag(),
                                                Json.encode(new Cluster(Cluster.FORMAT, cluster.id()))))))
                .thenRun(() -> context.report(
                        Event.FORMAT_RAISED,
                        "the bucket now has format %d, and older releases are shut out".formatted(Cluster.FORMAT)))
                .thenCompose(_ -> session.catalog(IntStream.empty()))
                .thenCompose(catalog -> session.headCopy().save(catalog.head()))
                .thenCompose(_ -> session.choicesCopy()
                        .save(RosterChoices.of(session.rosters().roster())));
    }
}
