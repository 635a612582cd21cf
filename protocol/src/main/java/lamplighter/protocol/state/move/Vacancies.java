package lamplighter.protocol.state.move;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.OptionalLong;
import java.util.function.Consumer;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.state.binding.Binding;
import org.jspecify.annotations.Nullable;

/**
 * The target of a move, in which a binding is created in two steps, for the reason that {@link lamplighter.protocol.state.binding.Placeholder} gives.
 * What the first step leaves reads as a missing key.
 */
public record Vacancies(Context target) implements Bucket {
    /** That of a unique id. No binding is so short, and a listing shows nothing else. */
    private static final int SIZE = 16;

    public static boolean isOne(String key, long size) {
        return key.startsWith(Binding.PREFIX) && size == SIZE;
    }

    @Override
    public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
        target.bucket()
                .get(
                        key,
                        known,
                        result -> reply.accept(
                                result instanceof GetResult.Found found && isOne(key, found.body().length)
                                        ? new GetResult.Missing(found.now())
                                        : result));
    }

    @Override
    public void put(Write write, Consumer<PutResult> reply) {
        String key = write.key();
        if (write.replaces() != null || !key.startsWith(Binding.PREFIX)) {
            target.bucket().put(write, reply);
            return;
        }
        target.bucket().put(new Write(key, null, target.uniqueId().getBytes(US_ASCII), OptionalLong.of(0)), result -> {
            switch (result) {
                case Failure failure -> reply.accept(failure);
                case PutResult.Applied applied -> fill(applied.tag(), write, reply);
                case PutResult.Refused _ -> ifVacant(key, reply, vacancy -> fill(vacancy, write, reply));
            }
        });
    }

    private void fill(ETag vacancy, Write write, Consumer<PutResult> reply) {
        target.bucket().put(new Write(write.key(), vacancy, write.body(), write.generation()), result -> {
            if (result instanceof PutResult.Refused) {
                ifVacant(write.key(), reply, _ -> reply.accept(Crossing.RACED));
            } else {
                reply.accept(result);
            }
        });
    }

    /** The refusal of a create says that the key is taken, so it must not rest on a false 404. */
    private void ifVacant(String key, Consumer<PutResult> reply, Consumer<ETag> vacant) {
        target.bucket().get(key, null, there -> {
            switch (there) {
                case Failure failure -> reply.accept(failure);
                case GetResult.Found found when isOne(key, found.body().length) -> vacant.accept(found.tag());
                case GetResult.Found _ -> reply.accept(new PutResult.Refused());
                case GetResult.Missing _, GetResult.Unchanged _ -> reply.accept(Crossing.RACED);
            }
        });
    }

    @Override
    public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
        target.bucket()
                .list(
                        prefix,
                        continuation,
                        result -> reply.accept(
                                result instanceof ListResult.Page page
                                        ? new ListResult.Page(
                                                page.entries().stream()
                                                        .filter(entry -> !isOne(entry.key(), entry.size()))
                                                        .toList(),
                                                page.continuation(),
                                                page.now())
                                        : result));
    }

    @Override
    public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
        target.bucket().delete(key, version, reply);
    }
}
