package lamplighter.runner.run;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import lamplighter.runner.linux.StopSignal;
import lamplighter.runner.output.RunOutput;

/** A run, as its {@link RunKind} sees it. Only for the kind's thread. */
public interface LiveRun {
    Run run();

    /** Made at the first call, unless one was adopted. It fails once the run {@link #isEnding}, if there is none yet. */
    Enclosure enclosure() throws IOException;

    /** Applies its app's limits if the machine can, and says in the log if not. */
    void limitIfPossible() throws IOException;

    /** Takes one that was made ahead. Only while it has none, and is not ending. It keeps its rank until {@link #rankOnce}. */
    void adopt(Enclosure spare);

    /** Gives it a start's share of the CPU as soon as its app has begun. */
    void rankOnce(BooleanSupplier hasBegun);

    /** Gives the network the run's {@link Reach}, and then goes on unless the run is ending. Its app must not execute before that. */
    void networkIs(OwnNetwork network, Runnable then);

    /** Takes the pipes of each process that is started for it. */
    RunOutput output();

    /** Empty if it is to have none. */
    Optional<RunVolume> volume();

    /** Whether it has been stopped, killed or ended. Look after every wait. */
    boolean isEnding();

    /** Does work that may wait for a disk on another thread, and goes on with its result unless the run is ending. A failure of either ends the run. */
    <T> void afterDisk(DiskWork.Work<T> work, Next<T> then);

    @FunctionalInterface
    interface Next<T> {
        void take(T result) throws IOException;
    }

    /** The run ends when this process exits. */
    void endWith(Process main);

    /** Names the processes that only carry the app. Once the run is asked to stop, it ends when no other is left. */
    void carriedBy(Supplier<List<Integer>> carriers);

    /** The run ends when the kernel has killed any of its processes for want of memory. */
    void endWhenOutOfMemory();

    /** Its processes may make groups of their own, and no PID namespace ends them with the first. So those are looked for and tied to the guard. */
    void watchForDaemons();

    /** The run ends when no process of it is left. */
    void endWhenEmpty();

    /**
     * The app is to be reached there, once it listens. Until this call, a stop is a kill.
     *
     * @param address {@code HOST:PORT} in the box's network, where only a socket of the run gets requests; or
     *     {@code HOST:PORT@NAMESPACE}, in a network namespace that the run has to itself
     * @param askToStop called once at most. The run may be frozen.
     */
    void started(String address, Runnable askToStop);

    /** A way to ask it to stop: sees that each process which it has now is signalled in its turn, but for its carriers. */
    void terminate(StopSignal signal);

    /** Whether it waits for something that the box must fetch. That time is not the app's. */
    void heldBack(boolean isHeld);

    /** Says what the image of its app's definition has turned out to be. */
    void imageIs(String digest, List<String> volumes);

    /** For a run with a network of its own: runs the task once the state API listens there, unless the run has ended. */
    void whenReached(Runnable task);

    /** Kills what is left of it. The first cause counts. */
    void ended(Ending ending);

    /** Runs the task as its processes are killed. Only for a run that is not ending. */
    void whenKilled(Runnable task);

    /** Runs the task once nothing of the run can run again, and before the agent is told. */
    void whenGone(Runnable cleanUp);
}
