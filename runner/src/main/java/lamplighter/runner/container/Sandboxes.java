package lamplighter.runner.container;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.protocol.kernel.time.Scheduler.Timer;
import lamplighter.runner.network.Router;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.LiveRun;
import lamplighter.runner.run.Reach;

/**
 * Keeps a few sandboxes ready, so that a wake waits for no cgroup, namespace or link. Each serves one run, of any app and
 * image. When none is left, runs wait for new ones in order. Half of the links are open and half are held, so that neither a
 * wake nor an early run waits for the kernel's lock on links. All calls and answers are on the kind's thread.
 */
final class Sandboxes {
    static final int MOST_MADE_AT_ONCE = 8;

    private static final System.Logger LOG = System.getLogger(Sandboxes.class.getName());
    private static final int SPARES = 6;

    /** Each holds about a megabyte, until a run takes it. */
    private static final int MOST_SPARES = 32;

    /** From the last notice of a run. */
    private static final Duration EXPECTED_FOR = Duration.ofSeconds(20);

    private final ContainerSettings settings;
    private final Enclosures enclosures;
    private final Router router;
    private final Scheduler thread;
    private final Executor makers;
    private final Deque<Sandbox> spares = new ArrayDeque<>();
    private final Deque<Wish> wishes = new ArrayDeque<>();
    private final List<Reach> beingMade = new ArrayList<>();
    private int expected;
    private boolean isClosed;
    private Timer forgetExpected = Timer.NONE;

    private record Wish(LiveRun live, Consumer<Sandbox> then) {}

    Sandboxes(ContainerSettings settings, Enclosures enclosures, Router router, Scheduler thread, Executor makers) {
        this.settings = settings;
        this.enclosures = enclosures;
        this.router = router;
        this.thread = thread;
        this.makers = makers;
    }

    /** At the start of each incarnation, which has killed the spares of the last. */
    void begin() {
        spares.forEach(Sandbox::discard);
        spares.clear();
        make(SPARES);
    }

    /** Gives the run a sandbox, unless it ends first; or else ends it with the cause. */
    void give(LiveRun live, Consumer<Sandbox> then) {
        expected = Math.max(0, expected - 1);
        wishes.add(new Wish(live, then));
        handOut();
    }

    /** The guard is about to kill every sandbox, so one that is still being made will fail, and that is no fault. */
    void close() {
        isClosed = true;
    }

    void refill() {
        make(SPARES);
    }

    /** One more run is likely to come soon, perhaps with many others. Nothing is made for those that the spares will do for. */
    void expect() {
        forgetExpected.cancel();
        forgetExpected = thread.after(EXPECTED_FOR, () -> expected = 0);
        make(Math.min(MOST_SPARES, ++expected));
    }

    private void handOut() {
        wishes.removeIf(wish -> wish.live().isEnding());
        while (!wishes.isEmpty() && !spares.isEmpty()) {
            Reach wanted = wishes.getFirst().live().run().reach();
            Sandbox sandbox = spares.stream()
                    .filter(spare -> spare.reach == wanted)
                    .findFirst()
                    .orElseGet(spares::getFirst);
            spares.remove(sandbox);
            if (sandbox.isAlive()) {
                Wish wish = wishes.remove();
                sandbox.passTo(wish.live(), () -> wish.then().accept(sandbox));
            } else {
                sandbox.discard();
            }
        }
        make(0);
    }

    private void make(int toSpare) {
        while (spares.size() + beingMade.size() < wishes.size() + toSpare) {
            long held =
                    spares.stream().filter(spare -> spare.reach == Reach.HELD).count()
                            + Collections.frequency(beingMade, Reach.HELD);
            Reach reach = 2 * held < spares.size() + beingMade.size() ? Reach.HELD : Reach.OPEN;
            beingMade.add(reach);
            makers.execute(() -> makeOne(reach));
        }
    }

    private void makeOne(Reach reach) {
        try {
            Sandbox sandbox = Sandbox.make(settings, enclosures, router, reach);
            thread.execute(() -> {
                beingMade.remove(reach);
                spares.add(sandbox);
                handOut();
            });
        } catch (IOException | RuntimeException e) {
            thread.execute(() -> failed(reach, "no sandbox could be made: " + e.getMessage()));
        }
    }

    /** Only a run's wish leads to another try, so a lasting failure cannot spin. */
    private void failed(Reach reach, String why) {
        beingMade.remove(reach);
        if (wishes.size() > beingMade.size()) {
            wishes.remove().live().ended(Ending.notStarted(why));
        } else if (!isClosed) {
            LOG.log(WARNING, why);
        }
    }
}
