package lamplighter.transport.http;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * Finds each attempt a connection: an idle one, the next to be given back, or a new one, whichever comes first.
 *
 * <p>If each attempt dialled for itself, the requests released after an outage would start thousands of TLS handshakes,
 * and the delay of those would start more. So attempts that are {@linkplain Attempt#patienceLeft patient} share the
 * connections that there are, and otherwise dials start two at a time and double while attempts still wait. At the
 * loop's share of descriptors, a dial takes the place of the longest idle connection, or waits its turn for one.
 */
final class ConnectionAcquirer {
    private static final int FIRST_DIALS = 2;
    private static final int MOST_DIALS = 16;
    private static final int PATIENT_PER_CONNECTION = 16;

    private static final class Line {
        final LinkedHashSet<Attempt> waiting = new LinkedHashSet<>();
        int dialing;
        int mayDial = FIRST_DIALS;
        boolean reminded;
    }

    private final Loop loop;
    private final Pool pool;
    private final Descriptors descriptors;
    private final Map<Upstream, Line> lines = new HashMap<>();
    private final LinkedHashSet<Upstream> awaitingRoom = new LinkedHashSet<>();
    private final Map<Upstream, Integer> connections = new HashMap<>();
    private int sockets;

    ConnectionAcquirer(Loop loop, Pool pool, Descriptors descriptors) {
        this.loop = loop;
        this.pool = pool;
        this.descriptors = descriptors;
    }

    void borrow(Attempt attempt) {
        Line line = lines.get(attempt.upstream());
        Outbound idle =
                line == null || line.waiting.isEmpty() ? pool.take(attempt.upstream(), System.nanoTime()) : null;
        if (idle != null) {
            attempt.send(idle);
        } else {
            lines.computeIfAbsent(attempt.upstream(), _ -> new Line()).waiting.add(attempt);
            serve(attempt.upstream());
        }
    }

    void forget(Attempt attempt) {
        Line line = lines.get(attempt.upstream());
        if (line != null) {
            line.waiting.remove(attempt);
        }
    }

    void giveBack(Outbound outbound) {
        outbound.giveBack(System.nanoTime());
        if (lines.containsKey(outbound.upstream())) {
            loop.execute(() -> serve(outbound.upstream())); // Not from within the read that ended its last reply.
        }
        shareRoomSoon();
    }

    /** Closes idle connections until that many more fit in the loop's share. False if they do not. */
    boolean makeRoom(int more) {
        while (sockets + more > descriptors.upstreamPerLoop()) {
            if (!pool.closeOldest()) {
                return false;
            }
        }
        return true;
    }

    /** Lets the upstreams that found no room dial, first come first served. */
    void shareRoom() {
        for (int turns = awaitingRoom.size(); turns > 0 && !awaitingRoom.isEmpty() && makeRoom(1); turns--) {
            serve(awaitingRoom.removeFirst());
        }
    }

    private void shareRoomSoon() {
        if (!awaitingRoom.isEmpty()) {
            loop.execute(this::shareRoom);
        }
    }

    private void serve(Upstream upstream) {
        Line line = lines.get(upstream);
        if (line == null) {
            return;
        }
        Outbound idle;
        while (!line.waiting.isEmpty() && (idle = pool.take(upstream, System.nanoTime())) != null) {
            line.waiting.removeFirst().send(idle);
        }
        while (line.dialing < Math.min(line.mayDial, dialsWanted(upstream, line))) {
            if (!makeRoom(1)) {
                awaitingRoom.add(upstream);
                break;
            }
            line.dialing++;
            Future<Channel> dial = loop.dial(upstream);
            count(1);
            dial.addListener(_ -> dialled(upstream, line, dial));
        }
        if (line.dialing == 0 && line.waiting.isEmpty()) {
            lines.remove(upstream, line);
        }
    }

    private int dialsWanted(Upstream upstream, Line line) {
        long patience = line.waiting.isEmpty() ? 0 : line.waiting.getFirst().patienceLeft(System.nanoTime());
        if (patience <= 0) {
            return line.waiting.size();
        }
        if (!line.reminded) {
            line.reminded = true;
            loop.after(patience, () -> {
                line.reminded = false;
                serve(upstream);
            });
        }
        return Math.ceilDiv(line.waiting.size(), PATIENT_PER_CONNECTION) - connections.getOrDefault(upstream, 0);
    }

    private void dialled(Upstream upstream, Line line, Future<Channel> dial) {
        line.dialing--;
        if (dial.isSuccess()) {
            connections.merge(upstream, 1, Integer::sum);
            var _ = dial.getNow().closeFuture().addListener(_ -> {
                connections.computeIfPresent(upstream, (_, open) -> open == 1 ? null : open - 1);
                closed();
            });
            line.mayDial = Math.min(MOST_DIALS, line.mayDial + 1);
            var outbound = new Outbound(dial.getNow(), upstream, pool, loop.limits());
            if (line.waiting.isEmpty()) {
                giveBack(outbound);
            } else {
                line.waiting.removeFirst().send(outbound);
            }
        } else {
            closed();
            List.copyOf(line.waiting)
                    .forEach(attempt -> attempt.fail(String.valueOf(dial.cause().getMessage())));
        }
        serve(upstream);
    }

    private void closed() {
        count(-1);
        shareRoomSoon();
    }

    private void count(int change) {
        sockets += change;
        descriptors.addUpstream(change);
    }
}
