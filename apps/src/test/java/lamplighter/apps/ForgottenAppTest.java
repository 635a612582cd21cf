package lamplighter.apps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import lamplighter.protocol.agent.slots.AppTenure.State;
import lamplighter.protocol.agent.slots.Want;
import lamplighter.protocol.state.beat.AppLoad;
import org.junit.jupiter.api.Test;

/** A box forgets an app that has long had no visitor and takes no room. */
class ForgottenAppTest {
    private final TestBox box = new TestBox();
    private final TestBox.TestApp job = box.app("job");

    @Test
    void aReadThatEndsAfterThatStartsNoRunWhichTheBoxDoesNotKnowOf() {
        Consumer<Consumer<State>> atOnce = job.reads;
        List<Consumer<State>> slow = new ArrayList<>();
        job.reads = reply -> reply.accept(new State.HeldBack("it harms boxes"));
        box.apps.wake(job, Want.VISITOR, 0);
        box.pass(5);
        job.reads = slow::add;
        for (int second = 0; second < AppLoad.FORGOTTEN_AFTER.toSeconds() + 5; second++) {
            box.pass(1);
        }
        assertThat(slow).hasSize(1);

        job.reads = atOnce;
        slow.forEach(atOnce);
        box.pass(1);
        job.visit();
        box.pass(1);

        assertThat(box.awake()).containsExactly("job");
        assertThat(job.answers).containsExactly("200 from version 0");
    }
}
