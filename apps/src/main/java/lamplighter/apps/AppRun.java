package lamplighter.apps;

import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import lamplighter.protocol.agent.slots.ImageLookup;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import org.jspecify.annotations.Nullable;

/** One run of an app, from its start until nothing of it can execute. All calls, both ways, are on the traffic thread. */
public interface AppRun {
    /** Finds out whether it takes connections. A run that has listened before does so even while its queue is full. */
    void dial(Consumer<Boolean> listens);

    /** What to add to the complaint that it accepted no connection. */
    default String whereItListens() {
        return "";
    }

    /** False if it is known, without waiting, to have closed the socket that was last dialled. */
    default boolean stillListens() {
        return true;
    }

    /** Whether it is known, without waiting, to have been killed for the lease's sake, though it may not be gone yet. */
    default boolean wasKilled() {
        return false;
    }

    /** The lease has just been checked. */
    void serve(AppRequest request);

    /**
     * Sends it a GET of the box's own. Unless that is cancelled, {@code answered} gets the status, or 0 if the connection ends with none.
     *
     * @param like a request whose hostname it is to bear
     */
    Timer probe(String path, @Nullable AppRequest like, IntConsumer answered);

    /** Asked about ten times a second during its start, and once a second after that. It must not block. */
    default RunUsage usage() {
        return RunUsage.UNKNOWN;
    }

    /** It is ready for visitors. Until now it had only the CPU that serving apps left. */
    default void startIsOver() {}

    /** Its app lets the box keep a connection for the next request. */
    default void reuseConnections() {}

    /**
     * Whether it is part of the agent. An upgrade then gives the requests that it has not answered back to their edges, so it
     * must have no effect but its commits.
     */
    default boolean isInsideAgent() {
        return false;
    }

    /**
     * For a run that was {@linkplain Starter#startEarly started early}: lets it act under that tenure. {@code then} follows once it
     * can, and not from within. If the run has given up waiting, its end follows instead.
     */
    default void adopt(RunTenure tenure, Runnable then) {
        throw new UnsupportedOperationException();
    }

    /** Asks it to end. It may still commit. */
    void stop();

    /** Ends it at once, and never thaws it first. */
    void kill();

    /** Starts runs of one kind. */
    @FunctionalInterface
    interface Starter {
        /** Null if the box has no room for another. After an upgrade, the first for each app that was awake is the run that it has. */
        @Nullable
        AppRun start(RunTenure tenure, Listener listener);

        /** Whether the kernel can keep a run from acting. */
        default boolean canStartEarly() {
            return false;
        }

        /**
         * Starts a run at the notice's generation. Its packets, its output and its calls for its state wait until it is
         * {@linkplain AppRun#adopt adopted}, whatever becomes of this process. Null if the box has no room for another.
         *
         * @param volume for its folders. It saves nothing before it is opened.
         */
        default @Nullable AppRun startEarly(Notice notice, @Nullable LoadedVolume volume, Listener listener) {
            throw new UnsupportedOperationException();
        }

        /** False if a start is so quick that nothing is gained by making it ahead of a visitor. */
        default boolean takesTime() {
            return false;
        }

        /** Whether the secrets of both open, with the same keys and to the same values. Any thread may ask. */
        default boolean haveSameSecrets(AppId app, Definition one, Definition other) {
            return false;
        }

        /** Whether its runs reach nothing outside while their app {@linkplain RunTenure#isRehearsal is a rehearsal's}. Any thread may ask. */
        default boolean canShutOff() {
            return false;
        }

        /** Whether a version that names no image runs one of the box's that must be fetched. */
        default boolean fetchesDefaultImage() {
            return false;
        }

        /** Asks which build that image names now, and fetches nothing. */
        default void lookUpImage(AppRef app, Definition definition, Consumer<ImageLookup> answer) {
            answer.accept(new ImageLookup.Found(null));
        }

        /** Null if its runs cannot have volumes. Any thread may ask. */
        default @Nullable Keeper keeper() {
            return null;
        }

        /** How many it will run at once, or 0 if it does not know. */
        default int mostAwake() {
            return 0;
        }
    }

    /** Hears what becomes of one run, never from within a call to the run or its starter. */
    interface Listener {
        /** Whether its start waits for the box, as while its image is fetched. That time is not the app's. */
        void heldBack(boolean isHeld);

        /** It may be dialled. */
        void started();

        /** Called once, and only when nothing of it can execute again. */
        void gone(Exit exit, String why);
    }

    /** What the end of a run says about its app. */
    enum Exit {
        /** It exited with status 0, unasked. */
        CLEAN,
        /** The box ended it for a reason of the box's own, such as a lapse. */
        INTERRUPTED,
        /** The box could not start it, as for want of its image or a key. None of the app's code has run. */
        UNAVAILABLE,
        /** A failure, unless it was told to end. */
        OTHER
    }

    /**
     * Says from now on how much it has yet to read of a request that has ended, unless it has answered that.
     *
     * @param request null for all that have ended so far
     */
    default LongSupplier unreadBytes(@Nullable AppRequest request) {
        return () -> 0;
    }
}
