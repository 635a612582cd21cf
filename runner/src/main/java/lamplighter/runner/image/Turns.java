package lamplighter.runner.image;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.runner.tools.Tool;
import org.jspecify.annotations.Nullable;

/**
 * Lets one fetch at a time work on a thing that several need, so that the others find it done. A fetch gives its turn up to a more urgent one,
 * which would otherwise wait for tools that get only idle time. For threads that may block.
 */
final class Turns {
    private final Map<String, List<Claim>> claims = new HashMap<>();

    @FunctionalInterface
    interface Work<T> {
        T run(Tool.Watch watch) throws IOException;
    }

    private static final class Claim {
        final Urgency urgency;
        boolean hasTurn;

        @Nullable
        IOException failure;

        Claim(Urgency urgency) {
            this.urgency = urgency;
        }
    }

    private static final class Overtaken extends IOException {
        private static final long serialVersionUID = 1;

        final transient Claim loser;

        Overtaken(Claim loser) {
            this.loser = loser;
        }
    }

    /**
     * The work is run anew each time that its turn was taken from it.
     *
     * @param failsAll whether a failure is also that of those who wait, and are no more urgent
     */
    <T> T take(String thing, Urgency urgency, Tool.Watch watch, Predicate<IOException> failsAll, Work<T> work)
            throws IOException {
        var claim = new Claim(urgency);
        List<Claim> rivals = join(thing, claim);
        try {
            while (true) {
                while (!awaitTurn(claim, rivals)) {
                    watch.check();
                }
                try {
                    return work.run(() -> {
                        watch.check();
                        if (isOutranked(claim, rivals)) {
                            throw new Overtaken(claim);
                        }
                    });
                } catch (Overtaken overtaken) {
                    if (!overtaken.loser.equals(claim)) {
                        throw overtaken;
                    }
                    giveUp(claim);
                } catch (IOException e) {
                    if (failsAll.test(e)) {
                        share(e, claim, rivals);
                    }
                    throw e;
                }
            }
        } finally {
            leave(thing, claim, rivals);
        }
    }

    /** How many work on it or wait for it. */
    synchronized int wanting(String thing) {
        return claims.getOrDefault(thing, List.of()).size();
    }

    private synchronized List<Claim> join(String thing, Claim claim) {
        List<Claim> rivals = claims.computeIfAbsent(thing, _ -> new ArrayList<>());
        rivals.add(claim);
        return rivals;
    }

    /** False if it is time to look at the watch again. */
    private synchronized boolean awaitTurn(Claim claim, List<Claim> rivals) throws IOException {
        if (claim.failure != null) {
            throw claim.failure;
        }
        claim.hasTurn = rivals.stream().noneMatch(rival -> rival.hasTurn) && !isOutranked(claim, rivals);
        if (!claim.hasTurn) {
            pause();
        }
        return claim.hasTurn;
    }

    @SuppressWarnings("WaitNotInLoop") // The loop is in take.
    private synchronized void pause() throws IOException {
        try {
            wait(Tool.LOOK_GAP.toMillis());
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
    }

    private synchronized boolean isOutranked(Claim claim, List<Claim> rivals) {
        return rivals.stream().anyMatch(rival -> rival.urgency.outranks(claim.urgency));
    }

    private synchronized void giveUp(Claim claim) {
        claim.hasTurn = false;
        notifyAll();
    }

    private synchronized void share(IOException failure, Claim claim, List<Claim> rivals) {
        rivals.stream()
                .filter(rival -> !rival.urgency.outranks(claim.urgency))
                .forEach(rival -> rival.failure = failure);
    }

    private synchronized void leave(String thing, Claim claim, List<Claim> rivals) {
        rivals.remove(claim);
        if (rivals.isEmpty()) {
            claims.remove(thing);
        }
        notifyAll();
    }
}
