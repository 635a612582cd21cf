package lamplighter.protocol.agent.slots;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.Hostname;
import org.jspecify.annotations.Nullable;

/**
 * Which hostnames the recent fences of one holding were for, so that an edge which is behind still reaches an app by its other
 * names. Whatever is not known here is refused by the app's whole fence (rule 10).
 *
 * <p>Each fencing order is either {@linkplain #note noted} or makes its app {@linkplain #forget forgotten} before it leaves the
 * binding. Orders alone do not name all that has left: one that was lost may come again only after a later one has raised
 * the fence. Its names are leaving in the catalog until then, so a note takes those too.
 */
final class FencedNames {
    /** For each app. Beyond this the oldest go, and routes from before them are refused. */
    private static final int MOST_NAMES = 1024;

    /** A note costs a read of the catalog, so an app has them only for this long after a route from before its fence. */
    private static final Duration WANTED_FOR = Duration.ofMinutes(1);

    private record Want(AppRef app, LocalTick at) {}

    /** @param names each that was fenced above the base, with its latest fence */
    private record Known(long base, Map<String, Long> names) {
        boolean spares(Route route) {
            String wildcard = Hostname.wildcardOver(route.hostname());
            return route.catalog() >= names.getOrDefault(route.hostname(), base)
                    && (wildcard == null || route.catalog() >= names.getOrDefault(wildcard, base));
        }
    }

    private final Context context;
    private final Map<AppId, Want> wants = new ConcurrentHashMap<>();
    private final Map<AppId, Known> known = new ConcurrentHashMap<>();

    FencedNames(Context context) {
        this.context = context;
    }

    /** Any thread may ask. A wake with no visitor has no hostname, and obeys the whole fence. */
    boolean admit(Route route, Binding binding) {
        AppId app = route.app().id();
        if (route.catalog() >= binding.fenceOf(app)) {
            return true;
        } else if (route.hostname().isEmpty()
                || route.catalog() < binding.fences().all()) {
            return false;
        }
        wants.put(app, new Want(route.app(), context.now()));
        Known fenced = known.get(app);
        return fenced != null
                && fenced.spares(route)
                && binding.orders().stream().noneMatch(order -> bars(order, route));
    }

    private static boolean bars(Order order, Route route) {
        return order instanceof Order.Fencing fencing
                && fencing.app().equals(route.app().id())
                && (!(order instanceof Order.Fence fence) || fence.covers(route));
    }

    boolean isWanted(AppId app) {
        wants.values().removeIf(want -> context.elapsed(want.at(), WANTED_FOR));
        known.keySet().retainAll(wants.keySet());
        return wants.containsKey(app);
    }

    /** @param catalog has the slot's rows, and is at least as new as the fence; null if there is none such */
    void note(Order.Fence fence, @Nullable Catalog catalog, Binding binding) {
        Want want = wants.get(fence.app());
        AppRow row = want == null || catalog == null ? null : catalog.appIn(binding.slot(), want.app());
        if (catalog == null
                || row == null
                || row.status() != AppRow.Status.LIVE
                || fence.hostnames().isEmpty()) {
            forget(fence.app());
            return;
        }
        Known before = known.getOrDefault(fence.app(), new Known(binding.fenceOf(fence.app()), Map.of()));
        var names = new HashMap<>(before.names());
        Stream.concat(fence.hostnames().stream(), catalog.leaving(binding.slot(), row.name()).stream())
                .forEach(name -> names.merge(name, fence.version(), Math::max));
        long base = Math.max(
                before.base(),
                names.values().stream()
                        .sorted(Comparator.reverseOrder())
                        .skip(MOST_NAMES)
                        .findFirst()
                        .orElse(0L));
        names.values().removeIf(version -> version <= base);
        known.put(fence.app(), new Known(base, names));
    }

    void forget(AppId app) {
        known.remove(app);
    }
}
