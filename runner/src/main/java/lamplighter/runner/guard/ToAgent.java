package lamplighter.runner.guard;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import lamplighter.keeper.FromKeeper;
import lamplighter.protocol.state.link.OutputPage;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.Members;
import org.jspecify.annotations.Nullable;

/** What a guard tells its agent. As {@link ToGuard}, it is a stored format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public sealed interface ToAgent {
    /**
     * Answers a ping, and the set-up.
     *
     * @param isStuck whether the thread that starts and stops runs has long done nothing; null from a guard of 0.6.0
     */
    record Alive(@Nullable Boolean isStuck) implements ToAgent {}

    /**
     * Apps may run. Unless it is put off, the kernel kills the guard at this reading of CLOCK_BOOTTIME.
     *
     * @param sendFilter the id of the filter that lets their sockets send until then
     */
    record Thawed(long killAtNanos, @Nullable Integer sendFilter) implements ToAgent {}

    /** Apps are frozen, and no timer is set. A guard begins so. */
    record Frozen() implements ToAgent {}

    record HeldBack(int run, boolean isHeld) implements ToAgent {}

    record Resolved(int run, String digest, @Nullable List<String> volumes) implements ToAgent {}

    /** It has processes, but no address yet, as while a driver starts it. */
    record Spawned(int run, Members members) implements ToAgent {}

    record Started(int run, String address, Members members) implements ToAgent {}

    /** Answers {@link ToGuard.AskUnharmed}. */
    record Unharmed(int run) implements ToAgent {}

    /** Comes just before {@link Gone}: its sockets have yet to deliver what it wrote. */
    record StillSending(int run) implements ToAgent {}

    /** Follows {@link StillSending}: all has been delivered, or dropped. */
    record Silent(int run) implements ToAgent {}

    record Output(String question, OutputPage page) implements ToAgent {}

    record OfKeeper(FromKeeper news) implements ToAgent {}

    /** A run that was held can act from now on. One that has given up meanwhile is gone instead. */
    record Released(int run) implements ToAgent {}

    /** No process of the run is left. */
    record Gone(int run, Ending ending) implements ToAgent {}
}
