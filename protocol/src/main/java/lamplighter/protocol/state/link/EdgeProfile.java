package lamplighter.protocol.state.link;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.Format4;
import lamplighter.protocol.state.cluster.Profile;
import org.jspecify.annotations.Nullable;

/**
 * What an edge says of itself.
 *
 * @param key the fingerprint of its TLS key
 * @param format the newest bucket format that it reads
 * @param keepsData whether it has a {@code --data}
 * @param boxAddress where boxes that dial out reach it
 * @param admin where commands find its API, as {@code HOST:PORT}
 */
public record EdgeProfile(
        String name,
        String pool,
        String key,
        int format,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean keepsData,

        @Format4 @Nullable String boxAddress,
        @Format4 @Nullable String admin) {
    public EdgeProfile(String name, String pool, String key) {
        this(name, pool, key, Format.NEWEST, false, null, null);
    }

    /** As a bucket of that format may list it. */
    public EdgeProfile inFormat(int ofBucket) {
        return ofBucket >= Format.V4 ? this : new EdgeProfile(name, pool, key, format, keepsData, boxAddress, null);
    }

    public EdgeProfile {
        Profile.checkName("edge", name);
        Profile.checkName("pool", pool);
    }
}
