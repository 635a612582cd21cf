package lamplighter.operator.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lamplighter.operator.Progress;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.calls.Fanout;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.cluster.Cluster;
import lamplighter.protocol.state.roster.RosterHead;

/**
 * The copies of apps' state that a committed conversion has no more use for: those in the old bindings, and those under the roots of
 * attempts that did not commit. Nothing else would remove them when their app is deleted. Bindings are overwritten, which is all that an
 * operator's policy allows.
 *
 * @param session of the whole bucket
 */
record Leftovers(Session session, Progress progress) {
    private static final Pattern BINDING = Pattern.compile(OldBinding.PREFIX + "(\\d{1,7})");
    private static final Pattern UNDER_A_ROOT =
            Pattern.compile("(%s[^/]+/)(%s|%s).+".formatted(Cluster.CONVERTED, Binding.PREFIX, StatePage.PREFIX));

    /** It leaves all as it is unless a cluster has been converted, and lies under that root. */
    CompletableFuture<Void> remove(String root) {
        return OldRoster.slotsIfFenced(session.context())
                .thenCompose(slots -> Futures.object(session.context(), root + RosterHead.KEY)
                        .thenCompose(roster -> slots.isEmpty() || roster.isEmpty()
                                ? Futures.done()
                                : emptyOldBindings(slots.get()).thenCompose(_ -> emptyAttempts(root))));
    }

    private CompletableFuture<Void> emptyOldBindings(int open) {
        return Futures.list(session.context(), OldBinding.PREFIX).thenCompose(listing -> {
            var slots = new TreeSet<>(IntStream.range(0, open).boxed().toList());
            matching(listing, BINDING).forEach(key -> slots.add(Integer.valueOf(key.group(1))));
            return session.each(
                    slots, "Emptying old slots", progress, slot -> OldBinding.empty(session.context(), slot));
        });
    }

    private CompletableFuture<Void> emptyAttempts(String committed) {
        return Futures.list(session.context(), Cluster.CONVERTED).thenCompose(listing -> {
            var byRoot = new TreeMap<String, List<String>>();
            matching(listing, UNDER_A_ROOT)
                    .filter(key -> !key.group(1).equals(committed))
                    .forEach(key -> byRoot.computeIfAbsent(key.group(1), _ -> new ArrayList<>())
                            .add(key.group()));
            return Fanout.each(byRoot.entrySet(), 1, root -> emptyAttempt(root.getKey(), root.getValue()));
        });
    }

    /** A root whose roster has been amended has had a fleet. The object that names another may have been put back wrongly. */
    private CompletableFuture<Void> emptyAttempt(String root, List<String> keys) {
        Context context = session.context();
        return Futures.object(context, root + RosterHead.KEY).thenCompose(roster -> {
            boolean isUnused = roster.isEmpty()
                    || Json.decode(roster.get(), RosterHead.class)
                            .filter(head -> head.writes().size() == 1)
                            .isPresent();
            return session.each(
                    isUnused ? keys : List.<String>of(),
                    "Emptying an earlier attempt",
                    progress,
                    key -> key.startsWith(root + StatePage.PREFIX)
                            ? Futures.delete(context, key)
                            : Futures.amend(
                                    context,
                                    key,
                                    found -> found == null || OldObjects.isStandIn(found)
                                            ? Optional.empty()
                                            : Optional.of(OldObjects.standIn(context, key, found))));
        });
    }

    private static Stream<Matcher> matching(ListResult.Page listing, Pattern keys) {
        return listing.entries().stream()
                .map(entry -> keys.matcher(entry.key()))
                .filter(Matcher::matches);
    }
}
