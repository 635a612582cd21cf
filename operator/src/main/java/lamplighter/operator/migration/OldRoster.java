package lamplighter.operator.migration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.cluster.Settings;
import org.jspecify.annotations.Nullable;

/**
 * What a conversion needs of an old roster.
 *
 * @param importedUpTo the last recovery's floor if no name had been forgotten by then, and otherwise 0
 * @param highest no floor, epoch or revision was higher
 * @param members the name of each incarnation's box
 * @param unconfirmed the same, for those that left and may still be riding out an outage
 * @param everRode whether ride-out has ever been on
 */
record OldRoster(
        long importedUpTo,
        long highest,
        Settings settings,
        SortedSet<String> drained,
        int slots,
        @Nullable String halt,
        SortedMap<String, String> members,
        SortedMap<String, String> unconfirmed,
        boolean everRode) {
    /** By how much {@link #fence} exceeds the highest number before it: a new floor, and two steps. */
    static final long FENCE_RISE = 3;

    private static final String KEY = "roster";
    private static final String BEFORE = "beforeUpgrade";
    static final String CAUSE = "an operator ran 'lamplighter cluster upgrade': restart this node on the new release";

    /** One stored version. If that is the fence, the roster is the one that it replaced. */
    record Stored(OldRoster roster, ObjectNode head, GetResult.Found found) {
        boolean isFenced() {
            return head.has(BEFORE);
        }
    }

    /** How many slots were open when it was fenced. Empty if the bucket has no fenced roster. */
    static CompletableFuture<Optional<Integer>> slotsIfFenced(Context context) {
        return Futures.object(context, KEY)
                .thenApply(found -> OldObjects.tree(found, BEFORE)
                        .map(head -> head.path(BEFORE).path("slots").asInt()));
    }

    static CompletableFuture<Stored> read(Context context) {
        return read(context, null);
    }

    /**
     * Replaces the roster by one that is halted and has no members, and completes with what it held. Its floor and its
     * writes are new, so an old {@code recover} that is under way takes it for a rival's, and gives up.
     */
    static CompletableFuture<OldRoster> fence(Context context) {
        return read(context).thenCompose(stored -> {
            OldRoster roster = stored.roster();
            if (stored.isFenced()) {
                return completedFuture(roster);
            }
            long floor = roster.highest + 1;
            ObjectNode head = stored.head()
                    .retain("cluster")
                    .put("floor", floor)
                    .put("revision", floor)
                    .put("epoch", floor);
            head.putPOJO(BEFORE, roster);
            addStep(context, stored)
                    .put("floor", floor)
                    .put("slots", roster.slots)
                    .putPOJO("settings", roster.settings)
                    .putPOJO("drained", Maps.asMap(roster.drained, _ -> true));
            addStep(context, stored).put("halt", CAUSE);
            return store(context, stored).thenCompose(_ -> fence(context));
        });
    }

    /** As the old {@code cluster set ride-out=off} does. */
    static CompletableFuture<Void> turnRideOutOff(Context context) {
        return read(context).thenCompose(stored -> {
            Settings settings = stored.roster().settings;
            if (!settings.rideOut() || stored.isFenced()) {
                return Futures.done();
            }
            addStep(context, stored).putPOJO("settings", settings.withRideOut(false));
            return store(context, stored).thenCompose(_ -> turnRideOutOff(context));
        });
    }

    /** Returns the step's change, to be filled in. */
    private static ObjectNode addStep(Context context, Stored stored) {
        ObjectNode head = stored.head();
        head.put("revision", head.path("revision").asLong() + 1)
                .put("epoch", head.path("epoch").asLong() + 1);
        head.withArrayProperty("writes").add(context.uniqueId());
        return head.withArrayProperty("steps")
                .addObject()
                .put("at", stored.found().now().epochMillis())
                .putObject("change");
    }

    private static CompletableFuture<?> store(Context context, Stored changed) {
        return Futures.write(context, new Write(KEY, changed.found().tag(), Json.encode(changed.head())));
    }

    /** @param failed a version whose snapshot could not be read. That is damage only if the head has not moved on. */
    private static CompletableFuture<Stored> read(Context context, @Nullable ETag failed) {
        return Futures.object(context, KEY).thenCompose(found -> {
            ObjectNode head = OldObjects.tree(found, "steps")
                    .filter(_ -> !found.orElseThrow().tag().equals(failed))
                    .orElseThrow(() -> OldObjects.damage("the roster or its snapshot is missing or corrupt"));
            JsonNode snapshot = head.path("snapshot");
            if (head.has(BEFORE)) {
                OldRoster before = Json.decode(Json.encode(head.get(BEFORE)), OldRoster.class)
                        .orElseThrow(() -> OldObjects.damage("the roster is corrupt"));
                return completedFuture(new Stored(before, head, found.orElseThrow()));
            } else if (snapshot.isMissingNode()) {
                return completedFuture(new Stored(replay(snapshot, head), head, found.orElseThrow()));
            }
            String key = "rosters/" + snapshot.path("epoch").asLong() + "-"
                    + snapshot.path("id").asText();
            return Futures.object(context, key)
                    .thenCompose(object -> OldObjects.tree(object, "members")
                            .map(base -> completedFuture(new Stored(replay(base, head), head, found.orElseThrow())))
                            .orElseGet(() -> read(context, found.orElseThrow().tag())));
        });
    }

    private static OldRoster replay(JsonNode base, JsonNode head) {
        var drained = new TreeSet<String>();
        var members = new TreeMap<String, String>();
        var unconfirmed = new TreeMap<String, String>();
        Consumer<JsonNode> join = member -> members.put(
                member.path("incarnation").asText(), member.at("/profile/box").asText());
        Consumer<JsonNode> leave = gone -> {
            String incarnation = gone.path("incarnation").asText();
            members.remove(incarnation);
            unconfirmed.compute(
                    incarnation,
                    (_, _) -> gone.has("mayRideOn") ? gone.path("box").asText() : null);
        };
        base.path("drained").forEach(box -> drained.add(box.asText()));
        base.path("departures").forEach(leave);
        base.path("members").forEach(join);
        JsonNode settings = base.path("settings");
        String halt = base.path("halt").textValue();
        int slots = base.path("heirs").size();
        boolean everRode = base.has("riders") || settings.path("rideOut").asBoolean();

        long epoch = head.path("epoch").asLong() - head.path("steps").size();
        for (JsonNode step : head.path("steps")) {
            if (++epoch <= base.path("epoch").asLong()) {
                continue;
            }
            JsonNode change = step.path("change");
            change.path("left").forEach(leave);
            change.path("joined").forEach(join);
            for (var box : change.path("drained").properties()) {
                if (box.getValue().asBoolean()) {
                    drained.add(box.getKey());
                } else {
                    drained.remove(box.getKey());
                }
            }
            settings = change.has("settings") ? change.path("settings") : settings;
            halt = change.path("halt").asText(halt);
            slots = Math.max(slots, change.path("slots").asInt());
            everRode |= settings.path("rideOut").asBoolean();
        }
        return new OldRoster(
                head.path("collected").asLong(-1) == 0 ? head.path("floor").asLong() : 0,
                Math.max(epoch, head.path("revision").asLong()),
                Json.decode(Json.encode(settings), Settings.class)
                        .orElseThrow(() -> OldObjects.damage("the roster's settings are corrupt")),
                drained,
                slots,
                halt,
                members,
                unconfirmed,
                everRode);
    }
}
