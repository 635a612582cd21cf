package lamplighter.runner.run;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.runner.linux.ProcessStat;

/** Holds all the processes of one run. It is frozen and thawed with every other. Any thread may use it. */
public interface Enclosure {
    /** No other on the machine has it, now or later. It is fit for a file's name or a container's. */
    String name();

    /**
     * Starts the command inside, at an app's priority, as the leader of a new session. The kernel kills its process group
     * when the guard dies. The builder's command is changed.
     *
     * @throws IOException also if the enclosure has been killed
     */
    default Process spawn(ProcessBuilder builder) throws IOException {
        return spawn(List.of(), builder);
    }

    /** @param first a command of the box's own that executes the rest of the line. It runs outside, at the guard's rank. */
    Process spawn(List<String> first, ProcessBuilder builder) throws IOException;

    /** @throws IOException with the cause, if the machine cannot enforce one of them */
    void limit(Limits limits) throws IOException;

    /** Gives it the share of the CPU that such a start is due. It begins far below the apps that serve. */
    default void rank(Urgency urgency, double orphansWeight) {}

    /** Ranks it above the apps, until it is ranked again. Only while it runs none of an app's code. */
    default void hurry() {}

    /** Makes it the equal of the apps that serve, for the CPU and for memory. Until then it is the first to be killed for memory. */
    void promote();

    /**
     * Its run is a container with a volume. A thread that waits for the keeper cannot be frozen, but runs no code, and freezes as its call
     * returns. So where the kernel cuts the run's network, the run counts as frozen once the freeze is set (rule 29).
     */
    default void mayWaitForKeeper() {}

    /** Whether the kernel has killed one of its processes for want of memory. */
    boolean ranOutOfMemory();

    /** Whether it has a limit on memory, and has never reached it. */
    default boolean keptWithinMemory() {
        return false;
    }

    List<Integer> processes();

    /** Those processes, parents first, in a form that is safe to signal. */
    default List<ProcessHandle> handles() {
        List<ProcessHandle> found = ProcessStat.oldestFirst(processes()).stream()
                .flatMap(pid -> ProcessHandle.of(pid).stream())
                .toList();
        // A handle names one process for good, but its id could have been reused before the handle was taken.
        Set<Integer> stillInside = Set.copyOf(processes());
        return found.stream()
                .filter(process -> stillInside.contains((int) process.pid()))
                .toList();
    }

    /** Has the kernel kill, when the guard dies, also the process groups that its processes have made so far. */
    default void tieDaemons() throws IOException {}

    /** Kills every process without thawing it. None that enters later will run. */
    void kill();

    /** For so long from now, it stays in place and frozen after its removal, to catch a process that is on its way in. */
    void expectLatecomers(Duration span) throws IOException;

    boolean isEmpty();

    /** Gives back what it took. Only once it has been killed and is empty. */
    void remove();

    Members members();
}
