package lamplighter.operator.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Beats;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.move.BucketMove;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.ColdStart;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;

/**
 * Raises a running cluster's format, once every node knows the new one (rule 22).
 *
 * <ol>
 *   <li>Read each member's beat, which speaks for the box, its guard and the edges that are linked to it.
 *   <li>Rewrite the cluster object. No older node or command can start from then on.
 *   <li>Write the format into a roster that has admitted nobody since step 1. That write decides. Wardens admit no older box
 *       afterwards, and an older process that was paused stops when it reads the roster.
 * </ol>
 *
 * <p>It may be interrupted anywhere, and repeated.
 */
public final class FormatRaise {
    private static final int MOST_NAMED = 10;

    private final Session session;
    private final Context context;

    private FormatRaise(Session session) {
        this.session = session;
        context = session.context();
    }

    /** Completes with false if the cluster had the newest format already. */
    public static CompletableFuture<Boolean> run(Context context) {
        return Session.once(context, session -> new FormatRaise(session).raise());
    }

    /** Fails or completes as {@link #run} would, and writes nothing. */
    public static CompletableFuture<Boolean> dryRun(Context context) {
        return Session.once(
                context,
                session -> session.roster()
                        .thenCompose(roster -> roster.format() == Format.NEWEST
                                ? completedFuture(false)
                                : new FormatRaise(session).checkReady(roster).thenApply(_ -> true)));
    }

    private CompletableFuture<Boolean> raise() {
        return session.roster()
                .thenCompose(checked -> checked.format() == Format.NEWEST
                        ? completedFuture(false)
                        : checkReady(checked)
                                .thenCompose(_ -> raiseClusterObject(checked))
                                .thenCompose(home -> session.amendRoster(roster -> change(checked, roster, home)))
                                .thenCompose(_ -> raise())
                                .thenApply(_ -> true));
    }

    private static Optional<Change> change(Roster checked, Roster roster, StoreTime home) {
        if (roster.format() == Format.NEWEST
                || roster.floor() != checked.floor()
                || roster.admissions() != checked.admissions()) {
            return Optional.empty();
        }
        return Optional.of(Change.NONE.inFormat(Format.NEWEST).starting(new ColdStart(roster.generations(), home)));
    }

    private CompletableFuture<Void> checkReady(Roster roster) {
        var boxes = new TreeSet<String>();
        var guards = new TreeSet<String>();
        var edges = new TreeSet<String>();
        var beats = new Beats(session);
        return Futures.decoded(context, BucketMove.KEY, BucketMove.class)
                .thenAccept(move -> move.filter(BucketMove::hasBegun).ifPresent(_ -> {
                    throw OperatorException.conflict(
                            "a move to another bucket has begun; finish 'lamplighter cluster move', and use the new address");
                }))
                .thenCompose(_ -> session.each(
                        roster.members(),
                        member -> beats.read(member.box()).thenAccept(stored -> {
                            Beat beat = stored.map(Beats.Stored::beat).orElse(null);
                            if (beat != null && hasStopped(member, beat)) {
                                return;
                            } else if (beat == null || beat.formats() == null) {
                                boxes.add(member.box());
                                return;
                            } else if (beat.knownFormats().newest() < Format.NEWEST) {
                                guards.add(member.box());
                            }
                            edges.addAll(beat.knownFormats().olderEdges());
                        })))
                .thenRun(() -> {
                    String waiting = list("Upgrade these boxes, or wait until they are declared dead", boxes)
                            + list(
                                    "Upgrade these boxes if you have not, and restart them, since they have an older guard",
                                    guards)
                            + list("Upgrade these edges, and let their earlier processes end", edges);
                    if (!waiting.isEmpty()) {
                        throw OperatorException.conflict(
                                "the format stays %d, since some nodes do not know format %d.%s"
                                        .formatted(roster.format(), Format.NEWEST, waiting));
                    }
                });
    }

    private static boolean hasStopped(Member member, Beat beat) {
        return beat.incarnation().equals(member.incarnation()) && beat.isSealed() && beat.witnesses() == null;
    }

    private static String list(String advice, SortedSet<String> nodes) {
        List<String> named = nodes.stream().limit(MOST_NAMED).toList();
        return nodes.isEmpty()
                ? ""
                : " %s: %s%s."
                        .formatted(
                                advice,
                                String.join(", ", named),
                                nodes.size() > MOST_NAMED ? " and %d more".formatted(nodes.size() - MOST_NAMED) : "");
    }

    /** Completes with the object's new stamp, by which nodes tell the bucket from a copy. */
    private CompletableFuture<StoreTime> raiseClusterObject(Roster roster) {
        return Futures.object(context, Cluster.KEY).thenCompose(stored -> {
            GetResult.Found found = stored.orElse(null);
            Cluster cluster = Json.decode(found, Cluster.class)
                    .orElseThrow(() -> OperatorException.damage("the object 'cluster' is missing or corrupt"));
            StoreTime stamp = stored.orElseThrow().modified();
            // After an interrupted raise to an earlier format, the roster still has the stamp from before that raise.
            StoreTime known = cluster.format() > roster.format() && roster.start() != null
                    ? roster.start().home()
                    : stamp;
            return cluster.format() >= Format.NEWEST
                    ? completedFuture(stamp)
                    : Futures.write(
                                    context,
                                    Write.over(found, Cluster.KEY, Json.encode(cluster.raised(Format.NEWEST, known))))
                            .thenCompose(_ -> raiseClusterObject(roster));
        });
    }
}
