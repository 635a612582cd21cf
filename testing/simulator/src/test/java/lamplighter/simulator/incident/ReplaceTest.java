package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.hosts.Assignment;
import lamplighter.simulator.fleet.Answer;
import org.junit.jupiter.api.Test;

/** {@code hosts add --replace} is a planned move, so requests wait through it. */
class ReplaceTest extends Incident {
    @Test
    void noRequestIsRefusedThoughTheNewAppsSlotHasYetToBeClaimed() {
        open(4, 1);
        var answers = new ArrayList<CompletableFuture<Answer>>();

        for (int move = 0; move < 10; move++) {
            fleet.operator().add(List.of(new Assignment(SHOP, "app-" + move)), true);
            for (int request = 0; request < 50; request++) {
                answers.add(send(false));
                runFor(0.1);
            }
        }

        assertThat(answers.stream().map(this::await))
                .noneMatch(answer -> answer instanceof Answer.Refused || answer instanceof Answer.Failed);
    }
}
