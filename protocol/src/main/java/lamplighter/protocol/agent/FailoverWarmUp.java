package lamplighter.protocol.agent;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import lamplighter.protocol.kernel.Signer;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.link.Wire;
import lamplighter.protocol.state.roster.Change;
import lamplighter.protocol.state.roster.Departure;
import lamplighter.protocol.state.roster.ExpectedRoster;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.ProgressMark;
import lamplighter.protocol.state.roster.Receipt;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.RosterUpdate;
import lamplighter.protocol.state.roster.Signed;

/** Handles the receipts and a binding of a made-up cluster once, so that a first failover does not wait for codecs to be built. */
public final class FailoverWarmUp {
    private FailoverWarmUp() {}

    /** It sends nothing and keeps nothing, so any thread may run it. */
    public static void run(Profile profile, Signer key) {
        var never = new StoreTime(0);
        var self = new Member(1, "", 1, profile, BoxState.SERVING);
        var gone = new Departure(1, "", "", 1, never, "");
        Change start = Change.restarting(0, Settings.DEFAULT, 1, Set.of());
        Change join =
                Change.ofMembers(List.of(gone), List.of(self), new TreeMap<>()).withHeirs(new int[] {0, 1});
        Roster roster = Roster.EMPTY.next(start).next(join);
        var watch = new ProgressMark.Watch("", 0, 0, ProgressMark.Order.FORWARD, never);
        RosterHead head = RosterHead.fresh("", "", never, start)
                .with(join, "", never)
                .marked(new ProgressMark(never, List.of(new ProgressMark.Silent(1, 0, watch, null))));

        var update = new RosterUpdate(Signed.by(self, key, Receipt.Revision.of(head)), head.steps(), head.progress());
        Signed seals = Signed.by(self, key, new Receipt.Seals("", 0, List.of(gone), new TreeMap<>(Map.of(0, 2))));
        var _ = Wire.encode(new ToEdge.RosterQuery(0, 0, 0, false));
        var _ = Wire.toBox(Wire.encode(new ToBox.RosterAnswer(0, update)));
        var _ = Wire.toBox(Wire.encode(new ToBox.Sealed(seals)));
        var _ = update.receipt().read(Receipt.Revision.class, head);

        // A new slot is claimed unread, so a box may never have decoded one.
        Binding binding = Binding.blank(0, "", never)
                .next("")
                .claim(self.asOwner(), roster, "", never)
                .finish();
        var _ = Binding.decode(0, binding.replacing(null).body());

        var expected = new ExpectedRoster(() -> roster);
        seals.read(Receipt.Seals.class, head)
                .filter(read -> expected.isNewsFor(2, read) && seals.isByMemberOf(roster, key))
                .ifPresent(expected::add);
    }
}
