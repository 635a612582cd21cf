package lamplighter.node.doctor;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.Futures;
import org.jspecify.annotations.Nullable;

/**
 * Calls that wait for a verdict. A sound store also throttles and loses replies, so those are tried again; what is
 * rejected, or keeps failing, throws {@link Unfit}.
 */
final class Probe {
    private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
    private static final int ATTEMPTS = 6;
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    private final Context context;

    Probe(Context context) {
        this.context = context;
    }

    /** A write whose body no other write has. */
    Write write(String key, @Nullable ETag replaces) {
        return new Write(key, replaces, ("doctor " + context.uniqueId()).getBytes(UTF_8));
    }

    /** The new tag if the write was applied, and empty if it was refused. */
    Optional<ETag> put(Write write) {
        PutResult result =
                await("write " + write.key(), reply -> context.bucket().put(write, reply));
        if (result instanceof PutResult.Applied applied) {
            return Optional.of(applied.tag());
        }
        // The refusal may be of a second copy, after the reply to the first was lost.
        return read(write.key())
                .filter(found -> Arrays.equals(found.body(), write.body()))
                .map(GetResult.Found::tag);
    }

    /** Creates a key that nobody has used. */
    ETag create(String key) {
        return put(write(key, null)).orElseThrow(() -> new Unfit("a new key cannot be created"));
    }

    CompletableFuture<PutResult> putOnce(Write write) {
        var result = new CompletableFuture<PutResult>();
        context.scheduler().execute(() -> context.bucket().put(write, result::complete));
        return result;
    }

    Optional<GetResult.Found> read(String key) {
        return get(key, null) instanceof GetResult.Found found ? Optional.of(found) : Optional.empty();
    }

    GetResult.Found readBack(String key) {
        return read(key).orElseThrow(() -> new Unfit("a read does not find an object that was just written"));
    }

    GetResult get(String key, @Nullable ETag known) {
        return await("read " + key, reply -> context.bucket().get(key, known, reply));
    }

    /** Leaves that many connections open, so that as many calls can then leave at the same instant. */
    void openConnections(String key, int count) {
        List<CompletableFuture<GetResult>> reads = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            reads.add(persist(reply -> context.bucket().get(key, null, reply)));
        }
        reads.forEach(CompletableFuture::join);
    }

    /** The first call gives up on a silent bucket as soon as any command's does. */
    void reach(String prefix) {
        try {
            CompletableFuture.completedFuture(context)
                    .thenComposeAsync(
                            outer -> Session.once(outer, session -> Futures.list(session.context(), prefix)),
                            context.scheduler())
                    .join();
        } catch (CompletionException e) {
            throw new Unfit("cannot list " + prefix + ": " + Futures.cause(e).getMessage());
        }
    }

    List<ListResult.Entry> list(String prefix) {
        List<ListResult.Entry> entries = new ArrayList<>();
        String continuation = null;
        do {
            String from = continuation;
            ListResult result =
                    await("list " + prefix, reply -> context.bucket().list(prefix, from, reply));
            var page = (ListResult.Page) result;
            entries.addAll(page.entries());
            continuation = page.continuation();
        } while (continuation != null);
        return entries;
    }

    CompletableFuture<DeleteResult> startDelete(String key) {
        return persist(reply -> context.bucket().delete(key, reply));
    }

    void delete(String key) {
        var _ = verdict("delete " + key, startDelete(key).join());
    }

    private <R> R await(String what, Consumer<Consumer<R>> call) {
        return verdict(what, persist(call).join());
    }

    private static <R> R verdict(String what, R result) {
        if (result instanceof Failure failure) {
            throw new Unfit("cannot " + what + ": " + failure.reason());
        }
        return result;
    }

    private <R> CompletableFuture<R> persist(Consumer<Consumer<R>> call) {
        var result = new CompletableFuture<R>();
        var began = context.now();
        context.scheduler().execute(new Runnable() {
            private int attempt;

            @Override
            public void run() {
                call.accept(reply -> {
                    if (reply instanceof Failure failure
                            && failure.kind() != Failure.Kind.REJECTED
                            && ++attempt < ATTEMPTS
                            && !context.elapsed(began, TIMEOUT)) {
                        context.after(context.jitter(FIRST_PAUSE.multipliedBy(1L << (attempt - 1))), this);
                    } else {
                        result.complete(reply);
                    }
                });
            }
        });
        return result;
    }
}
