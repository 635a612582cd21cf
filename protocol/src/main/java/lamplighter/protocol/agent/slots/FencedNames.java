package lamplighter.protocol.agent.slots;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Route;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.Order;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.Catalog;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.protocol.state.catalog.Range;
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

    /** @param names each that was fenced above the base, with its latest fence */
    private record Known(long base, Map<String, Long> names) {
        boolean spares(Route route) {
            String wildcard = Hostname.wildcardOver(route.hostname());
            return route.catalog() >= names.getOrDefault(route.hostname(), base)
                    && (wildcard == null || route.catalog() >= names.getOrDefault(wildcard, base));
        }
    }

    /** Only of apps that have an order or a fence of their own in the binding, which are few. */
    private final Map<AppId, Known> known = new ConcurrentHashMap<>();

    /** Any thread may ask. A wake with no visitor has no hostname, and obeys the whole fence. */
    boolean admit(Route route, Binding binding) {
        AppId app = route.app().id();
        if (route.catalog() >= binding.fenceOf(app)) {
            return true;
        } else if (route.hostname().isEmpty()
                || route.catalog() < binding.fences().all()) {
            return false;
        }
        return knownOf(app, binding).spares(route) && binding.orders().stream().noneMatch(order -> bars(order, route));
    }

    private static boolean bars(Order order, Route route) {
        return order instanceof Order.Fencing fencing
                && fencing.app().equals(route.app().id())
                && (!(order instanceof Order.Fence fence) || fence.covers(route));
    }

    private Known knownOf(AppId app, Binding binding) {
        return known.getOrDefault(app, new Known(binding.fences().of(app), Map.of()));
    }

    /** @param catalog has the slot's rows, and is at least as new as the fence; null if there is none such */
    void note(Order.Fence fence, @Nullable Catalog catalog, Binding binding) {
        AppRow row = catalog == null
                ? null
                : AppRow.among(catalog.rowsIn(Range.ofSlot(binding.slot()))
                        .filter(any -> any instanceof AppRow app
                                && app.id().equals(fence.app())
                                && app.slot() == binding.slot())
                        .toList());
        if (catalog == null || row == null || row.status() != AppRow.Status.LIVE) {
            forget(fence, binding);
            return;
        }
        Known before = knownOf(fence.app(), binding);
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
        keep(fence.app(), new Known(base, names), binding);
    }

    /** All older routes are refused, whatever is noted while this order is still in the binding. */
    void forget(Order.Fencing order, Binding binding) {
        keep(order.app(), new Known(Math.max(order.version(), binding.fenceOf(order.app())), Map.of()), binding);
    }

    private void keep(AppId app, Known fenced, Binding binding) {
        var current = new HashSet<>(binding.fences().apps().keySet());
        for (Order order : binding.orders()) {
            if (order instanceof Order.Fencing fencing) {
                current.add(fencing.app());
            }
        }
        known.keySet().retainAll(current);
        known.put(app, fenced);
    }
}
