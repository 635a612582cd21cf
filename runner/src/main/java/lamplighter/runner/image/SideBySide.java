package lamplighter.runner.image;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import lamplighter.runner.tools.Tool;

/** Works through a list on a few threads, and returns once all have ended. The first failure stops the others, and is thrown. */
final class SideBySide {
    @FunctionalInterface
    interface Work<T> {
        void on(T item, Tool.Watch watch) throws IOException;
    }

    private SideBySide() {}

    static <T> void run(List<T> items, int atOnce, Tool.Watch outer, Work<T> work) throws IOException {
        var left = new ConcurrentLinkedQueue<>(items);
        var failure = new AtomicReference<IOException>();
        Tool.Watch watch = () -> {
            if (failure.get() != null) {
                throw new IOException("another has failed");
            }
            outer.check();
        };
        Runnable worker = () -> {
            try {
                for (T item = left.poll(); item != null; item = left.poll()) {
                    watch.check();
                    work.on(item, watch);
                }
            } catch (IOException | RuntimeException | Error e) {
                failure.compareAndSet(null, e instanceof IOException own ? own : new IOException(e));
            }
        };
        var others = new ArrayList<CompletableFuture<Void>>();
        try {
            for (int i = 1; i < Math.min(atOnce, items.size()); i++) {
                others.add(CompletableFuture.runAsync(
                        worker, Thread.ofPlatform().daemon().name("images")::start));
            }
            worker.run();
        } finally {
            others.forEach(CompletableFuture::join);
        }
        IOException first = failure.get();
        if (first != null) {
            throw first;
        }
    }
}
