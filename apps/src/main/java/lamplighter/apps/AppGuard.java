package lamplighter.apps;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.state.app.AppId;

/** What keeps a box's apps from running past its lease, even while the agent does not run (rule 7). */
public interface AppGuard {
    /** For apps that execute nothing between requests, which the gate alone stops. */
    AppGuard NONE = new AppGuard() {
        @Override
        public void leaseExtended(String incarnation, LocalTick until) {}

        @Override
        public void setLapsed(boolean lapsed) {}

        @Override
        public void leaseGivenUp() {}
    };

    /** As {@link lamplighter.protocol.agent.slots.Apps#leaseExtended}, on the protocol thread. */
    void leaseExtended(String incarnation, LocalTick until);

    /** As {@link lamplighter.protocol.agent.slots.Apps#leaseLasts}, on the protocol thread. */
    default void leaseLasts(Duration length) {}

    /** As {@link lamplighter.protocol.agent.slots.Apps#closingLead}, on the protocol thread. */
    default Duration closingLead() {
        return Duration.ZERO;
    }

    /** The newest bucket format that the guard's own release knows. From any thread. */
    default int newestFormat() {
        return Format.NEWEST;
    }

    /** From any thread. */
    void setLapsed(boolean lapsed);

    /** As {@link lamplighter.protocol.agent.slots.Apps#endSessions}, on the protocol thread. */
    default void endSessions() {}

    /** The incarnation is over, and its apps are gone. */
    void leaseGivenUp();

    /** An app whose last run is gone, and whose sockets are still sending what that run wrote. */
    record Sender(int slot, AppId app) {}

    /**
     * The box gives the chosen apps up, and their runs are gone. Completes once they can send no more,
     * which must come before any successor may act (rule 24). On the traffic thread.
     *
     * @param atOnce false to let their data flow until one stop timeout after each run's end
     */
    default CompletableFuture<Void> cut(Predicate<Sender> chosen, boolean atOnce) {
        return CompletableFuture.completedFuture(null);
    }

    /** Whether it has stopped the apps, which it may do before it is told of a lapse. */
    default boolean isFrozen() {
        return false;
    }

    /** The listener runs on the traffic thread. */
    default void whenFrozenChanges(Runnable listener) {}
}
