package lamplighter.runner.sockets;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import lamplighter.runner.cgroups.Cgroup;
import lamplighter.runner.linux.FollowedProcess;
import lamplighter.runner.linux.SendDeadline;
import lamplighter.runner.run.Connections;
import lamplighter.runner.run.Members;
import lamplighter.runner.run.Run;
import lamplighter.runner.sockets.SocketTable.Connection;

/**
 * Ends the connections whose data a {@link SendDeadline} holds back for good. Their close waits behind that data, and the
 * kernel gives them up in silence, so a database would keep the app's locks. Each is reset once its run is gone and its lease
 * cannot resume, and its peer is told once the socket is gone. The kernel keeps the marks, so those of other guards are found too.
 */
public final class StrandedSockets implements AutoCloseable {
    private static final int LOOK_GAP_SECONDS = 2;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("stranded-sockets").factory());
    private final SocketTable table = new SocketTable();
    private final Redials redials;
    private final Cgroup own;
    private final long mark;
    private final BooleanSupplier isFrozen;
    private final BooleanSupplier sendsFreely;
    private boolean wasFrozen;
    private List<Connection> held = List.of();
    private final Set<Long> lastCgroups = ConcurrentHashMap.newKeySet();

    private StrandedSockets(Cgroup own, Path data, BooleanSupplier isFrozen, BooleanSupplier sendsFreely) {
        this.own = own;
        this.isFrozen = isFrozen;
        this.sendsFreely = sendsFreely;
        mark = own.parent().mark();
        redials = new Redials(data.resolve("redials"));
    }

    /**
     * @param own the one that holds this guard's runs
     * @param data the box's folder
     * @param sendsFreely whether the deadline has been lifted
     */
    public static StrandedSockets watch(Cgroup own, Path data, BooleanSupplier isFrozen, BooleanSupplier sendsFreely) {
        var sockets = new StrandedSockets(own, data, isFrozen, sendsFreely);
        var _ = sockets.thread.scheduleWithFixedDelay(sockets::look, LOOK_GAP_SECONDS, LOOK_GAP_SECONDS, SECONDS);
        return sockets;
    }

    private synchronized void look() {
        if (thread.isShutdown()) {
            return;
        }
        List<Connection> before = held;
        boolean frozen = isFrozen.getAsBoolean();
        if (!frozen) {
            redials.setPatient(false);
        }
        // A busy machine has many open sockets, and none is marked while the lease runs.
        held = table.closing(mark, frozen || !held.isEmpty()).stream()
                .filter(socket -> socket.stamp() != 0)
                .toList();
        before.forEach(this::redialIfGone); // After the listing, or one that went meanwhile would be forgotten.
        heldForGood(held).forEach(table::reset);
        if (frozen) {
            wasFrozen = true;
        } else if (wasFrozen || !held.isEmpty()) {
            resume();
        }
    }

    /**
     * TCP has backed off while its data was dropped, by up to two minutes, and an app that waits so long would seem hung.
     * No listing shows a container's sockets, so after a freeze every socket is pushed.
     */
    private void resume() {
        Set<Long> inodes = held.stream().map(socket -> socket.entry().inode()).collect(toSet());
        try {
            RunSockets.descriptorsOf(new Members.OfCgroup(own.unified(), own.legacy()))
                    .filter(socket -> wasFrozen || inodes.contains(socket.inode()))
                    .forEach(socket -> {
                        try (var holder = new FollowedProcess(socket.pid())) {
                            holder.push(socket.number());
                        }
                    });
            wasFrozen = false;
        } catch (UncheckedIOException _) {
            // The next look tries again.
        }
    }

    /** Ends the connections of runs in the box's own network to other machines. */
    public synchronized void endSessions() {
        if (!thread.isShutdown()) {
            thread.execute(this::resetSessions);
        }
    }

    private synchronized void resetSessions() {
        if (thread.isShutdown()) {
            return;
        }
        redials.setPatient(true);
        Set<Long> cgroups = own.ids();
        OutsideSessions.in(table).stream()
                .filter(socket -> cgroups.contains(socket.entry().cgroup()))
                .forEach(this::end);
    }

    private void end(Connection socket) {
        table.reset(socket);
        redialIfGone(socket);
    }

    private void redialIfGone(Connection socket) {
        if (table.receiver(socket.address(), socket.entry().peer()).isEmpty()) {
            redials.add(socket.address(), socket.entry().peer());
        }
    }

    private Stream<Connection> heldForGood(List<Connection> sockets) {
        if (sockets.isEmpty()) {
            return Stream.empty();
        }
        try {
            Set<Long> living = own.parent().idsInUse();
            Set<Long> all = own.parent().ids();
            return sockets.stream()
                    .filter(socket -> !living.contains(socket.entry().cgroup())
                            && SendDeadline.isShutForGood(socket.stamp(), all));
        } catch (UncheckedIOException _) {
            return Stream.empty(); // The next look tries again.
        }
    }

    /** Of a run in the box's own network, before its cgroup is removed. The box reads the replies from its port at the pace of their visitors. */
    public Connections connectionsOf(Run run, Members.OfCgroup members) {
        Set<Long> cgroups = new Cgroup(members.folder(), Map.of()).ids();
        var unsent = new UnsentData(
                run.app(),
                SocketTable::brief,
                socket -> cgroups.contains(socket.entry().cgroup())
                        && socket.address().getPort() != run.port());
        return new Connections() {
            @Override
            public boolean areSending() {
                return unsent.exists();
            }

            @Override
            public void cut() {
                unsent.drop().forEach(ends -> redials.add(ends.own(), ends.peer()));
            }
        };
    }

    /** Before the guard's cgroups are removed. */
    public void guardIsEnding() {
        lastCgroups.addAll(own.ids());
    }

    @Override
    public synchronized void close() {
        look();
        held.forEach(this::redialIfGone);
        if (!sendsFreely.getAsBoolean()) {
            // One behind a closed window has no mark yet.
            table.closing(mark, false).stream()
                    .filter(socket -> socket.entry().undelivered() > 1)
                    .filter(socket -> lastCgroups.contains(socket.entry().cgroup()))
                    .forEach(this::end);
        }
        thread.shutdown();
        redials.close();
        table.close();
    }
}
