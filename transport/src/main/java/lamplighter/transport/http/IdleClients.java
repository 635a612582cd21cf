package lamplighter.transport.http;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One loop's incoming connections that are kept open between requests. They count towards no app's share, so in a full
 * relay each gives way to a newcomer, the longest idle first. It is told so by a refusal, in case a request crosses the close.
 */
final class IdleClients {
    private final Executor loop;
    private final String reason;
    private final Set<Inbound> oldestFirst = new LinkedHashSet<>();

    /** Less those that other threads have asked for. */
    private final AtomicInteger spare = new AtomicInteger();

    IdleClients(Executor loop, String reason) {
        this.loop = loop;
        this.reason = reason;
    }

    void add(Inbound inbound) {
        if (oldestFirst.add(inbound)) {
            spare.incrementAndGet();
        }
    }

    void remove(Inbound inbound) {
        if (oldestFirst.remove(inbound)) {
            spare.decrementAndGet();
        }
    }

    /** Has one closed soon. False if there is none. Any thread may call. */
    boolean dismissOne() {
        if (spare.getAndUpdate(count -> count > 0 ? count - 1 : count) <= 0) {
            return false;
        }
        loop.execute(() -> {
            oldestFirst.stream().findFirst().ifPresent(oldest -> oldest.turnAway(reason));
            spare.incrementAndGet();
        });
        return true;
    }
}
