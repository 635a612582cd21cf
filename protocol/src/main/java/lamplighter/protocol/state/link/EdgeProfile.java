package lamplighter.protocol.state.link;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.state.cluster.Profile;

/**
 * What an edge says of itself.
 *
 * @param key the fingerprint of its TLS key
 * @param format the newest bucket format that it reads
 * @param keepsData whether it has a {@code --data}
 */
public record EdgeProfile(
        String name,
        String pool,
        String key,
        int format,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean keepsData) {
    public EdgeProfile(String name, String pool, String key) {
        this(name, pool, key, Format.NEWEST, false);
    }

    public EdgeProfile {
        Profile.checkName("edge", name);
        Profile.checkName("pool", pool);
    }
}
