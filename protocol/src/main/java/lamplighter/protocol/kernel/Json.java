package lamplighter.protocol.kernel;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import lamplighter.protocol.kernel.bucket.GetResult;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of stored objects and link messages. Unknown fields are skipped, so releases can run side by side.
 *
 * <p>An object whose new fields must not be skipped has the field {@code format}. If that is later than this release's, the object
 * is not decoded, and so is never written back without them.
 */
public final class Json {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
            .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
            .addModule(RequiredFields.module())
            .addModule(FormatStamp.module())
            .addHandler(new DeserializationProblemHandler() {
                @Override
                public boolean handleUnknownProperty(
                        DeserializationContext context,
                        JsonParser parser,
                        JsonDeserializer<?> reader,
                        Object target,
                        String field)
                        throws IOException {
                    if (field.equals(FormatStamp.FIELD) && parser.getValueAsInt(Integer.MAX_VALUE) > Format.NEWEST) {
                        throw new IOException("the object has a later format");
                    }
                    return false;
                }
            })
            .build();

    private record Versioned(int format) {}

    private Json() {}

    /** The format that the object states, if it states one. */
    public static Optional<Integer> formatOf(byte[] body) {
        return decode(body, Versioned.class).map(Versioned::format);
    }

    public static byte[] encode(Object value) {
        return encode(MAPPER, value);
    }

    /** Gives the same bytes as {@link #encode}, but does the work for each part of these immutable types only once. */
    public static Function<Object, byte[]> encoderSharing(Class<?>... parts) {
        var module = new SimpleModule();
        var once = new EncodedOnce();
        Stream.of(parts).forEach(part -> module.addSerializer(part, once));
        ObjectMapper sharing = MAPPER.copy().registerModule(module);
        return value -> encode(sharing, value);
    }

    private static byte[] encode(ObjectMapper mapper, Object value) {
        try {
            byte[] body = mapper.writeValueAsBytes(value);
            return value instanceof Checksum.Carried ? Checksum.addTo(body) : body;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Does the slow work of a first use now. */
    public static void prepare(Class<?> type) {
        var _ = MAPPER.readerFor(type);
        prepareToWrite(MAPPER.constructType(type), new HashSet<>());
    }

    /** Jackson finds the writer of a field only once it meets a value. */
    private static void prepareToWrite(JavaType type, Set<JavaType> seen) {
        if (seen.add(type)) {
            var _ = MAPPER.writerFor(type);
            type.getBindings().getTypeParameters().forEach(part -> prepareToWrite(part, seen));
            Stream.ofNullable(type.getRawClass().getRecordComponents())
                    .flatMap(Stream::of)
                    .forEach(field -> prepareToWrite(MAPPER.constructType(field.getGenericType()), seen));
        }
    }

    /** Empty if the bytes are not a valid object of that type. */
    public static <T> Optional<T> decode(byte[] body, Class<T> type) {
        if (Checksum.refutes(body, type)) {
            return Optional.empty();
        }
        try {
            return Optional.ofNullable(MAPPER.readValue(body, type));
        } catch (IOException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** Empty if there is no object, or it is not a valid one of that type. */
    public static <T> Optional<T> decode(GetResult.@Nullable Found found, Class<T> type) {
        return found == null ? Optional.empty() : decode(found.body(), type);
    }
}
