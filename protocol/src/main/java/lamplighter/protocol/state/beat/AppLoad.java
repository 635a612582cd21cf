package lamplighter.protocol.state.beat;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.app.Saves;
import lamplighter.protocol.state.app.VolumeMark;
import org.jspecify.annotations.Nullable;

/**
 * What a beat says of one app that is awake or in trouble. It is a few seconds old, and never decides who may serve.
 * It is stored as an array, at under half the size of an object, so a new field goes last.
 *
 * @param id null if it only {@linkplain #standsForTheRest stands for the rest}, or adds an earlier box's trouble to another entry
 * @param perMinute requests, averaged over about the last minute
 * @param open requests and streams in flight
 * @param lasting those of them that a move would have to cut
 * @param uses as measured; until then, or while it waits for room, what it is expected to need
 * @param startMillis the CPU that its last start here took, or 0
 * @param starting whether it waits for its start or for room, or is not ready yet
 * @param routed null if heirs are not to wake it
 * @param trouble why its requests fail, or null
 * @param troubleMillis for how long they have failed on this box; null with no trouble
 * @param saved how far its volume has come, if that is open
 * @param ownFault true if it would have its trouble on any box; otherwise null
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({
    "app",
    "id",
    "slot",
    "perMinute",
    "open",
    "lasting",
    "uses",
    "startMillis",
    "starting",
    "routed",
    "trouble",
    "troubleMillis",
    "saved",
    "ownFault"
})
public record AppLoad(
        String app,
        @Nullable AppId id,
        int slot,
        int perMinute,
        int open,
        int lasting,
        Resources uses,
        long startMillis,
        boolean starting,
        @Nullable Routed routed,
        @Nullable String trouble,
        @Nullable Long troubleMillis,
        @Nullable VolumeMark saved,
        @Nullable Boolean ownFault) {
    /** An app that has had no request for this long is no longer reported. */
    public static final Duration FORGOTTEN_AFTER = Duration.ofMinutes(10);

    private static final int ALWAYS_LISTED = 20;

    /** For the apps in trouble, and again for those with streams. A sound box needs a small part of it. */
    private static final int MOST_BYTES_FOR_A_REASON = 48 << 10;

    private static final int MOST_BYTES_FOR_HEIRS = 6 << 10;

    /** By memory, and again by CPU: those that may have to leave their slots. */
    private static final int COSTLIEST_LISTED = 3;

    /** Stands for the apps in trouble that did not fit. No app has this name. */
    private static final String THE_REST = "(more)";

    /** Of an app whose size is not known, and that heirs are not to wake. */
    public AppLoad(
            String app,
            @Nullable AppId id,
            int slot,
            int perMinute,
            int open,
            int lasting,
            @Nullable String trouble,
            @Nullable Long troubleMillis) {
        this(app, id, slot, perMinute, open, lasting, Resources.NONE, 0, false, null, trouble, troubleMillis, null);
    }

    /** Nobody is blamed for its trouble. */
    public AppLoad(
            String app,
            @Nullable AppId id,
            int slot,
            int perMinute,
            int open,
            int lasting,
            Resources uses,
            long startMillis,
            boolean starting,
            @Nullable Routed routed,
            @Nullable String trouble,
            @Nullable Long troubleMillis,
            @Nullable VolumeMark saved) {
        this(
                app,
                id,
                slot,
                perMinute,
                open,
                lasting,
                uses,
                startMillis,
                starting,
                routed,
                trouble,
                troubleMillis,
                saved,
                null);
    }

    public AppLoad asItsOwnFault() {
        return new AppLoad(
                app,
                id,
                slot,
                perMinute,
                open,
                lasting,
                uses,
                startMillis,
                starting,
                routed,
                trouble,
                troubleMillis,
                saved,
                true);
    }

    /** Of an app with no volume. */
    public AppLoad(
            String app,
            @Nullable AppId id,
            int slot,
            int perMinute,
            int open,
            int lasting,
            Resources uses,
            long startMillis,
            boolean starting,
            @Nullable Routed routed,
            @Nullable String trouble,
            @Nullable Long troubleMillis) {
        this(
                app,
                id,
                slot,
                perMinute,
                open,
                lasting,
                uses,
                startMillis,
                starting,
                routed,
                trouble,
                troubleMillis,
                null);
    }

    /** The marks of these apps of that incarnation. Empty if they have none. */
    public static Stream<Saves> savesOf(List<AppLoad> apps, long floor, String incarnation) {
        var bySlot = new TreeMap<Integer, List<VolumeMark>>();
        for (AppLoad app : apps) {
            if (app.saved != null) {
                bySlot.computeIfAbsent(app.slot, _ -> new ArrayList<>()).add(app.saved);
            }
        }
        return bySlot.isEmpty() ? Stream.empty() : Stream.of(new Saves(floor, incarnation, bySlot));
    }

    public Cost cost() {
        return new Cost(uses.mebibytes(), uses.milliCores(), open, 1, startMillis);
    }

    /** Empty if heirs are not to prepare it. */
    public Optional<AppRef> toPrepare() {
        return Optional.ofNullable(id).map(known -> new AppRef(known, app));
    }

    /** Whether an heir is to wake it with no visitor. */
    public boolean wasInUse() {
        return id != null && routed != null && trouble == null && perMinute + open > 0;
    }

    /** A sound app's entry is no longer than it need be. */
    @JsonValue
    List<@Nullable Object> stored() {
        List<@Nullable Object> fields = Arrays.asList(
                app,
                id,
                slot,
                perMinute,
                open,
                lasting,
                uses,
                startMillis,
                starting,
                routed,
                trouble,
                troubleMillis,
                saved,
                ownFault);
        return fields.subList(
                0, fields.size() - (ownFault != null ? 0 : saved != null ? 1 : troubleMillis != null ? 2 : 3));
    }

    /** Whether it only says that the list of apps in trouble is cut. */
    public boolean standsForTheRest() {
        return app.equals(THE_REST);
    }

    /** How many apps. The number of the rest is the first word of their trouble, in every release. */
    public long standsFor() {
        return standsForTheRest() && trouble != null
                ? requireNonNullElse(Longs.tryParse(trouble.substring(0, Math.max(0, trouble.indexOf(' ')))), 1L)
                : 1;
    }

    private static AppLoad theRest(List<AppLoad> left) {
        long count = left.stream().mapToLong(AppLoad::standsFor).sum();
        return new AppLoad(
                THE_REST,
                null,
                left.getFirst().slot,
                0,
                0,
                0,
                count + " more apps are failing, which only the box's log names",
                null);
    }

    /**
     * Every beat carries the list, so it is bounded in bytes, and the less busy apps are named only for a reason. No reason
     * takes another's room. The busiest come first.
     */
    public static List<AppLoad> worthListing(List<AppLoad> all) {
        List<AppLoad> busiest = all.stream()
                .sorted(Comparator.comparingInt(AppLoad::perMinute).reversed())
                .toList();
        List<AppLoad> troubled =
                busiest.stream().filter(load -> load.trouble != null).toList();
        var listed = new LinkedHashSet<>(busiest.subList(0, Math.min(ALWAYS_LISTED, busiest.size())));
        listed.addAll(fitting(busiest, MOST_BYTES_FOR_HEIRS));
        listed.addAll(costliest(busiest, load -> load.uses.mebibytes()));
        listed.addAll(costliest(busiest, load -> load.uses.milliCores()));
        listed.addAll(fitting(troubled, MOST_BYTES_FOR_A_REASON));
        listed.addAll(fitting(busiest.stream().filter(load -> load.lasting > 0).toList(), MOST_BYTES_FOR_A_REASON));
        List<AppLoad> left =
                troubled.stream().filter(load -> !listed.contains(load)).toList();
        if (!left.isEmpty()) {
            listed.add(theRest(left));
        }
        return List.copyOf(listed);
    }

    /**
     * Adds the apps that came to this box failing. One that is only starting here has not answered yet, so it gets a second entry.
     */
    public static List<AppLoad> withInherited(List<AppLoad> own, Stream<AppLoad> inherited) {
        Set<String> known = own.stream().map(AppLoad::app).collect(toSet());
        Set<String> troubled = own.stream()
                .filter(load -> load.trouble != null)
                .map(AppLoad::app)
                .collect(toCollection(HashSet::new));
        List<AppLoad> news = inherited
                .filter(load -> troubled.add(load.app))
                .map(load -> known.contains(load.app)
                        ? new AppLoad(load.app, null, load.slot, 0, 0, 0, load.trouble, load.troubleMillis)
                        : load)
                .toList();
        List<AppLoad> added = fitting(news, MOST_BYTES_FOR_A_REASON);
        List<AppLoad> left = Stream.concat(
                        own.stream().filter(AppLoad::standsForTheRest),
                        news.stream().skip(added.size()))
                .toList();
        return Stream.of(
                        own.stream().filter(load -> !load.standsForTheRest()),
                        added.stream(),
                        left.isEmpty() ? Stream.<AppLoad>empty() : Stream.of(theRest(left)))
                .flatMap(loads -> loads)
                .toList();
    }

    /** Adds those of the others that are not listed yet, as far as they fit. */
    public static List<AppLoad> withOthers(List<AppLoad> own, Stream<AppLoad> others) {
        Set<String> known = own.stream().map(AppLoad::app).collect(toSet());
        return Stream.concat(
                        own.stream(),
                        fitting(others.filter(load -> !known.contains(load.app)).toList(), MOST_BYTES_FOR_A_REASON)
                                .stream())
                .toList();
    }

    private static List<AppLoad> costliest(List<AppLoad> loads, ToLongFunction<AppLoad> cost) {
        return loads.stream()
                .sorted(Comparator.comparingLong(cost).reversed())
                .limit(COSTLIEST_LISTED)
                .toList();
    }

    private static List<AppLoad> fitting(List<AppLoad> loads, int room) {
        int count = 0;
        int bytes = 0;
        while (count < loads.size() && bytes < room) {
            bytes += Json.encode(loads.get(count)).length + 1;
            count += bytes < room ? 1 : 0;
        }
        return loads.subList(0, count);
    }

    public AppLoad olderBy(int seconds) {
        Routed later = routed == null ? null : routed.olderBy(seconds);
        return new AppLoad(
                app,
                id,
                slot,
                perMinute,
                open,
                lasting,
                uses,
                startMillis,
                starting,
                later,
                trouble,
                troubleMillis,
                saved,
                ownFault);
    }
}
