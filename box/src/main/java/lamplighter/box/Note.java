package lamplighter.box;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import lamplighter.apps.RequestNote;
import lamplighter.keeper.ToKeeper;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.runner.guard.ToAgent;

/** What the acting agent and a retired one tell each other, while the latter still carries requests. It is a stored format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
sealed interface Note {
    /** The first from each agent that takes over. */
    record TookOver() implements Note {}

    /** Replies may leave until then. */
    record LeaseExtended(String incarnation, LocalTick until) implements Note {}

    record OfRequest(RequestNote note) implements Note {}

    /** From the retired agent, for {@link GuardLink#ifUnharmed}. */
    record AskUnharmed(int run) implements Note {}

    /** From the retired agent, whose replies still wait for saves. */
    record ForKeeper(ToKeeper order) implements Note {}

    record FromGuard(ToAgent news) implements Note {}
}
