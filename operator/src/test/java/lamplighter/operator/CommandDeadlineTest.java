package lamplighter.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.status.Status;
import lamplighter.protocol.TestCluster;
import lamplighter.protocol.TestWorld;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterHead;
import org.junit.jupiter.api.Test;

class CommandDeadlineTest {
    private static final Failure NO_BUCKET = new Failure(Failure.Kind.REJECTED, "404 NoSuchBucket", true);

    private final TestCluster cluster = new TestCluster(1, 4);
    private final TestWorld world = cluster.world;

    @Test
    void aRejectionThatMayPassIsAnOutageOnceTheBucketHasAnswered() {
        var session = new Session(cluster.context);
        world.await(session.run(Session::roster));

        world.failWith(NO_BUCKET);
        CompletableFuture<Roster> roster = session.run(Session::roster);
        world.runFor(Duration.ofSeconds(15));
        world.failWith(null);

        assertThat(world.await(roster).members()).isEmpty();
    }

    @Test
    void aLaterStepIsAsPatientAsTheFirst() {
        Context command = world.context("command");
        world.await(Session.once(command, Session::roster));

        world.failWith(new Failure(Failure.Kind.UNAVAILABLE, "500 InternalError"));
        CompletableFuture<Roster> roster = Session.once(command, Session::roster);
        world.runFor(Duration.ofSeconds(18));
        world.failWith(null);

        assertThat(world.await(roster).members()).isEmpty();
    }

    @Test
    void aCallThatKeepsFailingEndsTheCommandThoughOthersAreAnswered() {
        world.hideFromGets(RosterHead.KEY);

        assertThatThrownBy(cluster::status).hasMessageContaining("failed one request for 30 s: 404 for roster");
    }

    @Test
    void rejectionsWithAnswersBetweenThemDoNotAddUp() {
        var session = new Session(cluster.context);
        for (int i = 0; i < 5; i++) {
            world.takeCalls();
            world.failWith(new Failure(Failure.Kind.REJECTED, "403 AccessDenied"));
            CompletableFuture<Roster> roster = session.run(Session::roster);
            world.runUntil(() -> !world.takeCalls().isEmpty());
            world.failWith(null);
            assertThat(world.await(roster).members()).isEmpty();
        }
    }

    @Test
    void aBucketThatWasNeverThereIsReportedQuickly() {
        LocalTick began = cluster.context.now();
        world.failWith(NO_BUCKET);

        assertThatThrownBy(() -> world.await(Status.read(world.context("command"), Progress.NONE)))
                .hasMessageContaining("NoSuchBucket");
        assertThat(cluster.context.now().since(began)).isLessThan(Duration.ofSeconds(3));
    }
}
