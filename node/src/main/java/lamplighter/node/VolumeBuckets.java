package lamplighter.node;

import java.util.function.Consumer;
import java.util.function.Supplier;
import lamplighter.protocol.kernel.bucket.Bucket;
import lamplighter.protocol.kernel.bucket.DeleteResult;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Failure;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.move.Buckets;
import org.jspecify.annotations.Nullable;

/**
 * A node's bucket, in which a volume's key that begins with another bucket's URL names an object there. So whatever paces, watches or ends
 * a command's calls does the same for its calls to a {@code volume-bucket}.
 *
 * @param cluster where the cluster is now. Its store serves every such bucket.
 */
record VolumeBuckets(Bucket own, Buckets others, Supplier<BucketAddress> cluster) implements Bucket {
    @Override
    public void get(String key, @Nullable ETag known, Consumer<GetResult> reply) {
        String url = urlIn(key);
        bucketAt(url)
                .get(
                        key.substring(url.length()),
                        known,
                        result -> reply.accept(result instanceof Failure failure ? naming(url, failure) : result));
    }

    @Override
    public void put(Write write, Consumer<PutResult> reply) {
        String url = urlIn(write.key());
        bucketAt(url)
                .put(
                        url.isEmpty()
                                ? write
                                : new Write(write.key().substring(url.length()), write.replaces(), write.body()),
                        result -> reply.accept(result instanceof Failure failure ? naming(url, failure) : result));
    }

    @Override
    public void list(String prefix, @Nullable String continuation, Consumer<ListResult> reply) {
        String url = urlIn(prefix);
        bucketAt(url)
                .list(
                        prefix.substring(url.length()),
                        continuation,
                        result -> reply.accept(
                                switch (result) {
                                    case Failure failure -> naming(url, failure);
                                    case ListResult.Page page -> url.isEmpty() ? page : under(url, page);
                                }));
    }

    @Override
    public void delete(String key, @Nullable ETag version, Consumer<DeleteResult> reply) {
        String url = urlIn(key);
        bucketAt(url)
                .delete(
                        key.substring(url.length()),
                        version,
                        result -> reply.accept(result instanceof Failure failure ? naming(url, failure) : result));
    }

    /** With its last slash, or empty. */
    private static String urlIn(String key) {
        return key.contains("://") ? key.substring(0, key.lastIndexOf("/" + AppVolume.KEYS) + 1) : "";
    }

    private static Failure naming(String url, Failure failure) {
        return url.isEmpty() ? failure : failure.atVolumeBucket(url.substring(0, url.length() - 1));
    }

    private Bucket bucketAt(String url) {
        return url.isEmpty()
                ? own
                : others.open(new BucketAddress(
                        url.substring(0, url.length() - 1), cluster.get().endpoint()));
    }

    private static ListResult.Page under(String url, ListResult.Page page) {
        return new ListResult.Page(
                page.entries().stream()
                        .map(entry ->
                                new ListResult.Entry(url + entry.key(), entry.tag(), entry.modified(), entry.size()))
                        .toList(),
                page.continuation(),
                page.now());
    }
}
