package lamplighter.runner.guard;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.runner.linux.HeldPipe;
import lamplighter.runner.linux.Manners;
import lamplighter.runner.linux.ProcessStat;
import lamplighter.runner.linux.SignalCounter;
import lamplighter.runner.linux.SocketPairs;
import lamplighter.runner.linux.StopSignal;
import org.jspecify.annotations.Nullable;

/**
 * Gives each process of a run one signal to stop, so that whatever saves under Docker saves here. Many handlers take a second signal
 * for an order to exit at once, a parent such as npm or tini passes its own on. So a process whose turn has come gets
 * none if a {@link SignalCounter} says that it has had one. The order below is also for boxes on which the kernel counts nothing.
 *
 * <p><b>Until the timeout, nothing is sent beneath a process that heeds the signal.</b> Docker signals only the first process, and
 * leaves the rest to it. Where Docker would kill, as when that process exits or the timeout is over, the others are asked instead.
 * A script with a trap may pass the signal on and not wait, so if it exits before all its apps, they have the whole timeout too.
 *
 * <p>Apart from that, a process is signalled at once, unless:
 *
 * <ul>
 *   <li>It is a sidecar: neither above nor beneath the process that listens on the app's port. That one must exit first, or have had its time.
 *   <li>It heeds the signal, and an ancestor that was signalled only in overtime may pass it on. That one has a third of the timeout.
 *       A shell puts its trap off until its foreground job has exited, so its third begins only then.
 *   <li>Its handler has gone. It has had its signal then, and its ancestors get none to pass on.
 *   <li>It is a daemon or background job with no child, and would simply die. The app may need it.
 *   <li>It reads another's output. That one would die of writing to a closed pipe, so it must exit first.
 *       A reader that heeds the signal cannot wait for its own descendant, so their pipe is held open from here.
 * </ul>
 *
 * <p>A {@link GroupInit} gets no signal. Processes that start later get none, since the app may have started them in order to save.
 */
final class Termination {
    static final Duration LOOK_GAP = Duration.ofMillis(50);

    /** Each takes a descriptor. */
    private static final int MOST_HELD = 64;

    /** Threads, of the oldest processes. */
    private static final int MOST_COUNTED = 512;

    /** Among all the run's processes, since every other run waits for this thread meanwhile. */
    private static final int DESCRIPTORS_SEARCHED = 8192;

    private static final int MOST_SEARCHED_OF_ONE = 1024;

    private final Duration patience;

    /** Parents first. */
    private final List<Member> members = new ArrayList<>();

    /** By name. */
    private final Map<String, HeldPipe> held = new HashMap<>();

    private final Map<Member, SignalCounter> counters = new HashMap<>();

    /** The oldest process that listens on the app's port and heeds the signal, while sidecars wait for it. */
    private @Nullable Member server;

    private boolean isOvertime;

    private static final class Member {
        final ProcessHandle process;
        final int pid;
        final ProcessStat before;

        /** The run's, unless this process would not take that. */
        final StopSignal signal;

        final boolean catches;
        final boolean heeds;
        final boolean hasTrap;
        final boolean isDaemon;

        /** A shell has those ignore SIGINT. Its foreground job must not wait, since that holds up the trap. */
        final boolean isInBackground;

        /** How many are the topmost or heed the signal, of it and its ancestors. */
        final int rank;

        final @Nullable String standardInput;

        /** By the names that their readers see. */
        final List<String> outputs;

        @Nullable
        Member parent;

        final List<Member> children = new ArrayList<>();

        /** What may put its trap off: its youngest child that reads no other's output, unless that is in the background. */
        @Nullable
        Member foreground;

        /** What it has open for reading, with the descriptors. Null unless a descendant has an output of its own. */
        @Nullable
        Map<String, Integer> childrenMayFeed;

        /** It waits for the writers of these. */
        final Set<String> inputs = new HashSet<>();

        /** It reads a descendant's output and does not heed the signal, so that descendant does not wait for it. */
        boolean onlyReads;

        /** It waits for the server. */
        boolean isSidecar;

        /** An init would have signalled it along with the app above it. */
        boolean goesWithItsGroup;

        boolean wasPutOff;
        boolean hasChild;
        boolean lives = true;
        boolean asked;
        boolean droppedItsHandler;

        /** It is a script that exited before any process beneath it that heeds the signal. */
        boolean leftItsApps;

        /** It has had the whole timeout to pass the signal on. */
        boolean hadItsTime;

        /** Since when neither it nor an ancestor has had anything to wait for but a signal from above. */
        @Nullable
        Duration freeSince;

        /** When it or an ancestor was last signalled from here. */
        @Nullable
        Duration signalledAt;

        /** As of the last look, so that a signal which an ancestor sent as it exited has been handled. */
        boolean mayHearFromAbove;

        Member(ProcessHandle process, ProcessStat before, @Nullable Member parent, StopSignal ofRun) {
            this.process = process;
            this.before = before;
            this.parent = parent;
            pid = (int) process.pid();
            boolean awaits = Manners.mayAwait(pid, ofRun);
            signal = awaits || Manners.catches(pid, ofRun) ? ofRun : StopSignal.TERM;
            catches = Manners.catches(pid, signal);
            heeds = catches || awaits;
            hasTrap = catches && Manners.isShell(pid);
            isDaemon = parent != null && before.parent() != parent.pid;
            isInBackground = parent != null && before.ignoresInt() && !parent.before.ignoresInt();
            rank = parent == null ? 1 : parent.rank + (heeds ? 1 : 0);
            standardInput = Manners.stream(pid, 0).orElse(null);
            Stream.ofNullable(standardInput).forEach(inputs::add);
            outputs = Stream.concat(Manners.stream(pid, 1).stream(), Manners.stream(pid, 2).stream())
                    .map(name -> name.equals(standardInput)
                            ? name
                            : SocketPairs.otherEnd(pid, name).orElse(name))
                    .toList();
            mayHearFromAbove = parent != null;
        }

        @Nullable
        Integer descriptorOf(String pipe, int searched) {
            childrenMayFeed = childrenMayFeed == null ? Manners.inputs(pid, searched) : childrenMayFeed;
            return childrenMayFeed.get(pipe);
        }

        boolean reads(String pipe) {
            return pipe.equals(standardInput) || (childrenMayFeed != null && childrenMayFeed.containsKey(pipe));
        }

        /** Nearest first. */
        Stream<Member> ancestors() {
            return Stream.iterate(parent, Objects::nonNull, above -> above.parent);
        }

        boolean waits() {
            return lives && !asked;
        }

        @Nullable
        Member jobAhead() {
            Member job = parent != null && parent.hasTrap && parent.lives ? parent.foreground : null;
            return job != null && job.pid != pid && job.heeds && job.lives ? job : null;
        }

        boolean mayPassItOnTo(Member child) {
            if (hadItsTime) {
                return hasTrap && foreground != null && foreground.pid != child.pid; // Its trap may be yet to run.
            }
            return lives || leftItsApps || (!catches && mayHearFromAbove);
        }
    }

    /**
     * @param processes oldest first. A daemon counts as a child of the last script before it that has a trap, or else of the first.
     * @param listeners the names of the sockets on the app's port
     */
    Termination(List<ProcessHandle> processes, StopSignal signal, Duration timeout, Supplier<Set<String>> listeners) {
        patience = timeout.dividedBy(3);
        GroupInit init = GroupInit.among(processes, signal).orElse(null);
        Map<Integer, Member> byId = new HashMap<>();
        Set<String> written = new HashSet<>();
        Member starter = null;
        for (ProcessHandle process : processes) {
            ProcessStat stat = ProcessStat.of((int) process.pid()).orElse(null);
            if (stat == null || (init != null && init.relays().contains(process))) {
                continue;
            }
            var member = new Member(process, stat, byId.getOrDefault(stat.parent(), starter), signal);
            if (member.parent != null) {
                member.parent.hasChild = true;
                if (!member.isDaemon && !written.contains(member.standardInput)) {
                    member.parent.foreground = member.isInBackground ? null : member;
                }
            }
            member.goesWithItsGroup = init != null && init.reaches(stat);
            member.inputs.removeAll(member.outputs);
            written.addAll(member.outputs);
            starter = starter == null || member.hasTrap ? member : starter;
            byId.put(member.pid, member);
            members.add(member);
        }
        Set<String> fromApps = outputsOfApps();
        int parents = (int) members.stream().filter(one -> one.hasChild).count();
        int searched = Math.min(MOST_SEARCHED_OF_ONE, DESCRIPTORS_SEARCHED / Math.max(1, parents));
        for (Member one : members) {
            for (Member above = one.parent; above != null; above = above.parent) {
                notePipes(one, above, fromApps, searched);
            }
        }
        if (members.size() > 1) {
            holdSidecars(listeners.get());
        }
        countSignals();
        for (Member one : members) {
            while (one.parent != null && one.parent.onlyReads) {
                one.parent = one.parent.parent;
            }
            if (one.parent != null) {
                one.parent.children.add(one);
            }
        }
        if (init != null) {
            init.silence();
        }
    }

    /** Docker signals none of them either. So this delays only what it would have killed. */
    private void holdSidecars(Set<String> listeners) {
        List<Member> heeding = members.stream().filter(one -> one.heeds).toList();
        int searched = Math.min(MOST_SEARCHED_OF_ONE, DESCRIPTORS_SEARCHED / Math.max(1, heeding.size()));
        Member found = heeding.stream()
                .filter(one ->
                        !Collections.disjoint(Manners.inputs(one.pid, searched).keySet(), listeners))
                .findFirst()
                .orElse(null);
        if (found == null) {
            return;
        }
        Set<Member> line = found.ancestors().collect(Collectors.toCollection(HashSet::new));
        Set<Member> family = new HashSet<>(List.of(found));
        Set<String> awaited = new HashSet<>();
        for (Member one : members) {
            if (family.contains(one.parent)) {
                family.add(one);
            }
            if (line.contains(one) || one.pid == found.pid) {
                awaited.addAll(one.inputs);
            }
        }
        line.addAll(family);
        if (members.stream().anyMatch(one -> !line.contains(one) && !Collections.disjoint(one.outputs, awaited))) {
            return; // The server waits for its writer, so each would wait for the other.
        }
        server = found;
        for (Member one : members) {
            // A script's foreground job must end for the trap to run, which may be how the server is to be stopped.
            boolean mayHoldUpATrap = !one.isInBackground
                    && !one.isDaemon
                    && one.parent != null
                    && !one.parent.isSidecar
                    && one.ancestors().anyMatch(above -> above.hasTrap);
            one.isSidecar = !line.contains(one) && !mayHoldUpATrap;
        }
    }

    private void freeSidecars() {
        server = null;
        members.forEach(one -> one.isSidecar = false);
    }

    /** What those that heed the signal write to, also through others such as {@code tee}. Any other writer may need its pipe to break. */
    private Set<String> outputsOfApps() {
        Set<String> streams = new HashSet<>();
        boolean grew = true;
        while (grew) {
            grew = false;
            for (Member one : members) {
                grew |= (one.heeds || streams.contains(one.standardInput)) && streams.addAll(one.outputs);
            }
        }
        return streams;
    }

    /** Of each process that heeds the signal and that an ancestor may send it to, handlers first. */
    private void countSignals() {
        int left = MOST_COUNTED;
        for (Member one : members.stream()
                .filter(one -> one.heeds)
                .sorted(Comparator.comparing(one -> !one.catches))
                .toList()) {
            List<Integer> senders = one.ancestors()
                    .filter(above -> above.heeds)
                    .map(above -> above.pid)
                    .toList();
            if (!senders.isEmpty() && left > 0) {
                SignalCounter counter = (one.catches
                                ? SignalCounter.of(one.pid, one.signal, left)
                                : SignalCounter.sentBy(senders, one.pid, one.signal, left))
                        .orElse(null);
                if (counter != null) {
                    counters.put(one, counter);
                    left -= Math.max(counter.threads(), one.catches ? 1 : senders.size()); // A refusal takes time too.
                }
            }
        }
    }

    /** From another than the guard. One that waits for the signal with no handler, as tini does, also shows it by passing it on. */
    private boolean hasHadItsSignal(Member one) {
        var next = new ArrayDeque<>(List.of(one));
        for (Member each = next.poll(); each != null; each = next.poll()) {
            SignalCounter counter = counters.get(each);
            if (counter != null && counter.hasCome()) {
                return true;
            }
            if (each.heeds && !each.catches) {
                each.children.stream().filter(Member::waits).forEach(next::add);
            }
        }
        return false;
    }

    private void notePipes(Member writer, Member ancestor, Set<String> fromApps, int searched) {
        for (String pipe : writer.outputs) {
            Integer descriptor = ancestor.outputs.contains(pipe) ? null : ancestor.descriptorOf(pipe, searched);
            if (descriptor != null) {
                if (fromApps.contains(pipe) && held.size() < MOST_HELD) {
                    held.computeIfAbsent(
                            pipe,
                            _ -> HeldPipe.inputOf(ancestor.pid, descriptor, pipe)
                                    .orElse(null));
                }
                if (ancestor.heeds) {
                    ancestor.inputs.remove(pipe); // Each would wait for the other.
                } else {
                    ancestor.inputs.add(pipe);
                    ancestor.onlyReads = true;
                }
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
        Set<Member> aboveAnApp = new HashSet<>();
        Set<Member> aboveAnEndedApp = new HashSet<>();
        for (Member one : members.reversed()) {
            if (one.lives && !ProcessStat.livesOn(one.pid)) {
                one.lives = false;
                one.leftItsApps = one.hasTrap && !aboveAnEndedApp.contains(one);
            }
            if (one.parent != null && (aboveAnEndedApp.contains(one) || (one.heeds && !one.lives))) {
                aboveAnEndedApp.add(one.parent);
            }
            if (one.waits() && one.catches && !Manners.catches(one.pid, one.signal)) {
                one.droppedItsHandler = true;
                one.asked = true;
            }
            if (one.parent != null && (spared.contains(one) || (one.lives && one.droppedItsHandler))) {
                spared.add(one.parent);
            }
            if (one.parent != null && (aboveAnApp.contains(one) || (one.lives && one.heeds))) {
                aboveAnApp.add(one.parent);
            }
            if (one.lives) {
                written.addAll(one.outputs);
            }
        }
        if (server != null && !server.lives) {
            freeSidecars();
        }
        drainPipes();
        Set<Member> putOff = new HashSet<>();
        Set<Member> inCharge = new HashSet<>();
        boolean anAppWaits = false;
        for (Member one : members) {
            boolean isFed = one.inputs.stream().anyMatch(written::contains);
            boolean isLeftToAncestor = inCharge.contains(one.parent);
            if (!isOvertime
                    && (isLeftToAncestor
                            || (one.heeds && one.lives)
                            || (one.leftItsApps && aboveAnApp.contains(one)))) {
                inCharge.add(one);
            }
            if (one.freeSince == null
                    && !isFed
                    && !one.isSidecar
                    && !isLeftToAncestor
                    && (one.parent == null || one.parent.freeSince != null)) {
                one.freeSince = now;
            }
            if (one.freeSince != null && (one.jobAhead() != null || putOff.contains(one.parent))) {
                putOff.add(one);
                one.wasPutOff = true;
                one.freeSince = now;
            }
            anAppWaits |= one.heeds
                    && (isOvertime
                            ? one.waits() && one.freeSince != null && !spared.contains(one)
                            : one.lives && (one.freeSince != null || (isLeftToAncestor && !isFed)));
        }
        boolean sent = false;
        for (Member one : members) {
            if (one.parent != null && now.equals(one.parent.signalledAt)) {
                one.signalledAt = now;
            }
            if (one.waits() && !spared.contains(one) && isDue(one, now, anAppWaits)) {
                one.asked = true;
                one.signalledAt = now;
                sent |= hasHadItsSignal(one) || one.signal.sendTo(one.process);
            }
            one.mayHearFromAbove = one.parent != null && one.parent.mayPassItOnTo(one);
        }
        return sent;
    }

    /** Takes the place of the readers that have gone. */
    private void drainPipes() {
        held.forEach((name, pipe) -> {
            if (members.stream().noneMatch(one -> one.lives && one.reads(name))) {
                pipe.drain();
            }
        });
    }

    void release() {
        counters.values().forEach(SignalCounter::close);
        counters.clear();
        held.values().forEach(HeldPipe::close);
        held.clear();
    }

    private boolean isDue(Member one, Duration now, boolean anAppWaits) {
        if (one.goesWithItsGroup) {
            return true;
        }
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

    /** For when a timeout has passed since the last signal. Says whether a process is left that needs one of its own. */
    boolean extend() {
        boolean aSidecarWaits = members.stream().anyMatch(one -> one.isSidecar && one.waits());
        if (server != null && (isOvertime || server.asked || hasHadItsSignal(server))) {
            freeSidecars();
        }
        if (isOvertime) {
            return aSidecarWaits || freeReaders();
        }
        isOvertime = true;
        boolean any = false;
        for (Member one : members) {
            one.hadItsTime = one.heeds && (one.asked || !one.lives);
            one.foreground = one.lives ? one.foreground : null;
            any |= one.waits() && one.inputs.stream().noneMatch(this::hasWriterThatWasAsked);
        }
        return any || freeReaders();
    }

    private boolean hasWriterThatWasAsked(String pipe) {
        return members.stream().anyMatch(one -> one.lives && one.asked && one.outputs.contains(pipe));
    }

    /**
     * The writers have had their time. A reader needs its own if it may be the app, or a trap may be waiting for it.
     * So does a process whose time went on a foreground job, and the readers then wait on for it.
     */
    private boolean freeReaders() {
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
                one.inputs.clear();
            }
            one.wasPutOff = false;
        }
        for (Member one : members) {
            one.hadItsTime &= one.foreground == null;
            one.foreground = null;
        }
        return any;
    }
}
