package lamplighter.box.apps;

import java.net.InetSocketAddress;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.apps.AppRun;
import lamplighter.apps.Keeper;
import lamplighter.apps.LoadedVolume;
import lamplighter.apps.RunTenure;
import lamplighter.apps.RunUsage;
import lamplighter.protocol.agent.slots.ImageLookup;
import lamplighter.protocol.agent.slots.Notice;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.AppRef;
import lamplighter.protocol.state.app.Definition;
import lamplighter.runner.run.RunListener;
import lamplighter.runner.sockets.HeldSockets;
import lamplighter.runner.sockets.ReplyWriter;
import lamplighter.transport.http.Upstream;
import org.jspecify.annotations.Nullable;

/** Starts and ends what lies behind an {@link HttpRun}. All calls, in both directions, are on the traffic thread. */
public interface Launcher {
    String KEY_HEADER = "Lamplighter-Run-Key";

    /** The run's id, or nothing if the box has no room for another app. The listener is never called from within. */
    OptionalInt launch(RunTenure tenure, RunListener listener);

    /** As {@link AppRun.Starter#canStartEarly}. */
    default boolean canLaunchEarly() {
        return false;
    }

    /** As {@link AppRun.Starter#startEarly}. */
    default OptionalInt launchEarly(Notice notice, @Nullable LoadedVolume volume, RunListener listener) {
        throw new UnsupportedOperationException();
    }

    /** As {@link AppRun#adopt}. */
    default void adopt(int run, RunTenure tenure, Runnable then) {
        throw new UnsupportedOperationException();
    }

    /** As {@link AppRun.Starter#mostAwake}. */
    default int mostAwake() {
        return 0;
    }

    /** As {@link AppRun.Starter#fetchesDefaultImage}. */
    default boolean fetchesDefaultImage() {
        return false;
    }

    /** As {@link AppRun.Starter#canShutOff}, on any thread. */
    default boolean canShutOff() {
        return false;
    }

    /** As {@link AppRun.Starter#keeper}, on any thread. */
    default @Nullable Keeper keeper() {
        return null;
    }

    /** As {@link AppRun.Starter#haveSameSecrets}, on any thread. */
    default boolean haveSameSecrets(AppId app, Definition one, Definition other) {
        return false;
    }

    /** As {@link AppRun.Starter#lookUpImage}. */
    default void lookUpImage(AppRef app, Definition definition, Consumer<ImageLookup> answer) {
        answer.accept(new ImageLookup.Found(null));
    }

    /** Whether what has just accepted a connection at the run's address is the run, and no other program. */
    default void confirmListener(int run, Consumer<Boolean> isTheRun) {
        isTheRun.accept(true);
    }

    /** False once the socket that was last confirmed for the run has given way to another, or to none. */
    default boolean listenerIsUnchanged(int run) {
        return true;
    }

    /** What must pass for each new connection to the run, or null if nothing else can come to listen at its address. */
    default Upstream.@Nullable Check checkFor(int run, String address) {
        return null;
    }

    /** What the run wants in {@link #KEY_HEADER}, to tell the box from other programs on the machine; null for nothing. */
    default @Nullable String keyFor(int run) {
        return null;
    }

    /**
     * Calls back unless somebody other than the caller has begun to kill the run, or it is dying. Then the run's end is
     * reported instead.
     */
    default void ifUnharmed(int run, Runnable then) {
        then.run();
    }

    /**
     * For a run that can be killed behind the traffic thread's back, and whose code then runs on: true from before any of that code
     * can know of it. It may be asked once the run is gone, too.
     */
    default BooleanSupplier killedFlag(int run) {
        return () -> false;
    }

    /** As {@link ReplyWriter#find}, for a run that has processes. */
    default void findWriter(ReplyWriter writer, int run, String address, InetSocketAddress client) {}

    /** As {@link AppRun#whereItListens}, for a run with a network of its own. */
    default String wrongPortOf(int run, String address) {
        return "";
    }

    /** For a run that has started. Null unless it is a container that a command can enter. */
    default @Nullable ExecPlace execPlaceOf(int run, String address) {
        return null;
    }

    /** Null for a run that has no processes. */
    default @Nullable HeldSockets webSocketsOf(int run) {
        return null;
    }

    /** As {@link AppRun#usage}. */
    default RunUsage usage(int run) {
        return RunUsage.UNKNOWN;
    }

    /** As {@link AppRun#startIsOver}. */
    default void startIsOver(int run) {}

    void stop(int run);

    void kill(int run);
}
