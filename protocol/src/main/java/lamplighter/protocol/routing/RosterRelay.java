package lamplighter.protocol.routing;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.roster.Receipt;
import lamplighter.protocol.state.roster.RosterFollower;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.RosterUpdate;
import lamplighter.protocol.state.roster.Signed;
import org.jspecify.annotations.Nullable;

/**
 * Carries wardens' receipts to the boxes (rule 13). They come over a link that is pinned to their signer's key, so the edge
 * checks no signature itself. It also carries notes between owners and their standing heirs.
 */
final class RosterRelay {
    private record Newest(Receipt.Revision signed, RosterUpdate update) {}

    /** A read can show a write before its writer has the reply. An operator's write has no receipt. */
    private static final Duration RECEIPT_FOLLOWS_WITHIN = Duration.ofMillis(150);

    private final Context context;
    private final RosterFollower follower;
    private final BoxSessions sessions;
    private final SeenVersions seen;
    private final Demand demand;

    /** From members that asked about an epoch which the edge had read before its receipt came. */
    private final Map<BoxSession, ToEdge.RosterQuery> askedTooSoon = new LinkedHashMap<>();

    private Scheduler.Timer patience = Scheduler.Timer.NONE;
    private @Nullable Newest newest;

    RosterRelay(Context context, RosterFollower follower, BoxSessions sessions, SeenVersions seen, Demand demand) {
        this.demand = demand;
        this.context = context;
        this.seen = seen;
        this.follower = follower;
        this.sessions = sessions;
    }

    void received(BoxSession from, ToEdge.ForRelay message) {
        RosterHead head = follower.head();
        if (head == null) {
            return;
        }
        switch (message) {
            case ToEdge.RosterWritten(var update) ->
                update.receipt().read(Receipt.Revision.class, head).ifPresent(signed -> written(signed, update));
            case ToEdge.Sealed(var receipt) ->
                receipt.read(Receipt.Seals.class, head).ifPresent(seals -> tellHeirs(seals, receipt));
            case ToEdge.ForMember(var to, var note) ->
                sessions.tell(List.of(to), new ToBox.FromMember(from.member.number(), note));
            case ToEdge.RosterQuery query -> {
                if (!query.withMark() && (newest == null || newest.signed.epoch() < head.epoch())) {
                    hold(from, query);
                } else {
                    reply(from, query);
                }
            }
        }
    }

    /** An empty answer sends its box to the bucket, and in a mass failover every box asks at once. */
    private void hold(BoxSession from, ToEdge.RosterQuery query) {
        if (askedTooSoon.isEmpty()) {
            patience = context.after(RECEIPT_FOLLOWS_WITHIN, this::replyToHeld);
        }
        askedTooSoon.put(from, query);
    }

    private void replyToHeld() {
        patience.cancel();
        askedTooSoon.forEach(this::reply);
        askedTooSoon.clear();
    }

    private void reply(BoxSession to, ToEdge.RosterQuery query) {
        to.send(new ToBox.RosterAnswer(query.serial(), answer(query, requireNonNull(follower.head()))));
    }

    private void tellHeirs(Receipt.Seals seals, Signed receipt) {
        var slotsByHeir = new LinkedHashMap<Integer, List<Integer>>();
        seals.heirs()
                .forEach((slot, heir) -> slotsByHeir
                        .computeIfAbsent(heir, _ -> new ArrayList<>())
                        .add(slot));
        slotsByHeir.forEach((heir, slots) -> sessions.tell(
                List.of(heir),
                new ToBox.Sealed(receipt, seen.of(slots), seen.volumesOf(slots), demand.busiestFirst(slots))));
    }

    private void written(Receipt.Revision signed, RosterUpdate update) {
        if (newest == null || signed.revision() > newest.signed.revision()) {
            newest = new Newest(signed, update);
        }
        follower.accept(update, _ -> true);
        follower.reach(signed.epoch(), () -> {});
        if (signed.epoch() >= follower.roster().epoch()) {
            replyToHeld();
        }
    }

    private @Nullable RosterUpdate answer(ToEdge.RosterQuery query, RosterHead head) {
        List<RosterHead.Step> steps = head.steps();
        long base = head.epoch() - steps.size();
        if (newest == null
                || follower.damage() != null
                || newest.signed.revision() <= query.revision()
                || query.epoch() < base
                || query.epoch() > newest.signed.epoch()
                || newest.signed.epoch() > head.epoch()) {
            return null;
        }
        return new RosterUpdate(
                newest.update.receipt(),
                steps.subList((int) (query.epoch() - base), (int) (newest.signed.epoch() - base)),
                query.withMark() ? newest.update.mark() : null);
    }
}
