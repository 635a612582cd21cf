package lamplighter.protocol.link;

import static java.util.Objects.requireNonNull;

import lamplighter.protocol.cluster.Profile;

/** What an edge says of itself. {@code key} is the fingerprint of its TLS key. */
public record EdgeProfile(String name, String pool, String key) {
    public EdgeProfile {
        Profile.checkName("edge", name);
        Profile.checkName("pool", pool);
        requireNonNull(key);
    }
}
