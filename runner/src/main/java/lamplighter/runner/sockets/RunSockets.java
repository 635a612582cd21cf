package lamplighter.runner.sockets;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import lamplighter.node.HostPort;
import lamplighter.node.NetworkNamespace;
import lamplighter.runner.cgroups.Cgroup;
import lamplighter.runner.plain.PlainEnclosures;
import lamplighter.runner.run.Members;

/**
 * Lets a request go only to a socket of its run. Any program can take a port that an app has closed, or share one that it
 * has open. But the kernel notes in which cgroup each socket was made. When it does not say, the answer is no.
 */
public final class RunSockets {
    private static final InetSocketAddress NO_CLIENT = new InetSocketAddress(0);

    private final SocketTable table;
    private final InetSocketAddress address;
    private final Members members;

    /** The ids of the run's cgroups, or without cgroups the inodes of its sockets, when they were last read. */
    private Set<Long> known = Set.of();

    /** @param address one that {@link #isLocal} */
    public RunSockets(SocketTable table, String address, Members members) {
        this.table = table;
        this.address = parse(address);
        this.members = members;
    }

    /** Whether it is an {@code IP:PORT} of the box's own network namespace. */
    public static boolean isLocal(String address) {
        try {
            InetAddress host = parse(address).getAddress();
            return host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null;
        } catch (IllegalArgumentException | IOException _) {
            return false;
        }
    }

    /** The run's process that holds the connection from that client, if just one does. */
    static Optional<Integer> soleHolder(Members run, String address, InetSocketAddress client) {
        long inode = inodeOf(address, client);
        List<Integer> holders = inode == 0
                ? List.of()
                : processesOf(run)
                        .filter(pid -> socketsOf(pid).anyMatch(held -> held == inode))
                        .toList();
        return holders.size() == 1 ? Optional.of(holders.getFirst()) : Optional.empty();
    }

    /** Of the run's end of the connection from that client, or 0. */
    static long inodeOf(String address, InetSocketAddress client) {
        try (var table = tableOf(address)) {
            return table.receiver(serverAt(address), client)
                    .filter(end -> !end.listens())
                    .map(SocketTable.Entry::inode)
                    .orElse(0L);
        } catch (IOException _) {
            return 0;
        }
    }

    /** The sockets that listen there, by their names in {@code /proc/PID/fd}. */
    public static Set<String> listenersAt(String address) {
        try (var table = tableOf(address)) {
            return table.listeners(serverAt(address)).stream()
                    .map(listener -> "socket:[" + listener.inode() + "]")
                    .collect(Collectors.toSet());
        } catch (IOException _) {
            return Set.of();
        }
    }

    /** @param address an {@code IP:PORT}, which {@code @} and a network namespace may follow */
    static SocketTable tableOf(String address) throws IOException {
        int at = address.indexOf('@');
        return at < 0
                ? SocketTable.brief()
                : NetworkNamespace.parse(address.substring(at + 1)).inside(SocketTable::brief);
    }

    static InetSocketAddress serverAt(String address) {
        return parse(address.split("@", 2)[0]);
    }

    private static InetSocketAddress parse(String address) {
        HostPort parts = HostPort.parse(address);
        return new InetSocketAddress(InetAddress.ofLiteral(parts.host()), parts.port());
    }

    /** Whether the run listens at its address, and nothing else does. */
    public boolean listensAlone() {
        List<SocketTable.Entry> listeners = table.listeners(address);
        return !listeners.isEmpty() && listeners.stream().allMatch(this::isOwn);
    }

    /** Quick enough for every request, but it sees only one of the sockets that share a port. */
    public boolean listens() {
        return table.receiver(address, NO_CLIENT).filter(this::isOwn).isPresent();
    }

    /** Whether the other end of the connection that has been made from there is the run's. */
    public boolean hasConnectionFrom(InetSocketAddress client) {
        return table.receiver(address, client)
                .filter(end -> saysWhoseItIs(end) ? isOwn(end) : listensAlone())
                .isPresent();
    }

    /** A server that defers accepting, or whose queue is full, has no whole socket for the connection yet. */
    private boolean saysWhoseItIs(SocketTable.Entry end) {
        return members instanceof Members.OfCgroup && !end.listens() && end.cgroup() != 0;
    }

    boolean isOwn(SocketTable.Entry socket) {
        long mark = members instanceof Members.OfCgroup ? socket.cgroup() : socket.inode();
        if (!known.contains(mark)) {
            known = switch (members) {
                case Members.OfCgroup own -> new Cgroup(own.folder(), Map.of()).ids();
                case Members.OfProcessGroups _ ->
                    processesOf(members).flatMap(RunSockets::socketsOf).collect(Collectors.toSet());
            };
        }
        return known.contains(mark);
    }

    private static Stream<Integer> processesOf(Members run) {
        return switch (run) {
            case Members.OfCgroup own -> new Cgroup(own.folder(), Map.of()).processes().stream();
            case Members.OfProcessGroups(List<Long> ids) ->
                ids.stream().flatMap(group -> PlainEnclosures.processesOf(group).stream());
        };
    }

    /** Of a socket. */
    record Descriptor(int pid, int number, long inode) {}

    static Stream<Descriptor> descriptorsOf(Members run) {
        return processesOf(run).flatMap(pid -> descriptorsOf(pid));
    }

    private static Stream<Descriptor> descriptorsOf(int pid) {
        return Stream.ofNullable(new File("/proc/" + pid + "/fd").listFiles())
                .flatMap(Stream::of)
                .flatMap(file ->
                        inodeOfSocket(file).map(inode -> new Descriptor(pid, Integer.parseInt(file.getName()), inode)));
    }

    private static Stream<Long> socketsOf(int pid) {
        return descriptorsOf(pid).map(Descriptor::inode);
    }

    private static Stream<Long> inodeOfSocket(File descriptor) {
        try {
            String target = Files.readSymbolicLink(descriptor.toPath()).toString();
            return target.startsWith("socket:[")
                    ? Stream.of(Long.valueOf(target.replaceAll("\\D", "")))
                    : Stream.empty();
        } catch (IOException _) {
            return Stream.empty(); // It has just been closed.
        }
    }
}
