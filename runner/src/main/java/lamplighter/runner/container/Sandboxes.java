package lamplighter.runner.container;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.network.Router;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.run.Ending;
import lamplighter.runner.run.LiveRun;

/**
 * Keeps a few sandboxes ready, so that a wake waits for no cgroup, namespace or link. Each serves one run, of any app and
 * image. When none is left, runs wait for new ones in order. All calls and answers are on the kind's thread.
 */
final class Sandboxes {
    static final int MOST_MADE_AT_ONCE = 8;

    private static final System.Logger LOG = System.getLogger(Sandboxes.class.getName());
    private static final int SPARES = 4;

    /** Each holds about a megabyte, until a run takes it. */
    private static final int MOST_SPARES = 32;

    private final ContainerSettings settings;
    private final Enclosures enclosures;
    private final Router router;
    private final Scheduler thread;
    private final Executor makers;
    private final Deque<Sandbox> spares = new ArrayDeque<>();
    private final Deque<Wish> wishes = new ArrayDeque<>();
    private int beingMade;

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
        wishes.add(new Wish(live, then));
        handOut();
    }

    void refill() {
        make(SPARES);
    }

    /** One more run is likely to come soon, perhaps with many others. */
    void expect() {
        make(Math.min(MOST_SPARES, Math.max(SPARES, spares.size() + beingMade - wishes.size()) + 1));
    }

    private void handOut() {
        wishes.removeIf(wish -> wish.live().isEnding());
        while (!wishes.isEmpty() && !spares.isEmpty()) {
            Sandbox sandbox = spares.remove();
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
        while (spares.size() + beingMade < wishes.size() + toSpare) {
            beingMade++;
            makers.execute(this::makeOne);
        }
    }

    private void makeOne() {
        try {
            Sandbox sandbox = Sandbox.make(settings, enclosures, router);
            thread.execute(() -> {
                beingMade--;
                spares.add(sandbox);
                handOut();
            });
        } catch (IOException | RuntimeException e) {
            thread.execute(() -> failed("no sandbox could be made: " + e.getMessage()));
        }
    }

    /** Only a run's wish leads to another try, so a lasting failure cannot spin. */
    private void failed(String why) {
        beingMade--;
        if (wishes.size() > beingMade) {
            wishes.remove().live().ended(Ending.notStarted(why));
        } else {
            LOG.log(WARNING, why);
        }
    }
}
