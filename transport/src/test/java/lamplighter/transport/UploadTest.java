package lamplighter.transport;

import static lamplighter.transport.RelayTest.GET;
import static lamplighter.transport.RelayTest.OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import lamplighter.transport.http.ClientKind;
import lamplighter.transport.http.FullUploadRoom;
import lamplighter.transport.http.Limits;
import lamplighter.transport.http.Observer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** It is for the app to say whether it wants a body, and the client hears what it says. */
class UploadTest {
    private static final String ASKING = "PUT / HTTP/1.1\nHost: a\nExpect: 100-continue\nContent-Length: ";
    private static final String MEBIBYTE = "x".repeat(1 << 20);
    private static final Duration LONG_STALL = Duration.ofSeconds(15);

    @AutoClose
    final Chain chain = new Chain();

    UploadTest() throws IOException {}

    @Test
    void aReplyThatWaitsForItsUploadHasAsMuchTimeAsAnyThatHasBegun() throws Exception {
        Duration brief = Duration.ofSeconds(5);
        Duration ample = Duration.ofMinutes(5);
        var limits =
                new Limits(100, 300, Limits.CLIENT_HEADER_BYTES, 1 << 30, ample, ample, brief, brief, ample, ample);
        try (var behindNginx = new Chain(limits)) {
            behindNginx.onEdge = exchange -> {
                exchange.comesFrom(new ClientKind(true, false, false));
                exchange.forward(behindNginx.box);
            };
            try (var client = behindNginx.client().send("PUT / HTTP/1.1\nHost: a\nContent-Length: 2\n\nh");
                    var app = behindNginx.accept()) {
                app.head();
                app.send("HTTP/1.1 200 OK\nContent-Length: 2\n\no");

                Thread.sleep(brief.plusSeconds(3));
                client.send("i");

                assertThat(client.head().status()).isEqualTo(200);
                assertThat(app.bytes(2)).isEqualTo("hi");
            }
        }
    }

    @Test
    void anAppThatTurnsAnUploadDownIsHeardBeforeAnyContinue() throws IOException {
        try (var client = chain.client().send(ASKING + "2\n\n");
                var app = chain.accept()) {
            assertThat(app.head().headers()).containsOnlyKeys("Host", "Via", "Expect", "Content-Length");
            app.send("HTTP/1.1 103 Hints\n\nHTTP/1.1 401 No\nContent-Length: 0\n\n");
            assertThat(client.head().status()).isEqualTo(401);
            assertThat(client.rest()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP/1.1 100 Continue\n\n", ""})
    void oneContinueComesFromTheAppOrInItsStead(String interim) throws IOException {
        try (var client = chain.client().send(ASKING + "2\n\n");
                var app = chain.accept()) {
            app.head();
            app.send(interim);
            assertThat(client.head().status()).isEqualTo(100);
            client.send("hi");
            assertThat(app.bytes(2)).isEqualTo("hi");
            app.send("HTTP/1.1 100 Continue\n\n" + OK);
            assertThat(client.read().status()).isEqualTo(200);
        }
    }

    @Test
    void anAppMayReadASpooledBodyForLongerThanTheEdgeWaitsForAReply(@TempDir Path folder) throws Exception {
        try (var impatient = new Chain(Chain.limits(100, Long.MAX_VALUE, Duration.ofSeconds(5)));
                var client = impatient.client()) {
            impatient.onBox = exchange -> exchange.gatherBody(folder, () -> exchange.forward(impatient.app));
            var sending = new FutureTask<>(() -> client.send("PUT / HTTP/1.1\nHost: a\nTransfer-Encoding: chunked\n\n"
                    + ("100000\n" + MEBIBYTE + "\n").repeat(48) + "0\n\n"));
            Thread.startVirtualThread(sending);

            try (var app = impatient.accept()) {
                app.head();
                for (int i = 0; i < 48; i++) {
                    app.bytes(MEBIBYTE.length());
                    Thread.sleep(i < 36 ? 250 : 0);
                }
                app.send(OK);
                assertThat(client.read().status()).isEqualTo(200);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {OK, "HTTP/1.1 204 No Content\n\n"})
    void anAppThatAcknowledgesAnUploadAtOnceStillGetsAllOfIt(String reply) throws Exception {
        try (var client = chain.client()) {
            Thread.startVirtualThread(() -> upload(client, 32, 0));
            try (var app = chain.accept()) {
                app.head();
                app.send(reply);

                assertThat(app.rest().length()).isEqualTo(32 << 20);
                assertThat(client.head().status() / 100).isEqualTo(2);
            }
        }
    }

    /** The app reads slowly, so the buffers on the way are full when the sender leaves. */
    @ParameterizedTest
    @ValueSource(strings = {OK, "HTTP/1.1 200 OK\nContent-Length: 2\n\n"})
    void soItDoesIfTheSenderLeavesOnHearingTheStatus(String reply) throws Exception {
        var status = new FutureTask<>(() -> {
            try (var client = chain.client()) {
                upload(client, 32, 0);
                return client.head().status();
            }
        });
        Thread.startVirtualThread(status);
        try (var app = chain.accept()) {
            app.head();
            app.send(reply);
            for (int i = 0; i < 32; i++) {
                Thread.sleep(50);
                assertThat(app.bytes(MEBIBYTE.length()).length()).isEqualTo(MEBIBYTE.length());
            }
        }
        assertThat(status.get()).isEqualTo(200);
    }

    /** The sender's kernel still has much of the body, and would drop that on getting more of the reply. */
    @Test
    void soItDoesIfTheAppReportsItsProgressMeanwhile() throws Exception {
        var status = new FutureTask<>(() -> {
            try (var client = chain.client()) {
                upload(client, 32, 0);
                return client.head().status();
            }
        });
        Thread.startVirtualThread(status);
        try (var app = chain.accept()) {
            app.head();
            app.send("HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n");
            for (int i = 0; i < 32; i++) {
                app.send("1\n.\n");
                Thread.sleep(50);
                assertThat(app.bytes(MEBIBYTE.length()).length()).isEqualTo(MEBIBYTE.length());
            }
        }
        assertThat(status.get()).isEqualTo(200);
    }

    @Test
    void aSenderThatWaitsForThatReportGetsIt() throws IOException {
        try (var client = chain.client().send("PUT / HTTP/1.1\nHost: a\nContent-Length: 2\n\nh");
                var app = chain.accept()) {
            app.head();
            app.send("HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n1\n" + app.bytes(1) + "\n");

            assertThat(client.head().status()).isEqualTo(200);
            assertThat(client.chunk()).isEqualTo("h");
        }
    }

    @Test
    void soItDoesIfTheSenderOfASpooledBodyLeaves(@TempDir Path folder) throws Exception {
        try (var app = acknowledgeSpooledBodyWhoseSenderLeaves(folder, () -> {})) {
            assertThat(app.bytes(32 << 20).length()).isEqualTo(32 << 20);
        }
    }

    @Test
    void aDrainWaitsForThatBody(@TempDir Path folder) throws Exception {
        try (var app = acknowledgeSpooledBodyWhoseSenderLeaves(folder, () -> {
            var _ = chain.boxRelay.drain();
        })) {
            CompletableFuture<Void> drained = chain.boxRelay.drain();

            assertThatThrownBy(() -> drained.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            assertThat(app.bytes(32 << 20).length()).isEqualTo(32 << 20);
        }
        assertThat(chain.boxRelay.drain()).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void thatBodyArrivesThoughOthersHaveTakenAllTheRoom(@TempDir Path folder) throws Exception {
        try (var _ = new FullUploadRoom();
                var app = acknowledgeSpooledBodyWhoseSenderLeaves(folder, () -> {})) {
            assertThat(app.bytes(32 << 20).length()).isEqualTo(32 << 20);
        }
    }

    @Test
    void aStatusWaitsWhileThereIsNoRoomForWhatTheKernelHolds() throws Exception {
        try (var client = clientWithLargeBuffer()) {
            var status = new FutureTask<>(() -> client.head().status());
            Thread.startVirtualThread(status);
            Thread sender = Thread.startVirtualThread(() -> upload(client, 128, 0));
            try (var app = chain.accept()) {
                app.head();
                try (var _ = new FullUploadRoom()) {
                    sender.join(5000); // The buffers fill.
                    app.send("HTTP/1.1 200 OK\nContent-Length: 2\n\n");
                    assertThatThrownBy(() -> status.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
                }
                assertThat(status.get()).isEqualTo(200);
            }
        }
    }

    @Test
    void butNotForASenderThatWaitsForIt() throws Exception {
        try (var _ = new FullUploadRoom();
                var client =
                        clientWithLargeBuffer().send("PUT / HTTP/1.1\nHost: a\nTransfer-Encoding: chunked\n\n1\na\n");
                var app = chain.accept()) {
            app.head();
            app.send("HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n1\n" + app.chunk() + "\n");

            assertThat(client.head().status()).isEqualTo(200);
            assertThat(client.chunk()).isEqualTo("a");
        }
    }

    /** As earlier uploads would have left its connection at the edge. */
    private RawClient clientWithLargeBuffer() throws IOException {
        return new RawClient(chain.edgeRelay.listen(Chain.ANY_PORT, channel -> {
            channel.config().setOption(ChannelOption.SO_RCVBUF, 1 << 20);
            chain.edgeRelay.serve(channel);
        }));
    }

    @Test
    void aSilentAppKeepsItsConnectionForAsLongAsItIsAwaited() throws Exception {
        var closed = awaitDeliveriesForEver();
        var client = chain.client().send("PUT / HTTP/1.1\nHost: a\nContent-Length: 40000\n\n" + "x".repeat(40_000));
        try (var app = chain.accept()) {
            app.read();
            app.send("HTTP/1.1 200 OK\nContent-Length: 2\n\n");
            client.head();
            client.close();

            assertThatThrownBy(() -> closed.get(12, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        }
        assertThat(closed).succeedsWithin(Duration.ofMinutes(1));
    }

    /** Returns the close of the app's connection. */
    private CompletableFuture<Void> awaitDeliveriesForEver() {
        var closed = new CompletableFuture<Void>();
        chain.onBox = exchange -> {
            exchange.observe(new Observer() {
                @Override
                public Duration grace() {
                    return Duration.ofHours(1);
                }

                @Override
                public void deliveryEnded() {
                    closed.complete(null);
                }
            });
            exchange.forward(chain.app);
        };
        return closed;
    }

    @Test
    void anAppThatStreamsMuchInReplyToASmallUploadLearnsThatTheVisitorHasLeft() throws Exception {
        var _ = awaitDeliveriesForEver();
        var client = chain.client().send("POST / HTTP/1.1\nHost: a\nContent-Length: 2\n\nhi");
        try (var app = chain.accept()) {
            app.head();
            app.send("HTTP/1.1 200 OK\nContent-Type: text/event-stream\nTransfer-Encoding: chunked\n\n");
            client.head();
            client.close();

            assertThat(app.bytes(2)).isEqualTo("hi");
            assertThatThrownBy(() -> {
                        for (int i = 0; i < 300; i++) {
                            app.send("10000\n" + "a".repeat(0x10000) + "\n");
                            Thread.sleep(100);
                        }
                    })
                    .isInstanceOf(SocketException.class);
        }
    }

    /** Returns the app's connection, with 32 MiB unread. */
    private RawClient acknowledgeSpooledBodyWhoseSenderLeaves(Path folder, Runnable beforeItLeaves) throws Exception {
        var left = new CountDownLatch(1);
        chain.onBox = exchange -> {
            exchange.observe(new Observer() {
                @Override
                public void ended() {
                    left.countDown();
                }
            });
            exchange.gatherBody(folder, () -> exchange.forward(chain.app));
        };
        var client = chain.client()
                .send("PUT / HTTP/1.1\nHost: a\nTransfer-Encoding: chunked\n\n"
                        + ("100000\n" + MEBIBYTE + "\n").repeat(32) + "0\n\n");
        RawClient app = chain.accept();
        app.head();
        app.send("HTTP/1.1 200 OK\nContent-Length: 2\n\n");
        try (client) {
            assertThat(client.head().status()).isEqualTo(200);
            beforeItLeaves.run();
        }
        assertThat(left.await(1, TimeUnit.MINUTES)).isTrue();
        return app;
    }

    @Test
    void soItDoesIfItIsFrozenMeanwhile() throws Exception {
        var thaw = new CompletableFuture<Void>();
        chain.onBox = exchange -> {
            var _ = thaw.thenRunAsync(exchange::resumeReply, exchange.eventLoop());
            exchange.observe(new Observer() {
                @Override
                public boolean replyMayLeave() {
                    return thaw.isDone();
                }
            });
            exchange.forward(chain.app);
        };
        try (var client = chain.client()) {
            Thread.startVirtualThread(() -> upload(client, 32, 0));
            try (var app = chain.accept()) {
                app.head();
                app.send(OK);
                Thread.sleep(LONG_STALL);
                thaw.complete(null);
                assertThat(app.rest().length()).isEqualTo(32 << 20);
                assertThat(client.read().status()).isEqualTo(200);
            }
        }
    }

    @Test
    void soItDoesIfTheSenderPauses() throws Exception {
        try (var client = chain.client().send("PUT / HTTP/1.1\nHost: a\nContent-Length: 2\n\nh");
                var app = chain.accept()) {
            app.head();
            app.send("HTTP/1.1 204 No Content\n\n");
            Thread.sleep(LONG_STALL);
            client.send("i");
            assertThat(app.rest()).isEqualTo("hi");
            assertThat(client.head().status()).isEqualTo(204);
        }
    }

    @Test
    void aShortChunkedBodyArrivesWithItsLength() throws IOException {
        try (var client = chain.client()
                        .send("PUT / HTTP/1.1\nHost: a\nTransfer-Encoding: chunked\n\n1\na\n2\nbc\n0\n\n");
                var app = chain.accept()) {
            var seen = app.read();
            assertThat(seen.headers()).containsOnlyKeys("Host", "Via", "Content-Length");
            assertThat(seen.body()).isEqualTo("abc");
            app.send(OK);
            assertThat(client.read().status()).isEqualTo(200);
        }
    }

    @Test
    void anExpectationOfTheEdgesOwnStaysHiddenFromAppAndClient() throws IOException {
        try (var client = chain.client().send("PUT / HTTP/1.1\nHost: a\nTransfer-Encoding: chunked\n\n1\na\n");
                var app = chain.accept()) {
            var seen = app.head();
            assertThat(seen.headers()).containsOnlyKeys("Host", "Via", "Transfer-Encoding");
            client.send("0\n\n");
            assertThat(app.body(seen)).isEqualTo("a");
            app.send(OK);
            assertThat(client.read().status()).isEqualTo(200);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"HTTP/1.1 401 No\nContent-Length: 2\n\nno", "HTTP/1.0 401 No\n\nno"})
    void anEarlyReplyArrivesThoughTheAppResetsTheConnection(String reply) throws Exception {
        for (int round = 0; round < 20; round++) {
            try (var client = chain.client()) {
                Thread sender = Thread.startVirtualThread(() -> upload(client, 8, 0));
                try (var app = chain.accept()) {
                    app.head();
                    app.send(reply);
                }
                sender.join();
                var answer = client.read();
                String body = reply.contains("Length") ? answer.body() : client.rest();
                assertThat(answer.status() + body).isEqualTo("401no");
            }
        }
    }

    @Test
    void soDoesASuccessWithNoLengthThatTheAppEndedBeforeTheReset() throws Exception {
        for (int round = 0; round < 100; round++) {
            try (var client = chain.client()) {
                Thread sender = Thread.startVirtualThread(() -> upload(client, 8, 0));
                try (var app = chain.accept()) {
                    app.head();
                    app.send("HTTP/1.0 200 OK\n\nthanks").shutOutput();
                }
                sender.join();
                client.head();
                assertThat(client.rest()).isEqualTo("thanks");
            }
        }
    }

    @Test
    void andOneThatItEndsWhileMoreOfTheUploadWaitsToBeSent() throws Exception {
        try (var client = chain.client()) {
            var sent = new FutureTask<>(() -> upload(client, 32, 0));
            Thread sender = Thread.startVirtualThread(sent);
            try (var app = chain.accept()) {
                app.head();
                sender.join(1000); // The buffers fill.
                app.send("HTTP/1.0 200 OK\n\nthanks").shutOutput();

                assertThat(sent.get()).isTrue();
                client.head();
                assertThat(client.rest()).isEqualTo("thanks");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"8,500", "3,4000"})
    void aClientThatReadsOnlyAfterASlowUploadGetsTheEarlyReply(int mebibytes, int pauseMillis) throws Exception {
        try (var client = chain.client()) {
            var sent = new FutureTask<>(() -> upload(client, mebibytes, pauseMillis));
            Thread.startVirtualThread(sent);
            try (var app = chain.accept()) {
                app.head();
                app.send("HTTP/1.1 401 No\nContent-Length: 0\n\n");
            }
            assertThat(sent.get()).isTrue();
            assertThat(client.read().status()).isEqualTo(401);
        }
    }

    @Test
    void aResetIsOtherwiseNotTheEndOfAReply() throws IOException {
        try (var client = chain.client().send(GET);
                var app = chain.accept()) {
            app.read();
            app.send("HTTP/1.0 200 OK\n\npart");
            client.head();
            assertThat(client.bytes(4)).isEqualTo("part");
            app.reset();
            assertThatThrownBy(client::rest).isInstanceOf(SocketException.class);
        }
    }

    private static boolean upload(RawClient client, int mebibytes, int pauseMillis) {
        try {
            client.send("PUT / HTTP/1.1\nHost: a\nContent-Length: " + (mebibytes << 20) + "\n\n");
            for (int i = 0; i < mebibytes; i++) {
                client.sendExactly(MEBIBYTE);
                Thread.sleep(pauseMillis);
            }
            return true;
        } catch (IOException | InterruptedException _) {
            return false;
        }
    }
}
