package lamplighter.transport.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Suppliers;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.roster.Member;
import lamplighter.transport.net.BoxDialer;
import lamplighter.transport.net.Sockets;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tls.MutualTls;
import org.jspecify.annotations.Nullable;

/** An edge's calls, each pinned to the key that the roster gives for its box. The methods block, so use them from virtual threads. */
public final class BoxCalls {
    private static final Duration OPENING = Duration.ofSeconds(3);
    private static final Duration KEPT = CallServices.IDLE.dividedBy(2);

    private final BoxDialer dialer;
    private final Supplier<MutualTls> tls;
    private final List<Spare> spares = new ArrayList<>();

    /** Compared by identity, so that the timer of one rest cannot end the next. */
    private static final class Spare {
        final String use;
        final Call call;

        Spare(String use, Call call) {
            this.use = use;
            this.call = call;
        }
    }

    public BoxCalls(BoxDialer dialer, Identity own) {
        this.dialer = dialer;
        tls = Suppliers.memoize(() -> MutualTls.client(own, MutualTls.CALL));
    }

    /** @throws IOException with a message for the user, if the box cannot be reached or refuses */
    public Call open(Member box, String service) throws IOException {
        Call call = connect(box.profile());
        try {
            call.send(service.getBytes(UTF_8), OPENING);
            String refusal = new String(call.receive(OPENING), UTF_8);
            if (!refusal.isEmpty()) {
                throw new IOException(refusal);
            }
            return call;
        } catch (IOException e) {
            call.close();
            throw new IOException("box " + box.box() + " takes no call: " + e.getMessage(), e);
        }
    }

    /** The box may get the question twice. The connection is kept a few seconds for the next. */
    public <T> T ask(Member box, String service, Record question, Class<T> answer, Duration timeout)
            throws IOException {
        String use = box.incarnation() + " " + service;
        Call spare = takeSpare(use);
        if (spare != null) {
            try {
                return ask(spare, use, question, answer, timeout);
            } catch (SocketTimeoutException e) {
                throw e;
            } catch (IOException _) {
                // The box had hung up, as it does when it upgrades.
            }
        }
        return ask(open(box, service), use, question, answer, timeout);
    }

    private <T> T ask(Call call, String use, Record question, Class<T> type, Duration timeout) throws IOException {
        T answer;
        try {
            call.send(question, timeout);
            answer = call.receive(type, timeout);
        } catch (IOException e) {
            call.close();
            throw e;
        }
        var spare = new Spare(use, call);
        synchronized (spares) {
            spares.add(spare);
        }
        var _ = Call.loop().schedule(() -> expire(spare), KEPT.toMillis(), MILLISECONDS);
        return answer;
    }

    private @Nullable Call takeSpare(String use) {
        synchronized (spares) {
            for (int i = spares.size() - 1; i >= 0; i--) {
                if (spares.get(i).use.equals(use)) {
                    return spares.remove(i).call;
                }
            }
            return null;
        }
    }

    private void expire(Spare spare) {
        synchronized (spares) {
            if (spares.remove(spare)) {
                spare.call.close();
            }
        }
    }

    private Call connect(Profile box) throws IOException {
        EventLoop loop = Call.loop();
        MutualTls client = tls.get();
        var opened = new CompletableFuture<Call>();
        loop.execute(() -> {
            Future<Channel> dial = dialer.dial(loop, box.address(), OPENING, client, box.key());
            var _ = loop.schedule(() -> dial.cancel(false), OPENING.toMillis(), MILLISECONDS);
            dial.addListener(_ -> {
                if (!dial.isSuccess()) {
                    opened.completeExceptionally(new IOException("cannot be reached", dial.cause()));
                } else if (MutualTls.isCall(dial.getNow())) {
                    opened.complete(new Call(dial.getNow()));
                } else {
                    Sockets.closeNow(dial.getNow());
                    opened.completeExceptionally(new IOException("runs an older release"));
                }
            });
        });
        try {
            return opened.join();
        } catch (CompletionException e) {
            throw new IOException("box " + box.box() + " " + Futures.cause(e).getMessage(), e);
        }
    }
}
