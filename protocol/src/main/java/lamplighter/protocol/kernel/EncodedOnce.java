package lamplighter.protocol.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.io.IOException;

/** Writes an immutable object from the bytes that it had the first time. They are kept for as long as that very object lives. */
final class EncodedOnce extends JsonSerializer<Object> {
    private final LoadingCache<Object, SerializedString> encoded = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .weakKeys()
            .build(CacheLoader.from(value -> new SerializedString(new String(Json.encode(value), UTF_8))));

    @Override
    public void serialize(Object value, JsonGenerator out, SerializerProvider provider) throws IOException {
        out.writeRawValue(encoded.getUnchecked(value));
    }
}
