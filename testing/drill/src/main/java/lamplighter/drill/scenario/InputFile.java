package lamplighter.drill.scenario;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads a JSON file into records, strictly. Each field is required unless it is marked otherwise, and each record's
 * constructor checks its own values. Every complaint names the file and the field.
 */
final class InputFile {
    private static final JsonMapper STRICT = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .build();

    /** An optional field, which is 0 or empty when left out. */
    @Retention(RetentionPolicy.RUNTIME)
    @JacksonAnnotationsInside
    @JsonSetter(nulls = Nulls.AS_EMPTY)
    @interface OrEmpty {}

    /** An optional field, which is null when left out. */
    @Retention(RetentionPolicy.RUNTIME)
    @JacksonAnnotationsInside
    @JsonSetter(nulls = Nulls.SET)
    @interface OrNull {}

    private InputFile() {}

    static <T> T read(Path file, Class<T> type) {
        try {
            JsonNode root = STRICT.readTree(Files.readAllBytes(file));
            require(root.isObject(), file + ": must hold one JSON object");
            return STRICT.treeToValue(root, type);
        } catch (NoSuchFileException _) {
            throw new BadInput(file + ": no such file");
        } catch (JsonParseException e) {
            throw new BadInput(
                    file + ": not valid JSON at line " + e.getLocation().getLineNr() + ": " + e.getOriginalMessage());
        } catch (JsonMappingException e) {
            throw new BadInput(file + ": " + complaint(e));
        } catch (IOException e) {
            throw new BadInput(file + ": cannot be read: " + e.getMessage());
        }
    }

    private static String complaint(JsonMappingException e) {
        String place = e.getPath().stream()
                .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                .collect(Collectors.joining());
        String text = switch (e) {
            case ValueInstantiationException _ when e.getCause() instanceof BadInput bad -> "." + bad.getMessage();
            case UnrecognizedPropertyException unknown ->
                " is not allowed here; the fields are " + unknown.getKnownPropertyIds();
            case InvalidNullException _ -> " is missing";
            case InvalidFormatException wrong ->
                " must be " + describe(wrong.getTargetType()) + ", not " + wrong.getValue();
            case MismatchedInputException wrong
            when !place.isEmpty() && wrong.getTargetType() != null -> " must be " + describe(wrong.getTargetType());
            default -> " is not valid: " + e.getOriginalMessage();
        };
        return (place + text).substring(1);
    }

    private static String describe(Class<?> type) {
        return switch (type.getSimpleName()) {
            case "boolean" -> "true or false";
            case "int", "Integer", "long", "Long" -> "a whole number";
            case "double", "Double" -> "a number";
            case "String", "Path" -> "a string";
            case "InetSocketAddress" -> "HOST:PORT";
            case "ArrayList" -> "a list";
            default -> type.isEnum() ? "one of " + Arrays.toString(type.getEnumConstants()) : "an object";
        };
    }

    /** @param complaint begins with the field's name */
    static void require(boolean holds, String complaint) {
        if (!holds) {
            throw new BadInput(complaint);
        }
    }

    /** A field that was left out passes. */
    static void inRange(String name, @Nullable Number value, double least, double most) {
        if (value != null && (value.doubleValue() < least || value.doubleValue() > most)) {
            throw new BadInput("%s must be from %s to %s, not %s"
                    .formatted(name, plain(least), plain(most), plain(value.doubleValue())));
        }
    }

    private static String plain(double number) {
        return Double.isInfinite(number)
                ? "infinity"
                : BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
