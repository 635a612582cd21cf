package lamplighter.runner.guard;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import lamplighter.runner.linux.HeldPipe;
import lamplighter.runner.linux.Manners;
import lamplighter.runner.linux.ProcessStat;
import org.jspecify.annotations.Nullable;

/**
 * Gives each process of a run one SIGTERM. Many handlers take a second for an order to exit at once, a parent such as npm or tini
 * passes its own on, and Linux does not show whether it has. So a process is signalled at once, unless:
 *
 * <ul>
 *   <li>It heeds the signal. It is then left to its ancestors, up to the nearest with a handler, until they have exited or have had
 *       their time. If its handler goes meanwhile it has had its signal, and its ancestors get none to pass on.
 *       A shell puts its trap off until its foreground job has exited, so its time for its other children begins only then.
 *   <li>It is a daemon that heeds the signal. The same holds, but a script cannot wait for its daemon, so its exit ends no wait.
 *   <li>It is a daemon or background job with no child, and would simply die. An app or script that still waits may need it.
 *   <li>It reads another's output. That one would die of writing to a closed pipe, so it must exit first.
 *       A reader cannot always wait for its own descendant, so their pipe is also held open from here.
 * </ul>
 *
 * <p>Processes that start later get none, since the app may have started them in order to save.
 */
final class Termination {
    static final Duration LOOK_GAP = Duration.ofMillis(50);

    /** Each takes a descriptor. */
    private static final int MOST_HELD = 16;

    private final Duration patience;

    /** The longest wait and a whole timeout. */
    private final Duration longestTurn;

    private final Duration putOffUntil;

    /** Since an app chooses how long its pipeline is. By then a writer has had its turn, even if that was put off. */
    private Duration readersFreeAt;

    /** Parents first. */
    private final List<Member> members = new ArrayList<>();

    /** By name. */
    private final Map<String, HeldPipe> held = new HashMap<>();

    private static final class Member {
        final ProcessHandle process;
        final int pid;
        final ProcessStat before;
        final boolean heeds;
        final boolean hasTrap;
        final boolean isDaemon;

        /** A shell has those ignore SIGINT. Its foreground job must not wait, since that holds up the trap. */
        final boolean isInBackground;

        /** How many are the topmost or heed the signal, of it and its ancestors. */
        final int rank;

        final @Nullable String standardInput;
        final List<String> outputs;

        /** Its own and its descendants'. */
        final Set<String> allOutputs = new HashSet<>();

        @Nullable
        Member parent;

        /** What may put its trap off: its youngest child that reads no other's output, unless that is in the background. */
        @Nullable
        Member foreground;

        /** Its standard input, if it is to wait for the writers. */
        @Nullable
        String input;

        /** It reads a descendant's output and has no handler, so that descendant does not wait for it. */
        boolean onlyReads;

        boolean wasPutOff;
        boolean hasChild;
        boolean hasDaemon;
        boolean lives = true;
        boolean asked;
        boolean droppedItsHandler;

        /** Since when neither it nor an ancestor has had a writer or a foreground job to wait for. */
        @Nullable
        Duration freeSince;

        /** When it or an ancestor was last signalled from here. */
        @Nullable
        Duration signalledAt;

        /** As of the last look, so that a signal which an ancestor sent as it exited has been handled. */
        boolean mayHearFromAbove;

        Member(ProcessHandle process, ProcessStat before, @Nullable Member parent) {
            this.process = process;
            this.before = before;
            this.parent = parent;
            pid = (int) process.pid();
            heeds = before.catchesTerm() || Manners.mayBeInit(pid);
            hasTrap = before.catchesTerm() && Manners.isShell(pid);
            isDaemon = parent != null && before.parent() != parent.pid;
            isInBackground = parent != null && before.ignoresInt() && !parent.before.ignoresInt();
            rank = parent == null ? 1 : parent.rank + (heeds ? 1 : 0);
            standardInput = Manners.stream(pid, 0).orElse(null);
            input = standardInput;
            outputs = Stream.concat(Manners.stream(pid, 1).stream(), Manners.stream(pid, 2).stream())
                    .toList();
            mayHearFromAbove = parent != null;
        }

        boolean waits() {
            return lives && !asked;
        }

        @Nullable
        Member jobAhead() {
            Member job = parent != null && parent.hasTrap && parent.lives ? parent.foreground : null;
            return job != null && job.pid != pid && job.heeds && !job.onlyReads && job.lives ? job : null;
        }

        /** Whether its parent is an init that may signal it, and that it can wait for though that one only reads. */
        boolean staysWithItsInit() {
            return parent != null
                    && parent.heeds
                    && (Objects.equals(input, parent.input) || !allOutputs.contains(parent.input));
        }

        boolean mayPassItOn() {
            return lives || hasDaemon || (!before.catchesTerm() && mayHearFromAbove);
        }
    }

    /**
     * @param processes oldest first. A daemon counts as a child of the last script before it that has a trap, or else of the first.
     * @param timeout of which an ancestor has a third to pass the signal on
     */
    Termination(List<ProcessHandle> processes, Duration timeout, Duration now) {
        patience = timeout.dividedBy(3);
        longestTurn = timeout.multipliedBy(2);
        putOffUntil = now.plus(longestTurn);
        readersFreeAt = putOffUntil;
        Map<Integer, Member> byId = new HashMap<>();
        Set<String> written = new HashSet<>();
        Member starter = null;
        for (ProcessHandle process : processes) {
            ProcessStat stat = ProcessStat.of((int) process.pid()).orElse(null);
            if (stat == null) {
                continue;
            }
            var member = new Member(process, stat, byId.getOrDefault(stat.parent(), starter));
            if (member.parent != null) {
                member.parent.hasChild = true;
                member.parent.hasDaemon |= member.parent.hasTrap && member.isDaemon && member.heeds;
                if (!member.isDaemon && !written.contains(member.input)) {
                    member.parent.foreground = member.isInBackground ? null : member;
                }
            }
            for (Member above = member; above != null; above = above.parent) {
                above.allOutputs.addAll(member.outputs);
                if (member.outputs.contains(above.input)) {
                    if (above.pid != member.pid && stat.catchesTerm()) {
                        holdInputOf(above);
                    }
                    above.onlyReads = !above.before.catchesTerm() && above.pid != member.pid;
                    if (!above.onlyReads) {
                        above.input = null; // Each would wait for the other.
                    }
                }
            }
            written.addAll(member.outputs);
            starter = starter == null || member.hasTrap ? member : starter;
            byId.put(member.pid, member);
            members.add(member);
        }
        for (Member one : members.reversed()) {
            if (one.onlyReads && one.parent != null && one.parent.heeds && !one.parent.before.catchesTerm()) {
                one.parent.onlyReads = true; // An init would pass its signal on to the reader.
                one.parent.input = one.input;
            }
        }
        for (Member one : members) {
            boolean stays = one.staysWithItsInit();
            while (!stays && one.parent != null && one.parent.onlyReads) {
                one.parent = one.parent.parent;
            }
        }
    }

    boolean isDone() {
        return members.stream().noneMatch(Member::waits) && held.isEmpty();
    }

    /** Signals those whose wait is over, and says whether there were any. */
    boolean look(Duration now) {
        Set<String> written = new HashSet<>();
        Set<Member> spared = new HashSet<>();
        for (Member one : members.reversed()) {
            one.lives = one.lives && ProcessStat.livesOn(one.pid);
            if (one.waits()
                    && one.before.catchesTerm()
                    && ProcessStat.of(one.pid).filter(ProcessStat::catchesTerm).isEmpty()) {
                one.droppedItsHandler = true;
                one.asked = true;
            }
            if (one.parent != null && (spared.contains(one) || (one.lives && one.droppedItsHandler))) {
                spared.add(one.parent);
            }
            if (one.lives) {
                written.addAll(one.outputs);
            }
        }
        drainPipes();
        if (now.compareTo(readersFreeAt) >= 0) {
            written.clear();
        }
        boolean isLate = now.compareTo(putOffUntil) >= 0;
        Set<Member> putOff = new HashSet<>();
        boolean anAppWaits = false;
        for (Member one : members) {
            if (one.freeSince == null
                    && !written.contains(one.input)
                    && (one.parent == null || one.parent.freeSince != null)) {
                one.freeSince = now;
            }
            if (one.freeSince != null && !isLate && (one.jobAhead() != null || putOff.contains(one.parent))) {
                putOff.add(one);
                one.wasPutOff = true;
                one.freeSince = now;
                readersFreeAt = now.plus(longestTurn);
            }
            anAppWaits |= one.waits() && one.freeSince != null && one.heeds && !spared.contains(one);
        }
        boolean sent = false;
        for (Member one : members) {
            if (one.parent != null && now.equals(one.parent.signalledAt)) {
                one.signalledAt = now;
            }
            if (one.waits() && !spared.contains(one) && isDue(one, now, anAppWaits)) {
                one.asked = true;
                one.signalledAt = now;
                sent |= one.process.destroy();
            }
            one.mayHearFromAbove = one.parent != null && one.parent.mayPassItOn();
        }
        return sent;
    }

    private void holdInputOf(Member reader) {
        if (held.size() < MOST_HELD && !held.containsKey(reader.input)) {
            HeldPipe.inputOf(reader.pid).ifPresent(pipe -> held.put(reader.input, pipe));
        }
    }

    /** Takes the place of the readers that have gone. */
    private void drainPipes() {
        held.forEach((name, pipe) -> {
            if (members.stream().noneMatch(one -> one.lives && name.equals(one.standardInput))) {
                pipe.drain();
            }
        });
    }

    void releasePipes() {
        held.values().forEach(HeldPipe::close);
        held.clear();
    }

    private boolean isDue(Member one, Duration now, boolean anAppWaits) {
        if (one.freeSince == null) {
            return false;
        }
        if (!one.heeds) {
            return !anAppWaits || one.hasChild || !(one.isDaemon || one.isInBackground);
        }
        if (one.parent == null || !one.mayHearFromAbove) {
            return true;
        }
        // Each rank waits longer than the one above, which may pass its signal on in turn.
        Duration wait = patience.multipliedBy(2).minus(patience.dividedBy(one.parent.rank));
        // An ancestor that was signalled late has its time too, but nobody waits for a whole timeout.
        boolean aboveHasTime =
                one.signalledAt != null && now.minus(one.signalledAt).compareTo(patience) < 0;
        return now.minus(one.freeSince).compareTo(aboveHasTime ? wait.plus(patience) : wait) >= 0;
    }

    /**
     * For when the writers have had their time. Says whether a reader is left that needs its own: it may be the app, or a trap may
     * be waiting for it. So does a process whose time went on a foreground job, and the readers then wait on for it.
     */
    boolean freeReaders() {
        boolean oneIsOwedTime = members.stream().anyMatch(one -> one.lives && one.heeds && one.wasPutOff);
        boolean any = oneIsOwedTime;
        for (Member one : members) {
            any |= one.waits()
                    && one.freeSince == null
                    && (one.heeds || (one.parent != null && one.parent.hasTrap && one.parent.lives));
            Member job = one.jobAhead();
            if (one.wasPutOff && job != null && job.asked) {
                job.process.destroyForcibly(); // Its time is up, and a later exit could run the trap as the app saves.
            }
            if (!oneIsOwedTime) {
                one.input = null;
            }
            one.wasPutOff = false;
        }
        members.forEach(one -> one.foreground = null);
        return any;
    }
}
