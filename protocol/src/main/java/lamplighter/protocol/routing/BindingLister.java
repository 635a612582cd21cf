package lamplighter.protocol.routing;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.calls.RetriedReads;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterFollower;

/** Lists the bindings and tells each owner the tags of its own, so that one request checks a thousand of them. */
final class BindingLister {
    private final Context context;
    private final RosterFollower follower;
    private final Routes routes;

    BindingLister(Context context, RosterFollower follower, Routes routes) {
        this.context = context;
        this.follower = follower;
        this.routes = routes;
    }

    /** Twice in each of the owners' rounds, so that they need not read in between. */
    void start() {
        Roster roster = follower.roster();
        context.after(roster.timings().bindingRound(roster.slots()).dividedBy(2), this::list);
    }

    private void list() {
        if (context.bucketHealth().strained(context.now())) {
            start();
            return;
        }
        var tags = new HashMap<String, String>();
        RetriedReads.list(context, Binding.PREFIX, page -> {
            page.entries().forEach(entry -> tags.put(entry.key(), entry.tag().value()));
            if (page.continuation() == null) {
                tellOwners(tags);
                start();
            }
        });
    }

    private void tellOwners(Map<String, String> tags) {
        var byOwner = new LinkedHashMap<BoxSession, Map<Integer, String>>();
        for (int slot = 0; slot < follower.roster().slots(); slot++) {
            Routes.Entry route = routes.get(slot);
            if (route != null && route.hasHolder()) {
                byOwner.computeIfAbsent(route.session(), _ -> new TreeMap<>())
                        .put(slot, tags.getOrDefault(Binding.key(slot), ""));
            }
        }
        byOwner.forEach((owner, own) -> owner.send(new ToBox.Listed(own)));
    }
}
