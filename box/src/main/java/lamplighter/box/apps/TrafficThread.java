package lamplighter.box.apps;

import static java.lang.System.Logger.Level.ERROR;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.time.Duration;
import lamplighter.node.BootClock;
import lamplighter.protocol.kernel.time.LocalTick;
import lamplighter.protocol.kernel.time.Scheduler;

/** The event loop that carries all of one box's traffic, so that its apps need no locks. */
public record TrafficThread(EventLoop loop) implements Scheduler {
    @Override
    public LocalTick now() {
        return BootClock.now();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public Timer after(Duration delay, Runnable task) {
        var due = loop.schedule(() -> runAloud(task), delay.toNanos(), NANOSECONDS);
        return () -> due.cancel(false);
    }

    /** The loop would leave a failure in the timer's future, where nobody looks. */
    private static void runAloud(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            System.getLogger(TrafficThread.class.getName()).log(ERROR, "a timer of the box's apps failed", e);
        }
    }
}
