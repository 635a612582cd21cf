package lamplighter.transport.http;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.ConnectException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import lamplighter.transport.net.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * Finds each attempt a connection: an idle one, the next to be given back, or a new one, whichever comes first.
 *
 * <p>Dials start two at a time and double while attempts still wait. If each attempt dialled for itself, the requests
 * released after an outage would start thousands of TLS handshakes, and the delay of those would start more.
 */
final class Lender {
    private static final int FIRST_DIALS = 2;
    private static final int MOST_DIALS = 16;

    private static final class Line {
        final LinkedHashSet<Attempt> waiting = new LinkedHashSet<>();
        int dialing;
        int mayDial = FIRST_DIALS;
    }

    private final Loop loop;
    private final Pool pool;
    private final Map<Upstream, Line> lines = new HashMap<>();

    Lender(Loop loop, Pool pool) {
        this.loop = loop;
        this.pool = pool;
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
        while (line.dialing < Math.min(line.mayDial, line.waiting.size())) {
            line.dialing++;
            Future<Channel> dial = checked(loop.dial(upstream), upstream.check());
            dial.addListener(_ -> dialled(upstream, line, dial));
        }
        if (line.dialing == 0 && line.waiting.isEmpty()) {
            lines.remove(upstream, line);
        }
    }

    private Future<Channel> checked(Future<Channel> dial, Upstream.@Nullable Check check) {
        if (check == null) {
            return dial;
        }
        Promise<Channel> passed = loop.newPromise();
        dial.addListener(_ -> {
            if (!dial.isSuccess()) {
                passed.setFailure(dial.cause());
                return;
            }
            check.run(verdict -> {
                if (verdict && dial.getNow().isActive()) {
                    passed.setSuccess(dial.getNow());
                } else {
                    Sockets.closeNow(dial.getNow());
                    passed.setFailure(new ConnectException("its address may have passed to another"));
                }
            });
        });
        return passed;
    }

    private void dialled(Upstream upstream, Line line, Future<Channel> dial) {
        line.dialing--;
        if (dial.isSuccess()) {
            line.mayDial = Math.min(MOST_DIALS, line.mayDial + 1);
            var outbound = new Outbound(dial.getNow(), upstream, pool, loop.limits());
            if (line.waiting.isEmpty()) {
                outbound.giveBack(System.nanoTime());
            } else {
                line.waiting.removeFirst().send(outbound);
            }
        } else {
            List.copyOf(line.waiting)
                    .forEach(attempt -> attempt.fail(String.valueOf(dial.cause().getMessage())));
        }
        serve(upstream);
    }
}
