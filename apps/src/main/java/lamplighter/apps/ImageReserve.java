package lamplighter.apps;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.kernel.time.Spans;
import lamplighter.protocol.state.app.AppImage;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the images that this box keeps as a standing heir: in order, one at a time from each source, and none begins while
 * orphans need the machine. The store of images bounds their share of the disk, and refuses a fetch beyond it.
 */
final class ImageReserve {
    /** The store gives up a kept image when apps need the room. Checking one that it still has asks no registry. */
    private static final Duration CHECK_EVERY = Duration.ofMinutes(5);

    private static final Duration FIRST_RETRY = Duration.ofSeconds(5);
    private static final Duration TICK = Duration.ofSeconds(1);

    private record Next(LocalTick at, Duration retry) {}

    private static final Next AT_ONCE = new Next(LocalTick.LONG_AGO, FIRST_RETRY);

    private final Preparer.Fetch images;
    private final BooleanSupplier hasOrphans;
    private final Scheduler traffic;
    private final AppEvents events;
    private final Set<String> busySources = new HashSet<>();

    // These go by each image's key.
    private final Map<String, AppImage> wanted = new LinkedHashMap<>();
    private final Map<String, Next> next = new HashMap<>();
    private final Map<String, Boolean> fetched = new ConcurrentHashMap<>();

    /** What this box has found its own image to be, for each app that names none. */
    private final Map<String, String> builds = new HashMap<>();

    private Timer tick = Timer.NONE;

    ImageReserve(Preparer.Fetch images, BooleanSupplier hasOrphans, Scheduler traffic, AppEvents events) {
        this.hasOrphans = hasOrphans;
        this.images = images;
        this.traffic = traffic;
        this.events = events;
    }

    /** For each {@linkplain AppImage#key key} that has been tried, whether the box has that image. Any thread may ask. */
    Map<String, Boolean> fetched() {
        return fetched;
    }

    /** @param mostWantedFirst replaces the last list */
    void keep(List<AppImage> mostWantedFirst) {
        wanted.clear();
        mostWantedFirst.forEach(image -> wanted.putIfAbsent(image.key(), image));
        next.keySet().retainAll(wanted.keySet());
        fetched.keySet().retainAll(wanted.keySet());
        builds.keySet().retainAll(wanted.keySet());
        keepBuilds();
        fetchDue();
    }

    private void keepBuilds() {
        images.keep(wanted.values().stream()
                .flatMap(image -> Stream.ofNullable(image.image().isEmpty() ? builds.get(image.key()) : image.digest()))
                .distinct()
                .toList());
    }

    private void resolved(AppImage image, @Nullable String digest) {
        if (image.image().isEmpty() && digest != null && wanted.containsKey(image.key())) {
            boolean isNew = !builds.containsValue(digest);
            builds.put(image.key(), digest);
            if (isNew) {
                keepBuilds();
            }
        }
    }

    /** Another agent has taken the guard over. */
    void passOn() {
        wanted.clear();
    }

    private void fetchDue() {
        for (AppImage image : hasOrphans.getAsBoolean() ? List.<AppImage>of() : List.copyOf(wanted.values())) {
            if (next.getOrDefault(image.key(), AT_ONCE).at().isBefore(traffic.now())
                    && busySources.add(image.asDefinition().imageSource())) {
                fetch(image);
            }
        }
        tick.cancel();
        tick = wanted.isEmpty() ? Timer.NONE : traffic.after(TICK, this::fetchDue);
    }

    private void fetch(AppImage image) {
        String key = image.key();
        images.fetch(
                image.app(),
                image.asDefinition(),
                Urgency.STANDING,
                found -> resolved(image, found.digest()),
                failure -> {
                    busySources.remove(image.asDefinition().imageSource());
                    if (wanted.containsKey(key)) {
                        Duration retry = next.getOrDefault(key, AT_ONCE).retry();
                        next.put(
                                key,
                                failure.isEmpty()
                                        ? new Next(traffic.now().plus(CHECK_EVERY), FIRST_RETRY)
                                        : new Next(
                                                traffic.now().plus(retry),
                                                Spans.min(CHECK_EVERY, retry.multipliedBy(2))));
                        if (!Boolean.valueOf(failure.isEmpty()).equals(fetched.put(key, failure.isEmpty()))) {
                            events.standsBy(image.app().name(), failure);
                        }
                    }
                    traffic.execute(this::fetchDue);
                });
    }
}
