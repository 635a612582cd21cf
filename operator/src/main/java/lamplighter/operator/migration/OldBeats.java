package lamplighter.operator.migration;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;

/** Bars the beats of an old fleet, and tells from them which boxes a lease does not stop. */
record OldBeats(Session session, Progress progress) {
    /** The longest lease of formats 1 and 2, with a margin for the rates of clocks. */
    static final Duration LONGEST_LEASE = Duration.ofSeconds(22);

    private static final String PREFIX = "beats/";

    /** For a roster that admits nobody any more. From then on no lease is renewed (rule 5). */
    CompletableFuture<Void> bar(OldRoster roster) {
        Context context = session.context();
        return eachBox(
                roster,
                "Barring beats",
                box -> Futures.amend(context, PREFIX + box, found -> {
                    ObjectNode beat = OldObjects.tree(Optional.ofNullable(found), "incarnation")
                            .orElse(null);
                    if (found == null || beat == null) {
                        return Optional.of(OldObjects.standIn(context, PREFIX + box, found))
                                .filter(_ -> roster.members().containsValue(box) && !OldObjects.isStandIn(found));
                    } else if (beat.has("verdict")) {
                        return Optional.empty();
                    }
                    beat.put("state", "EVICTED")
                            .putObject("verdict")
                            .put("write", context.uniqueId())
                            .put("cause", OldRoster.CAUSE)
                            .put("crashed", false);
                    return Optional.of(new Write(PREFIX + box, found.tag(), Json.encode(beat)));
                }));
    }

    /** The boxes that may be serving on their witnesses' word alone, however long ago they last reached the bucket. */
    CompletableFuture<SortedSet<String>> riders(OldRoster roster) {
        SortedSet<String> riders = new TreeSet<>();
        return eachBox(
                        roster,
                        "Reading beats",
                        box -> Futures.object(session.context(), PREFIX + box).thenAccept(found -> {
                            boolean mayRide = OldObjects.tree(found, "incarnation")
                                    .map(beat -> beat.at("/witnesses/ridesOut").asBoolean() && !hasLeft(beat, roster))
                                    .orElse(roster.everRode()
                                            && roster.members().containsValue(box));
                            if (mayRide) {
                                riders.add(box);
                            }
                        }))
                // The roster is read last: a rider's sealed beat is replaced only once the roster lists it as
                // unconfirmed.
                .thenCompose(_ -> OldRoster.read(session.context()))
                .thenApply(later -> {
                    riders.addAll(later.roster().unconfirmed().values());
                    return riders;
                });
    }

    private static boolean hasLeft(ObjectNode beat, OldRoster roster) {
        return Set.of("SEALED", "COLLECTED").contains(beat.path("state").asText())
                && !roster.members().containsKey(beat.path("incarnation").asText());
    }

    private CompletableFuture<Void> eachBox(
            OldRoster roster, String stage, Function<String, CompletableFuture<?>> task) {
        return Futures.list(session.context(), PREFIX).thenCompose(listing -> {
            var boxes = new TreeSet<>(roster.members().values());
            listing.entries().forEach(entry -> boxes.add(entry.key().substring(PREFIX.length())));
            return session.each(boxes, stage, progress, task);
        });
    }
}
