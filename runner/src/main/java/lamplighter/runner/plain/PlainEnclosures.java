package lamplighter.runner.plain;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import lamplighter.runner.linux.ProcessStat;
import lamplighter.runner.linux.Signal;
import lamplighter.runner.process.ProcessGroups;
import lamplighter.runner.run.Enclosure;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.run.Limits;
import lamplighter.runner.run.Members;

/**
 * Holds each run by its process groups, and freezes it with SIGSTOP. That takes no privileges, but a process that leaves its
 * group is never frozen or killed. So it is for trials, and has to be asked for.
 */
public final class PlainEnclosures implements Enclosures {
    private final int nice;
    private final Set<Plain> open = new HashSet<>();
    private boolean frozen = true;

    public PlainEnclosures(int nice) {
        this.nice = nice;
    }

    /** It reads every process of the machine. */
    public static List<Integer> processesOf(long group) {
        // The JDK's own list begins again whenever it finds more processes than the last time, which can go on for
        // minutes.
        return Stream.of(requireNonNull(new File("/proc").list((_, name) -> Character.isDigit(name.charAt(0)))))
                .map(Integer::valueOf)
                .filter(pid -> ProcessStat.of(pid)
                        .filter(stat -> stat.group() == group)
                        .isPresent())
                .toList();
    }

    @Override
    public synchronized Enclosure open(String label) {
        var enclosure = new Plain(label + "-" + UUID.randomUUID());
        open.add(enclosure);
        return enclosure;
    }

    @Override
    public void beginIncarnation(String incarnation) {
        close();
    }

    @Override
    public synchronized void setFrozen(boolean frozen) {
        this.frozen = frozen;
        open.forEach(enclosure -> enclosure.send(frozen ? Signal.STOP : Signal.CONT));
    }

    /** Nothing confirms a SIGSTOP. */
    @Override
    public synchronized boolean areFrozen() {
        return frozen;
    }

    @Override
    public synchronized void killUnfrozen() {
        if (!frozen) {
            open.forEach(Plain::kill);
        }
    }

    @Override
    public synchronized void close() {
        frozen = true;
        open.forEach(Plain::kill);
    }

    private final class Plain implements Enclosure {
        private final String name;
        private final ProcessGroups groups = new ProcessGroups(nice);

        Plain(String name) {
            this.name = name;
        }

        @Override
        public String name() {
            return name;
        }

        @Override
        public Process spawn(List<String> first, ProcessBuilder builder) throws IOException {
            Process leader = groups.spawn(first, builder, List.of());
            synchronized (PlainEnclosures.this) {
                if (frozen) {
                    send(Signal.STOP);
                }
            }
            return leader;
        }

        /** False if no process was there. */
        boolean send(Signal signal) {
            boolean found = false;
            for (Process leader : groups.leaders()) {
                // It may not have begun its group yet.
                found |= signal.sendToGroup(leader.pid()) || (leader.isAlive() && signal.sendTo(leader.pid()));
            }
            return found;
        }

        @Override
        public void limit(Limits limits) throws IOException {
            if (!limits.equals(Limits.NONE)) {
                throw new IOException("a box --without-cgroups cannot limit an app");
            }
        }

        /** It has had an app's priority all along, since raising one takes privileges. */
        @Override
        public void promote() {
            groups.promote(this::processes);
        }

        @Override
        public boolean ranOutOfMemory() {
            return false;
        }

        @Override
        public List<Integer> processes() {
            return groups.leaders().stream()
                    .flatMap(leader -> processesOf(leader.pid()).stream())
                    .toList();
        }

        @Override
        public void kill() {
            groups.kill();
        }

        /** Nothing can enter a process group from another session. */
        @Override
        public void expectLatecomers(Duration span) {}

        @Override
        public boolean isEmpty() {
            return !groups.hasLeader() && !send(Signal.NONE);
        }

        @Override
        public void remove() {
            synchronized (PlainEnclosures.this) {
                open.remove(this);
            }
        }

        @Override
        public Members members() {
            return new Members.OfProcessGroups(
                    groups.leaders().stream().map(Process::pid).toList());
        }
    }
}
