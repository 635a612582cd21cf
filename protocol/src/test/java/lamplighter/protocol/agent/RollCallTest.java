package lamplighter.protocol.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.Fleets;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.ReachReports;
import lamplighter.protocol.state.link.ToBox;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;
import org.junit.jupiter.api.Test;

/** The bucket holds an edge's complaint of the box, which the edge also tells it of. The edge is further away than the bucket. */
class RollCallTest {
    private static final ToBox.Reach FAILS = new ToBox.Reach(false, true, ToBox.Pace.USUAL, 1);
    private static final ToBox.Reach WORKS = new ToBox.Reach(true, true, ToBox.Pace.USUAL, 1);

    private final TestWorld world = new TestWorld(1);
    private final Context context = world.machine("box").context();
    private final Roster roster = Fleets.placed(4, 4);
    private final List<Set<String>> verdicts = new ArrayList<>();
    private final RollCall call = new RollCall(context, new Host());
    private ToBox.Reach edgesView = FAILS;

    /** The edge answers the first ping before it has heard the box's word. */
    @Test
    void aBoxThatWakesFromAPauseTakesNoOldComplaintForNews() {
        complain();
        edgesView = WORKS;

        world.runFor(Duration.ofSeconds(3));

        assertThat(verdicts).isEmpty();
    }

    @Test
    void oneThatTheEdgeKeepsUpStands() {
        complain();

        world.runFor(Duration.ofSeconds(1));

        assertThat(verdicts).containsExactly(Set.of("edge"));
    }

    private void complain() {
        var report = new ReachReports.Report(now(), roster.floor(), List.of(1), List.of(1L));
        world.store(
                EdgeDirectory.KEY, Json.encode(EdgeDirectory.Listing.in(null).withReports(Map.of("edge", report))));
        call.heard("edge", FAILS);
    }

    private StoreTime now() {
        var read = new CompletableFuture<GetResult>();
        context.bucket().get(EdgeDirectory.KEY, null, read::complete);
        return ((GetResult.Missing) world.await(read)).now();
    }

    private final class Host implements RollCall.Host {
        @Override
        public void pingOne() {
            pingAll();
        }

        @Override
        public void pingAll() {
            ToBox.Reach answer = edgesView;
            context.after(Duration.ofMillis(300), () -> call.heard("edge", answer));
        }

        @Override
        public Roster roster() {
            return roster;
        }

        @Override
        public Profile profile() {
            return self().profile();
        }

        @Override
        public Member self() {
            return roster.members().getFirst();
        }

        @Override
        public void reachChanged() {
            verdicts.add(call.complainants());
        }
    }
}
