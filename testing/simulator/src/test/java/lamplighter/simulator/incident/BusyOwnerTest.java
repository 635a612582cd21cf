package lamplighter.simulator.incident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.hosts.Assignment;
import lamplighter.simulator.fleet.Answer;
import lamplighter.simulator.fleet.Command;
import org.junit.jupiter.api.Test;

/** An app commits flat out, so its binding changes several times while a distant operator reads and writes it once. */
class BusyOwnerTest extends Incident {
    private final List<CompletableFuture<Answer>> answers = new ArrayList<>();

    @Test
    void itIsRestarted() {
        open(2, 1);

        completeUnderLoad(fleet.operator().restartApp(SHOP));
    }

    @Test
    void itGivesUpAHostname() {
        open(2, 1);
        complete(fleet.operator().add(List.of(new Assignment("alias.example", SHOP)), false));
        edge().uplink().slow(seconds(0.4), FOR_GOOD);

        completeUnderLoad(fleet.operator().add(List.of(new Assignment("alias.example", "other")), true));
    }

    private void completeUnderLoad(Command command) {
        command.uplink().slow(seconds(0.4), FOR_GOOD);
        for (int request = 0; request < 400 && !command.isOver(); request++) {
            answers.add(send(true));
            runFor(0.05);
        }

        assertThat(command.succeeded()).as("the command succeeded within 20 s").isTrue();
        assertThat(answers.stream().map(this::await)).allMatch(Answer.Served.class::isInstance);
    }
}
