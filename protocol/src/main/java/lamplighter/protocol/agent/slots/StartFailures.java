package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.beat.Starts;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.FailedStarts;
import org.jspecify.annotations.Nullable;

/**
 * Which apps of one holding do not start, or find no room. The boxes on which an app did not start travel with it, and are cleared
 * only by a start or a restart. So wardens can tell an app that is broken everywhere from a box that is. Only the success of the
 * version that failed speaks against a box.
 */
final class StartFailures {
    private static final int MOST_BOXES_REMEMBERED = 8;

    /** An app that is still wanted says again, well within this time, that it has no room. */
    private static final Duration WANTS_ROOM_FOR = Duration.ofSeconds(3);

    /** For this long an app that has recovered accuses the boxes on which it failed, and is kept from them. */
    private static final Duration ACCUSES_FOR = Duration.ofHours(1);

    private record Failing(AppRef app, long version, String why) {}

    private record Noted<T>(T what, LocalTick at) {}

    private final Map<AppId, Failing> failing = new TreeMap<>();

    /** Apps that have not started since they failed, whether or not that has come to count. */
    private final Set<AppId> suspected = new HashSet<>();

    private final Map<AppId, Noted<AppRef>> withoutRoom = new TreeMap<>();
    private final Map<AppId, Noted<Starts.Recovered>> accusing = new TreeMap<>();

    /** Apps that failed on earlier boxes, and have started on this one. */
    private final Set<AppId> recovered = ConcurrentHashMap.newKeySet();

    /** Any thread may ask. */
    List<String> earlier(Binding binding, AppId app) {
        FailedStarts failed = binding.failedStarts().get(app);
        return failed == null || recovered.contains(app) ? List.of() : failed.boxes();
    }

    private List<String> earlier(Binding binding, AppId app, long version) {
        FailedStarts failed = binding.failedStarts().get(app);
        return failed != null && failed.concerns(version) ? earlier(binding, app) : List.of();
    }

    /** A start has failed, perhaps for an outage. Returns whether it would be news. */
    boolean suspect(AppId app) {
        suspected.add(app);
        return !failing.containsKey(app);
    }

    boolean isSuspected(AppId app) {
        return suspected.contains(app);
    }

    /** Whether that is news. */
    boolean add(AppRef app, long version, String why) {
        withoutRoom.remove(app.id());
        accusing.remove(app.id());
        return failing.put(app.id(), new Failing(app, version, why)) == null;
    }

    /** Whether that is news. */
    boolean foundNoRoom(AppRef app, LocalTick now) {
        forgetOld(now);
        return withoutRoom.put(app.id(), new Noted<>(app, now)) == null;
    }

    void started(Binding binding, AppRef app, long version, LocalTick now) {
        withoutRoom.remove(app.id());
        List<String> boxes = earlier(binding, app.id(), version);
        boolean failedHere = suspected.remove(app.id());
        failing.remove(app.id());
        // One that failed here too was mended, or waited out some outage. That says nothing of any box.
        if (!failedHere && !boxes.isEmpty()) {
            accusing.put(app.id(), new Noted<>(new Starts.Recovered(app, binding.slot(), boxes), now));
        }
        if (!earlier(binding, app.id()).isEmpty()) {
            recovered.add(app.id());
        }
    }

    /** The app is no longer in this slot, or is suspended. */
    void left(AppId app) {
        failing.remove(app);
        suspected.remove(app);
        withoutRoom.remove(app);
        accusing.remove(app);
        recovered.remove(app);
    }

    Stream<Starts.TurnedAway> turnedAway(Binding binding, LocalTick now) {
        forgetOld(now);
        return Stream.concat(
                        failing.values().stream().map(Failing::app),
                        withoutRoom.values().stream().map(Noted::what).filter(app -> !failing.containsKey(app.id())))
                .map(app -> new Starts.TurnedAway(
                        app, binding.slot(), !failing.containsKey(app.id()), earlier(binding, app.id())));
    }

    Stream<Starts.Recovered> recoveries(LocalTick now) {
        forgetOld(now);
        return accusing.values().stream().map(Noted::what);
    }

    String reasonToMove(Starts.TurnedAway app) {
        Failing failure = failing.get(app.app().id());
        return "app " + app.app() + " does not start there: "
                + (failure == null ? "its box is full of apps in use" : failure.why());
    }

    private void forgetOld(LocalTick now) {
        withoutRoom.values().removeIf(noted -> noted.at().plus(WANTS_ROOM_FOR).isBefore(now));
        accusing.values().removeIf(noted -> noted.at().plus(ACCUSES_FOR).isBefore(now));
    }

    /** What the binding is to say once these apps have left this box. */
    SortedMap<AppId, FailedStarts> onLeaving(
            Predicate<AppId> leaving,
            Binding binding,
            String box,
            StoreTime now,
            Function<AppId, @Nullable StoreTime> due) {
        var all = new TreeMap<>(binding.failedStarts());
        all.keySet().removeAll(recovered);
        failing.forEach((id, app) -> {
            if (leaving.test(id)) {
                List<String> boxes = Stream.concat(earlier(binding, id, app.version()).stream(), Stream.of(box))
                        .distinct()
                        .toList();
                all.put(
                        id,
                        new FailedStarts(
                                app.app().name(),
                                boxes.subList(Math.max(0, boxes.size() - MOST_BOXES_REMEMBERED), boxes.size()),
                                now,
                                app.version(),
                                due.apply(id),
                                null));
            }
        });
        return all;
    }
}
