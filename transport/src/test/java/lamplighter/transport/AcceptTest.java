package lamplighter.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_GATEWAY;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.StreamSupport;
import lamplighter.transport.http.Relay;
import lamplighter.transport.net.EventLoops;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AcceptTest {
    private static final int CLIENTS = 50;

    /** With one for each pass, a busy loop would leave new clients in the listen queue until they time out. */
    @Test
    void aBusyLoopTakesTheWaitingConnectionsInOnePass() throws Exception {
        var group = EventLoops.create("test", 1);
        var clients = new ArrayList<RawClient>();
        var busy = new CompletableFuture<Void>();
        var accepted = new AtomicInteger();
        var afterFirstPass = new CompletableFuture<Integer>();
        try (var relay = Relay.toApps(group, Chain.limits(100, 0, Duration.ofMinutes(1)), _ -> {})) {
            var address = relay.listen(Chain.ANY_PORT, channel -> {
                accepted.incrementAndGet();
                channel.eventLoop().execute(() -> afterFirstPass.complete(accepted.get()));
            });
            var began = new CompletableFuture<Void>();
            group.execute(() -> {
                began.complete(null);
                busy.join();
            });
            began.get(30, SECONDS);
            for (int i = 0; i < CLIENTS; i++) {
                clients.add(new RawClient(address));
            }

            busy.complete(null);

            assertThat(afterFirstPass.get(30, SECONDS)).isEqualTo(CLIENTS);
        } finally {
            busy.complete(null);
            for (RawClient client : clients) {
                client.close();
            }
            group.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/K30-overloaded-edge-sheds-nothing.md", withExceptions = Gap.class)
    void aBystandersNewConnectionDoesNotWaitBehindMostOfAHotApps() throws Exception {
        var group = EventLoops.create("test", 1);
        var clients = new ArrayList<RawClient>();
        var busy = new CompletableFuture<Void>();
        var begun = new AtomicInteger();
        var ahead = new CompletableFuture<Integer>();
        try (var relay = Relay.toBoxes(group, Chain.limits(1000, 0, Duration.ofMinutes(1)), Chain.EDGE, exchange -> {
            if (exchange.request().headers().get("Host").equals("quiet.example")) {
                ahead.complete(begun.get());
            }
            begun.incrementAndGet();
            exchange.fail(BAD_GATEWAY, "seen");
        })) {
            var address = relay.listen(Chain.ANY_PORT);
            var began = new CompletableFuture<Void>();
            group.execute(() -> {
                began.complete(null);
                busy.join();
            });
            began.get(30, SECONDS);
            for (int i = 0; i < 2 * CLIENTS; i++) {
                clients.add(new RawClient(address).send(RelayTest.GET));
            }
            clients.add(new RawClient(address).send(RelayTest.GET.replace("shop", "quiet")));

            busy.complete(null);

            if (ahead.get(30, SECONDS) > CLIENTS) {
                throw new Gap();
            }
        } finally {
            busy.complete(null);
            for (RawClient client : clients) {
                client.close();
            }
            group.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
        }
    }

    static final class Gap extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anEdgesBusyLoopKeepsNoClientFromTheOthers(int loop) throws Exception {
        var group = EventLoops.create("test", 2);
        var busy = new CompletableFuture<Void>();
        try (var relay = Relay.toBoxes(
                group,
                Chain.limits(100, 0, Duration.ofMinutes(1)),
                Chain.EDGE,
                exchange -> exchange.fail(BAD_GATEWAY, "seen"))) {
            var address = relay.listen(Chain.ANY_PORT);
            var began = new CompletableFuture<Void>();
            StreamSupport.stream(group.spliterator(), false).toList().get(loop).execute(() -> {
                began.complete(null);
                busy.join();
            });
            began.get(30, SECONDS);

            // The loops get clients in turn.
            try (var one = new RawClient(address).send(RelayTest.GET);
                    var other = new RawClient(address).send(RelayTest.GET)) {
                var answered = new CompletableFuture<Integer>();
                List.of(one, other)
                        .forEach(client -> Thread.startVirtualThread(new FutureTask<>(
                                () -> answered.complete(client.read().status()))));
                assertThat(answered.get(30, SECONDS)).isEqualTo(502);
            }
        } finally {
            busy.complete(null);
            group.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
        }
    }
}
