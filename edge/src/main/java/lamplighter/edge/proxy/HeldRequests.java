package lamplighter.edge.proxy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds held requests in number and in time. That bounds their memory too: a held request keeps its head and at most
 * 64 KiB of its body, and the rest stays with the client.
 */
public final class HeldRequests {
    private final int seats;
    private final Duration patience;
    private final AtomicInteger seated = new AtomicInteger();

    public HeldRequests(int seats, Duration patience) {
        this.seats = seats;
        this.patience = patience;
    }

    boolean enter() {
        return seated.getAndUpdate(now -> Math.min(seats, now + 1)) < seats;
    }

    void leave() {
        seated.decrementAndGet();
    }

    int seated() {
        return seated.get();
    }

    Duration patience() {
        return patience;
    }
}
