package lamplighter.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import lamplighter.protocol.state.cluster.BoxState;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.protocol.state.roster.Member;
import lamplighter.transport.call.BoxCalls;
import lamplighter.transport.call.Call;
import lamplighter.transport.http.Limits;
import lamplighter.transport.http.Relay;
import lamplighter.transport.net.BoxDialer;
import lamplighter.transport.net.EventLoops;
import lamplighter.transport.tls.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CallTest {
    private static final Duration LONG = Duration.ofSeconds(30);

    record Count(int value) {}

    private final EventLoopGroup group = EventLoops.create("test", 1);
    private final Relay relay = Relay.toApps(group, Limits.BOX, _ -> {});
    private final AtomicInteger connections = new AtomicInteger();
    private final BoxPort port = new BoxPort(
            Chain.BOX,
            relay,
            Runnable::run,
            (key, verdict) -> {
                connections.incrementAndGet();
                verdict.accept(key.equals(Chain.EDGE.fingerprint()));
            },
            _ -> {
                throw new IllegalStateException("nobody opens a link here");
            });
    private final Member box = new Member(
            1,
            "i",
            1,
            new Profile(
                    "b", "p", "127.0.0.1:" + port.listen(Chain.ANY_PORT).getPort(), Chain.BOX.fingerprint(), 1, "v"),
            BoxState.SERVING);
    private final BoxCalls calls = new BoxCalls(BoxDialer.DIRECT, Chain.EDGE);

    CallTest() throws IOException {}

    @AfterEach
    void stop() {
        relay.close();
        group.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
    }

    private int next(int value) throws IOException {
        return calls.ask(box, "next", new Count(value), Count.class, LONG).value();
    }

    @Test
    void questionsShareOneConnection() throws IOException {
        port.calls().answer("next", 1, Count.class, count -> new Count(count.value() + 1));
        assertThat(next(1)).isEqualTo(2);
        assertThat(next(2)).isEqualTo(3);
        assertThat(connections).hasValue(1);
    }

    @Test
    void aQuestionIsAskedAgainIfTheBoxHadHungUp() throws IOException {
        port.calls().serve("next", 2, call -> call.send(call.receive(Count.class, LONG), LONG));
        assertThat(next(1)).isEqualTo(1);
        assertThat(next(2)).isEqualTo(2);
    }

    @Test
    void allThatWasSentArrivesBeforeTheEnd() throws IOException {
        port.calls().serve("count", 1, call -> {
            for (int i = 0; i < 2000; i++) {
                call.send(new byte[i], LONG);
            }
        });
        try (Call call = calls.open(box, "count")) {
            for (int i = 0; i < 2000; i++) {
                assertThat(call.receive(LONG)).hasSize(i);
            }
            assertThatThrownBy(() -> call.receive(LONG)).isInstanceOf(EOFException.class);
        }
    }

    @Test
    void aReaderThatStopsHoldsUpItsSenderAndNoOtherCall() throws Exception {
        var sent = new CompletableFuture<Integer>();
        port.calls().answer("next", 1, Count.class, count -> new Count(count.value() + 1));
        port.calls().serve("flood", 1, call -> {
            int frames = 0;
            try {
                for (; frames < 1000; frames++) {
                    call.send(new byte[Call.MAX_FRAME_BYTES], Duration.ofSeconds(1));
                }
            } finally {
                sent.complete(frames);
            }
        });
        try (Call _ = calls.open(box, "flood")) {
            assertThat(next(1)).isEqualTo(2);
            assertThat(sent.get(60, SECONDS)).isLessThan(100);
        }
    }

    @Test
    void aRefusalSaysWhy() throws IOException {
        port.calls().serve("one", 1, call -> call.receive(LONG));
        assertThatIOException().isThrownBy(() -> calls.open(box, "other")).withMessageContaining("no such service");
        try (Call _ = calls.open(box, "one")) {
            assertThatIOException().isThrownBy(() -> calls.open(box, "one")).withMessageContaining("too many");
        }
    }

    @Test
    void aStrangerReachesNoService() {
        var served = new AtomicInteger();
        port.calls().serve("one", 1, _ -> served.incrementAndGet());
        assertThatIOException().isThrownBy(() -> new BoxCalls(BoxDialer.DIRECT, Identity.generate()).open(box, "one"));
        assertThat(served).hasValue(0);
    }
}
