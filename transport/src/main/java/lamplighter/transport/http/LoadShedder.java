package lamplighter.transport.http;

import java.util.ArrayList;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps an event loop that is short of CPU answering (rule 14). Every request waits through several of its passes over the
 * sockets, so those must stay short. A pass begins its first few requests as it reads them. The rest queue by app, and at the end
 * of each pass every app begins a few. So a hot app's excess waits, and nobody waits behind it. Clients that are kept waiting open
 * more connections, so a loop that has been behind for seconds refuses the excess instead, which is cheap.
 *
 * <p>Holding requests back relieves nothing while the work is something else, as after a lost site. So the turns go on for
 * a share of the CPU that the pass took (journal/shedding.md).
 */
final class LoadShedder {
    private static final int BEGUN_AS_READ = 16;
    private static final int TURN = 8;

    private static final int SHARE_OF_PASS = 16;

    private static final long LATE_PASS = Duration.ofMillis(50).toNanos();
    private static final long SLOW_PASS = Duration.ofMillis(250).toNanos();
 private static final long LONGEST_WAIT = Duration.ofSeconds(2).toNanos();

    /** So that a pause costs no request. */
    private static final long MOST_FOR_ONE_PASS = LONGEST_WAIT / 2;

    /** Shedding keeps the queues short, so it ends only when nothing has been refused for this long. */
    private static final long CALM = Duration.ofSeconds(5).toNanos();

    /** A request whose head has just been read. */
    interface Arrival {
        String findApp();

        /** False if the app has no room for one more that waits. */
        boolean waitAs(String app);

        boolean isOpen();

        void begin();

        void shed();
    }

    private record Queued(Arrival request, long since) {}

    private final Consumer<Runnable> afterThisPass;
    private final LongSupplier clock;
 private final LongSupplier cpuClock;
    private final LinkedHashMap<String, ArrayDeque<Queued>> queues = new LinkedHashMap<>();
    private boolean timing;
    private long passBegan;
    private long cpuBeforePass;
 private boolean wasLate;
 private long shedsUntil;

    /** The time of all passes, by which waits are measured. */
    private long elapsed;

    /** The time of recent slow passes that left a queue, less the time spent otherwise. */
 private long behind;

 private int read;

    /** @param cpuClock the time that this thread has run. By the other, waiting for a core would pass for other work. */
 LoadShedder(Consumer<Runnable> afterThisPass, LongSupplier clock, LongSupplier cpuClock) {
        this.afterThisPass = afterThisPass;
        this.clock = clock; this.cpuClock = cpuClock; passBegan = clock.getAsLong(); shedsUntil = passBegan;
    }

    void arrive(Arrival request) {
        if (!timing) {
            timing = true;
            long now = clock.getAsLong(); behind = Math.max(0, behind - (now - passBegan)); beginPass(now);
        }
        if (++read <= BEGUN_AS_READ && queues.isEmpty()) {
            request.begin();
            return;
        }
        String app = request.findApp();
        ArrayDeque<Queued> queue = queues.get(app);
 boolean isExcess = queue != null && queue.size() >= TURN;
 if ((isExcess && passBegan - shedsUntil < 0 && isLate()) || !request.waitAs(app)) {
            request.shed();
        } else {
            queues.computeIfAbsent(app, _ -> new ArrayDeque<>(TURN)).add(new Queued(request, elapsed));
        }
    }

    /** Whether a pass has taken long since the loop last kept up. */
    boolean isLate() {
        return timing && (wasLate || clock.getAsLong() - passBegan > LATE_PASS);
    }

    private void endPass() {
        if (!queues.isEmpty()) {
            takeTurns();
        }
        read = 0;
        long now = clock.getAsLong();
        long pass = now - passBegan;
        elapsed += Math.min(pass, MOST_FOR_ONE_PASS);
        passBegan = now;
 behind = Math.clamp(behind + (pass > SLOW_PASS && !queues.isEmpty() ? Math.min(pass, MOST_FOR_ONE_PASS) : -pass), 0, LONGEST_WAIT);
 if (behind == LONGEST_WAIT) { shedsUntil = now + CALM; }
 shedOverdue(now);
 timing = pass > LATE_PASS || !queues.isEmpty();
        wasLate = timing && (wasLate || pass > LATE_PASS);
        if (timing) {
            beginPass(now);
        }
    }

    private void beginPass(long now) {
        passBegan = now;
        cpuBeforePass = cpuClock.getAsLong();
        afterThisPass.accept(this::endPass);
    }

    private void shedOverdue(long now) {
        long cutoff = elapsed - (now - shedsUntil < 0 ? LATE_PASS : LONGEST_WAIT);
        var overdue = new ArrayList<Arrival>();
        for (ArrayDeque<Queued> queue : queues.values()) {
            while (!queue.isEmpty() && queue.getFirst().since() < cutoff) {
                overdue.add(queue.remove().request());
                shedsUntil = now + CALM;
            }
        }
        queues.values().removeIf(ArrayDeque::isEmpty);
        overdue.forEach(Arrival::shed);
    }

    private void takeTurns() {
        long began = cpuClock.getAsLong();
        long share = (began - cpuBeforePass) / SHARE_OF_PASS;
        for (int unserved = queues.size(); !queues.isEmpty() && (unserved > 0 || cpuClock.getAsLong() - began < share); unserved--) {
            takeTurn();
        }
    }

    /** Begins a few requests of the app whose turn it is. One that begins may make another arrive. */
    private void takeTurn() {
        String app = queues.firstEntry().getKey();
        ArrayDeque<Queued> queue = queues.firstEntry().getValue();
        queues.putLast(app, queue);
        int begun = 0;
        while (begun < TURN && !queue.isEmpty()) {
            Arrival next = queue.remove().request();
            if (queue.isEmpty()) {
                queues.remove(app);
            }
            if (next.isOpen()) {
                begun++;
                next.begin();
            }
        }
    }
}
