package lamplighter.protocol.state.link;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import lamplighter.protocol.state.beat.AppLoad;

/**
 * What a box tells edges of the apps whose requests fail on it. It decides nothing, and is only shown.
 *
 * @param named the few that have failed for longest
 */
public record FailingApps(long count, List<App> named) {
    public static final FailingApps NONE = new FailingApps(0, List.of());
    public static final int MOST_NAMED = 12;

    /** @param millis for how long it has failed */
    public record App(String app, String why, long millis) {}

    public static FailingApps among(List<AppLoad> loads) {
        List<AppLoad> failing =
                loads.stream().filter(load -> load.trouble() != null).toList();
        return new FailingApps(
                failing.stream().mapToLong(AppLoad::standsFor).sum(),
                failing.stream()
                        .filter(load -> !load.standsForTheRest())
                        .map(load -> new App(
                                load.app(),
                                Objects.requireNonNull(load.trouble()),
                                Objects.requireNonNullElse(load.troubleMillis(), 0L)))
                        .sorted(Comparator.comparingLong(App::millis).reversed())
                        .limit(MOST_NAMED)
                        .toList());
    }

    public FailingApps olderBy(Duration time) {
        return new FailingApps(
                count,
                named.stream()
                        .map(one -> new App(one.app, one.why, one.millis + time.toMillis()))
                        .toList());
    }

    /** Whether more than time has passed between the two. */
    public boolean differsFrom(FailingApps other) {
        return count != other.count || !causes().equals(other.causes());
    }

    private Set<App> causes() {
        return named.stream().map(one -> new App(one.app, one.why, 0)).collect(Collectors.toSet());
    }
}
