package lamplighter.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Shares an event loop's bandwidth by app, not by connection (rule 14). In each pass over its sockets an app may move one
 * quantum. Its transfers that go beyond that stop reading, and start again a few at a time. So a thousand downloads of
 * one app delay a neighbour no more than a few would, and an app that is alone still gets everything.
 */
final class BandwidthScheduler {
    static final int QUANTUM_BYTES = 512 * 1024;
    /** A transfer reports in steps of this size. Smaller ones never do: they are bounded by their number. */
    static final int STEP_BYTES = 64 * 1024;

    private static final int RESUMED_PER_PASS = 2;

    private static final int HEAD_COST = 2048;
    private static final int HEADER_COST = 256;

    private static final class Account {
        final ArrayDeque<Runnable> paused = new ArrayDeque<>();
        long movedBytes;
    }

    private final Consumer<Runnable> afterThisPass;
    private final Map<String, Account> byApp = new HashMap<>();

    BandwidthScheduler(Consumer<Runnable> afterThisPass) {
        this.afterThisPass = afterThisPass;
    }

    /** How many bytes of a plain body take as long to read and pass on as this piece. */
    static int costOf(Object piece) {
        return switch (piece) {
            case SmallChunks chunks -> chunks.cost();
            case HttpResponse head -> costOfHead(head);
            case HttpContent part -> part.content().readableBytes();
            case ByteBuf bytes -> bytes.readableBytes();
            default -> 0;
        };
    }

    private static int costOfHead(HttpResponse head) {
        int cost = HEAD_COST + head.status().reasonPhrase().length();
        for (var header : head.headers()) {
            cost += HEADER_COST + header.getKey().length() + header.getValue().length();
        }
        return cost;
    }

    /** Counts bytes that were read. If that makes the app's quantum, the transfer is to pause until it is resumed. */
    boolean mustPause(String app, int bytes, Runnable resume) {
        if (byApp.isEmpty()) {
            afterThisPass.accept(this::endPass);
        }
        Account account = byApp.computeIfAbsent(app, _ -> new Account());
        account.movedBytes += bytes;
        return account.movedBytes >= QUANTUM_BYTES && account.paused.add(resume);
    }

    private void endPass() {
        List<Runnable> due = new ArrayList<>();
        for (Account account : byApp.values()) {
            account.movedBytes = 0;
            for (int i = 0; i < RESUMED_PER_PASS && !account.paused.isEmpty(); i++) {
                due.add(account.paused.removeFirst());
            }
        }
        byApp.values().removeIf(account -> account.paused.isEmpty());
        if (!byApp.isEmpty()) {
            afterThisPass.accept(this::endPass);
        }
        due.forEach(Runnable::run);
    }
}
