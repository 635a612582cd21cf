package lamplighter.box.embed;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import lamplighter.node.HostPort;
import org.jspecify.annotations.Nullable;

/**
 * One run of an embedded app: {@code open}, its requests, and {@code close}. A thread cannot be killed, so the run is over
 * only when all of those have returned, and whichever overstays is interrupted. No interrupt comes from a virtual thread,
 * since the app's own may be using every carrier.
 */
final class EmbeddedRun {
    private static final int BACKLOG = 1024;
    private static final String EXIT = "java.lang.Runtime.exit";

    static {
        // Otherwise the JDK's server makes a small reply wait 40 ms for an acknowledgement.
        System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
    }

    private final Ownership ownership;
    private final Duration stopTimeout;

    /** Only the box knows it, so no other program on the machine gets past the gate by calling the run's port. */
    private final String key = UUID.randomUUID().toString();

    private final CompletableFuture<Void> ending = new CompletableFuture<>();

    /** Completes when {@code open} and the handlers have had their time. */
    private final CompletableFuture<Void> overdue = new CompletableFuture<>();

    private final CompletableFuture<Void> killed = new CompletableFuture<>();

    /** The run's own, and those that are in a handler. */
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();

    /** The run's thread, while it is in {@code open}. */
    private @Nullable Thread opening;

    private boolean hasBegun;
    private volatile boolean closedForLease;

    /** The relay reads these, so each is set before its consequences: the port is freed, and the app's code is interrupted. */
    private volatile boolean leftItsPort;

    private volatile boolean wasKilled;

    EmbeddedRun(Ownership ownership, Duration stopTimeout) {
        this.ownership = ownership;
        this.stopTimeout = stopTimeout;
    }

    String key() {
        return key;
    }

    /** If so, a connection that has been made to its address is to this run. */
    boolean hasItsPort() {
        return !leftItsPort;
    }

    boolean wasKilled() {
        return wasKilled;
    }

    void stop() {
        leftItsPort = true;
        ending.complete(null);
        afterStopTimeout(() -> overdue.complete(null));
    }

    String app() {
        return ownership.app();
    }

    /** Whether any of the app's code may be executing. */
    synchronized boolean isRunning() {
        return hasBegun && !threads.isEmpty();
    }

    void closeForLease() {
        closedForLease = true;
        kill();
    }

    boolean wasClosedForLease() {
        return closedForLease;
    }

    void interrupt() {
        threads.forEach(Thread::interrupt);
    }

    void kill() {
        wasKilled = true;
        leftItsPort = true;
        ownership.end(); // Or its code could wait out a whole outage for the bucket.
        ending.complete(null);
        overdue.complete(null);
        killed.complete(null);
    }

    /**
     * Whether the run waits for a call of {@link System#exit}, which never returns. One that has overstayed is taken to
     * wait for any thread's, as for a job of its own.
     */
    boolean isExiting() {
        return isIn(threads.stream().map(Thread::getStackTrace).toList(), EXIT)
                || (overdue.isDone() && isAnyThreadExiting());
    }

    /** Virtual threads cannot be listed. But if the JVM is shutting down and no platform thread runs the hooks, one of them does. */
    private static boolean isAnyThreadExiting() {
        boolean shuttingDown = isShuttingDown();
        var stacks = Thread.getAllStackTraces().values();
        return isIn(stacks, EXIT) || (shuttingDown && !isIn(stacks, "java.lang.Shutdown.runHooks"));
    }

    private static boolean isShuttingDown() {
        try {
            Runtime.getRuntime().removeShutdownHook(new Thread());
            return false;
        } catch (IllegalStateException tooLate) {
            return true;
        }
    }

    private static boolean isIn(Collection<StackTraceElement[]> stacks, String method) {
        return stacks.stream()
                .flatMap(Stream::of)
                .anyMatch(frame -> method.equals(frame.getClassName() + "." + frame.getMethodName()));
    }

    /** Whether the run cannot end before the calling thread has returned to it. */
    boolean isCaller() {
        return threads.contains(Thread.currentThread());
    }

    /** Returns why the run ended. Call it on a thread of its own. */
    String live(EmbeddedApp.Factory factory, Consumer<String> listening) {
        threads.add(Thread.currentThread());
        try {
            EmbeddedApp app = open(factory);
            try {
                serve(new AppHandler(app, ownership, key), listening);
            } finally {
                // In a planned move it may take as long as it needs to save.
                Thread closing = Thread.currentThread();
                var _ = killed.thenRun(() -> afterStopTimeout(closing::interrupt));
                app.close();
            }
            return "closed";
        } catch (Throwable e) {
            return "it threw " + ownership.withoutSecrets(e);
        } finally {
            threads.remove(Thread.currentThread());
        }
    }

    private EmbeddedApp open(EmbeddedApp.Factory factory) throws Exception {
        setOpening(Thread.currentThread());
        var _ = overdue.thenRun(this::interruptOpen);
        try {
            if (!begin()) {
                throw new InterruptedException("it was ended before it was opened");
            }
            return factory.open(ownership);
        } finally {
            setOpening(null);
            var _ = Thread.interrupted();
        }
    }

    private synchronized boolean begin() {
        hasBegun = !wasKilled;
        return hasBegun;
    }

    private synchronized void setOpening(@Nullable Thread thread) {
        opening = thread;
    }

    private synchronized void interruptOpen() {
        if (opening != null) {
            opening.interrupt();
        }
    }

    private void serve(AppHandler handler, Consumer<String> listening) throws IOException {
        try (ExecutorService handlers = Executors.newVirtualThreadPerTaskExecutor()) {
            var _ = overdue.thenRun(handlers::shutdownNow);
            var loopback = InetAddress.getLoopbackAddress();
            HttpServer server = HttpServer.create(new InetSocketAddress(loopback, 0), BACKLOG, "/", handler);
            server.setExecutor(request -> handlers.execute(() -> handle(request)));
            server.start();
            listening.accept(
                    new HostPort(loopback.getHostAddress(), server.getAddress().getPort()).toString());
            ending.join();
            server.stop(0);
        }
    }

    private void handle(Runnable request) {
        threads.add(Thread.currentThread());
        try {
            request.run();
        } finally {
            threads.remove(Thread.currentThread());
        }
    }

    private void afterStopTimeout(Runnable task) {
        CompletableFuture.delayedExecutor(stopTimeout.toNanos(), NANOSECONDS, Runnable::run)
                .execute(task);
    }
}
