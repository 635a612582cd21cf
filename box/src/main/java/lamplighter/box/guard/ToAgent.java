package lamplighter.box.guard;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import lamplighter.box.process.Ending;

/** What a guard tells its agent. */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
sealed interface ToAgent {
    /** Answers a ping, and the set-up. */
    record Alive() implements ToAgent {}

    record Started(int run, String address) implements ToAgent {}

    /** Answers the run's oldest open {@link ToGuard.Confirm}. */
    record Confirmed(int run, boolean stillRuns) implements ToAgent {}

    /** No process of the run is left. */
    record Gone(int run, Ending ending) implements ToAgent {}
}
