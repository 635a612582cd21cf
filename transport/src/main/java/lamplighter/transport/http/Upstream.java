package lamplighter.transport.http;

import org.jspecify.annotations.Nullable;

/**
 * Where a request goes. Equal upstreams share pooled connections, and are abandoned together.
 *
 * @param id tells apart two that follow each other at one address: incarnations of a box, or runs of an app
 * @param address {@code HOST:PORT}
 * @param key the fingerprint that a box must prove; null for an app, which speaks plain HTTP
 */
public record Upstream(String id, String address, @Nullable String key) {
    public static Upstream app(String id, String address) {
        return new Upstream(id, address, null);
    }

    boolean isBox() {
        return key != null;
    }
}
