package lamplighter.runner.image;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import lamplighter.runner.tools.Tool;

/** Those who wait for one fetch. As its watch, this ends the fetch once none of them has wanted it for a while. Any thread may call. */
final class Waiters implements Tool.Watch {
    /** The app's next run may be about to come, and would have to unpack a layer anew. */
    private static final Duration GRACE = Duration.ofSeconds(10);

    final List<Waiter> all = new CopyOnWriteArrayList<>();

    /** By {@link System#nanoTime}. */
    private volatile long lastWanted = System.nanoTime();

    record Waiter(BooleanSupplier isWanted, Consumer<Images.Outcome> then) {}

    /** What has been downloaded stays, for the next fetch. */
    static final class Gone extends IOException {
        private static final long serialVersionUID = 1;

        Gone() {
            super("nothing waits for it any more");
        }
    }

    @Override
    public void check() throws Gone {
        if (all.stream().anyMatch(waiter -> waiter.isWanted().getAsBoolean())) {
            lastWanted = System.nanoTime();
        } else if (System.nanoTime() - lastWanted > GRACE.toNanos()) {
            throw new Gone();
        }
    }
}
