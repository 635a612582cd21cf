package lamplighter.node;

import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.CompletableFuture;

/**
 * Turns SIGTERM and SIGINT into a request to stop, so that a command drains and then returns its own exit code. A
 * shutdown hook cannot do that: by the time it runs, the exit code is fixed and the logs are being closed.
 */
public final class Signals {
    private static final CompletableFuture<Void> STOP = new CompletableFuture<>();

    private Signals() {}

    /**
     * Completes at the first of the two signals. From the first call on, neither ends the process by itself, and SIGHUP
     * does nothing: it comes from log rotation or a closed terminal.
     */
    public static CompletableFuture<Void> stopRequested() {
        handle("HUP", () -> {});
        handle("TERM", Signals::requestStop);
        handle("INT", Signals::requestStop);
        return STOP.copy();
    }

    /** As if SIGTERM had come. */
    public static void requestStop() {
        STOP.complete(null);
    }

    /** Runs the action, instead of the default, at each signal of that name, such as {@code HUP}. */
    public static void handle(String name, Runnable action) {
        // sun.misc.Signal is kept for this purpose, but naming it draws a compiler warning that cannot be suppressed.
        try {
            Class<?> signal = Class.forName("sun.misc.Signal");
            Class<?> handler = Class.forName("sun.misc.SignalHandler");
            var run = MethodHandles.publicLookup()
                    .findVirtual(Runnable.class, "run", MethodType.methodType(void.class))
                    .bindTo(action);
            signal.getMethod("handle", signal, handler)
                    .invoke(
                            null,
                            signal.getConstructor(String.class).newInstance(name),
                            MethodHandleProxies.asInterfaceInstance(
                                    handler, MethodHandles.dropArguments(run, 0, signal)));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot handle SIG" + name, e);
        }
    }
}
