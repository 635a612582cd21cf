package lamplighter.operator.volumes;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.Progress;
import lamplighter.operator.apps.AppMove;
import lamplighter.operator.apps.AppRestart;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Sender;
import org.junit.jupiter.api.Test;

/** A command that is interrupted anywhere, and repeated with its request id, acts once and on the app that it first found. */
class InterruptedRequestsTest extends WithVolumes {
    private static Context withId(Context context, int id) {
        return context.sentBy(new Sender(() -> true, () -> Duration.ZERO, new Conditions(List.of(), "request " + id)));
    }

    @Test
    void aRestartActsOnce() {
        boolean wasInterrupted = true;
        for (int calls = 1; wasInterrupted; calls++) {
            int id = calls;
            cluster.serving(SHOP);
            cluster.restarted.clear();

            wasInterrupted = interrupt(calls, context -> AppRestart.run(withId(context, id), SHOP, ofMinutes(2)));
            world.await(AppRestart.run(withId(cluster.context, id), SHOP, ofMinutes(2)));

            assertThat(cluster.restarted).as("after %d calls", calls).containsExactly(SHOP);
        }
    }

    @Test
    void aMoveToAnyBoxActsOnce() {
        boolean wasInterrupted = true;
        for (int calls = 1; wasInterrupted; calls += 3) {
            int id = calls;
            String from = cluster.explain(SHOP).slotStatus().server().box();

            wasInterrupted = interrupt(calls, context -> move(withId(context, id)));
            world.await(move(withId(cluster.context, id)));
            cluster.settle();

            assertThat(cluster.explain(SHOP).slotStatus().server().box())
                    .as("after %d calls", calls)
                    .isNotEqualTo(from);
        }
    }

    private static CompletableFuture<?> move(Context context) {
        return AppMove.run(context, SHOP, null, ofMinutes(2), Progress.NONE);
    }

    @Test
    void anImportNeverReachesTheNextAppOfItsName() {
        var _ = commands(withId(cluster.context, 1), SHOP).replace(_ -> _ -> new CompletableFuture<>());
        world.runFor(ofSeconds(10));
        world.await(cluster.changes.deleteApp(SHOP));
        cluster.add(SHOP, null);
        define(SHOP);

        assertThatThrownBy(() -> world.await(
                        commands(withId(cluster.context, 1), SHOP).replace(_ -> uploadOf("the first customer's"))))
                .hasMessageContaining("deleted since");
    }
}
