package lamplighter.transport.http;

import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a request goes. Equal upstreams share pooled connections, and are abandoned together.
 *
 * @param id tells apart two that follow each other at one address: incarnations of a box, or runs of an app
 * @param address {@code HOST:PORT}
 * @param key the fingerprint that a box must prove; null for an app, which speaks plain HTTP
 * @param check stands in for a key, for an app whose address another may take
 */
public record Upstream(String id, String address, @Nullable String key, Check check, Reuse reuse) {
    private static final Reuse ALWAYS = () -> true;

    /** Whether a connection may carry more than one request. */
    @FunctionalInterface
    public interface Reuse {
        /** Just now. */
        boolean isAllowed();

        /** The upstream wrote past the end of a reply, on a connection that was to be kept. Later bytes could have passed for the next reply. */
        default void strayBytesCame() {}
    }

    /** Decides whether a connection that has just been made leads to the upstream. It is unused until then. */
    @FunctionalInterface
    public interface Check {
        Check NONE = (_, verdict) -> verdict.accept(true);

        void run(InetSocketAddress client, Consumer<Boolean> verdict);
    }

    /** A box. */
    public Upstream(String id, String address, String key) {
        this(id, address, key, Check.NONE, ALWAYS);
    }

    public static Upstream app(String id, String address) {
        return app(id, address, Check.NONE, () -> false);
    }

    public static Upstream app(String id, String address, Check check, Reuse reuse) {
        return new Upstream(id, address, null, check, reuse);
    }

    boolean mayReuse() {
        return reuse.isAllowed();
    }

    boolean isBox() {
        return key != null;
    }
}
