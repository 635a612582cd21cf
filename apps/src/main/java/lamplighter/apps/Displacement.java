package lamplighter.apps;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Spans;

/**
 * Chooses the apps that sleep when a box is short of room: idle ones, and then the least used.
 *
 * <p>An app in use gives way to apps that are used twice as much, which cannot go round in a circle. It also does so for anybody
 * while it rests, but only until the box has spent its allowance on the restarts that this causes. So a box that is briefly
 * full serves everyone, and one that stays full does not thrash.
 */
final class Displacement {
    private static final int OUTBIDS_BY = 2;

    /** For each core: a twentieth of its time. */
    private static final double RESTART_SECONDS_PER_MINUTE = 3;

    private record Tenant(App app, Activity.Use use, double perMinute, long bytes) {
        boolean mayBeOutbid() {
            return use == Activity.Use.IDLE || !app.activity().isFresh();
        }

        double price() {
            return use == Activity.Use.IDLE ? 0 : OUTBIDS_BY * perMinute;
        }
    }

    private final Machine machine;
    private final ToLongFunction<App> sizes;
    private final Scheduler clock;
    private final RecentCount restartSeconds = new RecentCount(Duration.ofMinutes(1));
    private final Set<App> shutOut = new LinkedHashSet<>();

    Displacement(Machine machine, ToLongFunction<App> sizes, Scheduler clock) {
        this.machine = machine;
        this.sizes = sizes;
        this.clock = clock;
    }

    void ready(App app) {
        shutOut.remove(app);
    }

    /** Frees that many bytes for the app, and at least one place, and returns who gave way. Nobody does unless that is enough. */
    List<App> makeWay(App app, Collection<App> awake, long bytes) {
        shutOut.removeIf(other -> other.equals(app) || !other.isTurnedAway());
        List<Tenant> tenants = inOrder(awake, Activity.Use.IN_USE);
        double bid = app.isAlwaysOn() ? Double.MAX_VALUE : app.demand.usualRate();
        List<App> leaving = outbid(tenants, bid, bytes, 0)
                .or(() -> outbidTogether(tenants, bid, bytes))
                .or(() -> outbid(
                        tenants,
                        bid,
                        bytes,
                        RESTART_SECONDS_PER_MINUTE * machine.cores() - restartSeconds.at(clock.now())))
                .orElse(List.of());
        if (leaving.isEmpty()) {
            shutOut.add(app);
        }
        leaving.forEach(App::giveWay);
        return leaving;
    }

    /** Frees the first amount of idle apps, or the second of any that have no request. Returns how much it has freed. */
    long free(Collection<App> awake, long ofIdle, long ofAny) {
        long freed = 0;
        for (Tenant tenant : inOrder(awake, Activity.Use.AT_WORK)) {
            if (freed >= (tenant.use() == Activity.Use.IDLE ? ofIdle : ofAny)) {
                break;
            }
            freed += tenant.bytes();
            tenant.app().giveWay();
        }
        return freed;
    }

    /** @param allowance seconds of restarts for resting apps that the bid does not cover */
    private Optional<List<App>> outbid(List<Tenant> tenants, double bid, long bytes, double allowance) {
        var leaving = new ArrayList<App>();
        long lacking = bytes;
        double left = bid;
        double spent = 0;
        for (Tenant tenant : tenants) {
            if (tenant.mayBeOutbid() && tenant.price() <= left) {
                left -= tenant.price();
            } else if (spent < allowance && tenant.app().activity().isResting()) {
                spent += Spans.seconds(tenant.app().activity().startTook());
            } else {
                continue;
            }
            leaving.add(tenant.app());
            lacking -= tenant.bytes();
            if (lacking <= 0) {
                restartSeconds.add(spent, clock.now());
                return Optional.of(leaving);
            }
        }
        return Optional.empty();
    }

    /** One large app may be keeping out many small ones. Those that would fit in its room add to the bid, once. */
    private Optional<List<App>> outbidTogether(List<Tenant> tenants, double bid, long bytes) {
        for (Tenant tenant : bytes > 0 ? tenants : List.<Tenant>of()) {
            var fitting = new ArrayList<App>();
            long spare = tenant.bytes() - bytes;
            for (App other : shutOut) {
                if (sizes.applyAsLong(other) <= spare) {
                    spare -= sizes.applyAsLong(other);
                    fitting.add(other);
                }
            }
            if (spare >= 0
                    && tenant.mayBeOutbid()
                    && tenant.price()
                            <= bid
                                    + fitting.stream()
                                            .mapToDouble(other -> other.demand.usualRate())
                                            .sum()) {
                fitting.forEach(shutOut::remove);
                return Optional.of(List.of(tenant.app()));
            }
        }
        return Optional.empty();
    }

    private List<Tenant> inOrder(Collection<App> awake, Activity.Use most) {
        return awake.stream()
                .map(app -> new Tenant(app, app.demand.use(), app.demand.usualRate(), sizes.applyAsLong(app)))
                .filter(tenant -> tenant.use().compareTo(most) <= 0)
                .sorted(Comparator.comparing(Tenant::use).thenComparingDouble(Tenant::perMinute))
                .toList();
    }
}
