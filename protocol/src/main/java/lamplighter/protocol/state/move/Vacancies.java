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
        Bucket bucket = target.bucket();
        if (write.replaces() != null || !key.startsWith(Binding.PREFIX)) {
            bucket.put(write, reply);
            return;
        }
        Consumer<ETag> fill = vacancy -> bucket.put(new Write(key, vacancy, write.body(), write.generation()), reply);
        bucket.put(new Write(key, null, target.uniqueId().getBytes(US_ASCII), OptionalLong.of(0)), result -> {
            switch (result) {
                case Failure failure -> reply.accept(failure);
                case PutResult.Applied applied -> fill.accept(applied.tag());
                case PutResult.Refused refused ->
                    bucket.get(key, null, there -> {
                        switch (there) {
                            case Failure failure -> reply.accept(failure);
                            case GetResult.Found found when isOne(key, found.body().length) -> fill.accept(found.tag());
                            case GetResult.Found _ -> reply.accept(refused);
                            case GetResult.Missing _, GetResult.Unchanged _ -> reply.accept(Crossing.RACED);
                        }
                    });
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
