package lamplighter.edge.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import lamplighter.node.Parsing;
import lamplighter.node.admin.Exchange;
import lamplighter.operator.BoxIncarnation;
import lamplighter.protocol.kernel.Names;
import lamplighter.protocol.kernel.Quantities;
import lamplighter.protocol.state.catalog.AppName;
import lamplighter.protocol.state.catalog.Hostname;
import lamplighter.protocol.state.cluster.Profile;
import org.jspecify.annotations.Nullable;

/** What a call was given. A bad argument is an {@link IllegalArgumentException}, and none quotes the body, which may hold secrets. */
final class Arguments {
    private static final Duration LONGEST_TIMEOUT = Duration.ofHours(1);

    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .withCoercionConfigDefaults(config -> Stream.of(CoercionInputShape.values())
                    .forEach(shape -> config.setCoercion(shape, CoercionAction.Fail)))
            .build();

    private final Exchange exchange;
    private final Set<String> unread;
    private boolean tookBody;

    private Arguments(Exchange exchange) {
        this.exchange = exchange;
        unread = new HashSet<>(exchange.queryNames());
    }

    /** Answers 400 unless the parser takes every argument. A misspelt {@code ?dry_run} must not be taken for none. */
    static <T> Optional<T> parse(Exchange exchange, Function<Arguments, T> parser) {
        try {
            var arguments = new Arguments(exchange);
            T parsed = parser.apply(arguments);
            for (String name : arguments.unread) {
                throw new IllegalArgumentException("this call has no parameter " + Names.quote(name));
            }
            if (!arguments.tookBody && !new String(exchange.body(), UTF_8).matches("\\s*+(\\{\\s*+})?\\s*+")) {
                throw new IllegalArgumentException("this call takes no body");
            }
            return Optional.of(parsed);
        } catch (IllegalArgumentException e) {
            exchange.error(400, String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    /** @param areChecked see {@link ConditionHeaders#validate} */
    Arguments forChange(boolean areChecked) {
        ConditionHeaders.validate(exchange, areChecked);
        return this;
    }

    String app() {
        return AppName.check(exchange.rest());
    }

    /** Unchecked, since one that is malformed is not found. */
    String volume() {
        return exchange.rest();
    }

    String hostname() {
        return Hostname.normalise(exchange.rest());
    }

    String box() {
        return Profile.checkName("box", exchange.rest());
    }

    BoxIncarnation incarnation() {
        return BoxIncarnation.parse(exchange.rest());
    }

    @Nullable
    String query(String name) {
        unread.remove(name);
        return exchange.query(name);
    }

    /** A parameter that names a box. */
    @Nullable
    String box(String name) {
        String text = query(name);
        return text == null ? null : Profile.checkName("box", text);
    }

    /** A parameter that names a version of an app. */
    @Nullable
    Long version(String name) {
        String text = query(name);
        return text == null ? null : Long.valueOf(Parsing.wholeNumber(name, text, 0, Integer.MAX_VALUE));
    }

    boolean isOn(String name) {
        String text = requireNonNullElse(query(name), "false");
        if (!text.matches("true|false")) {
            throw new IllegalArgumentException(name + " must be true or false");
        }
        return text.equals("true");
    }

    int limit(int usual, int most) {
        return Parsing.wholeNumber("limit", requireNonNullElse(query("limit"), Integer.toString(usual)), 1, most);
    }

    Duration timeout(Duration usual) {
        return requireNonNullElse(duration("timeout", LONGEST_TIMEOUT), usual);
    }

    @Nullable
    Duration duration(String name, Duration longest) {
        String text = query(name);
        Duration span = text == null ? null : Quantities.duration(text);
        if (span != null && (span.isNegative() || span.compareTo(longest) > 0)) {
            throw new IllegalArgumentException(name + " must be from 0 to " + Quantities.format(longest));
        }
        return span;
    }

    /** An empty body reads as {@code {}}. */
    <T> T body(Class<T> type, String shape) {
        tookBody = true;
        try {
            T body = exchange.body().length == 0 ? JSON.readValue("{}", type) : JSON.readValue(exchange.body(), type);
            if (body != null) {
                return body;
            }
        } catch (IOException _) {
            // Its message would quote the body.
        }
        throw new IllegalArgumentException("the body must be JSON with no fields but " + shape);
    }

    /** The body as {@code KEY=VALUE} pairs. */
    Map<String, String> pairs() {
        return pairs(body(JsonNode.class, "{KEY: VALUE}"));
    }

    Map<String, String> somePairs() {
        Map<String, String> pairs = pairs();
        if (pairs.isEmpty()) {
            throw new IllegalArgumentException("the body needs at least one key, as {KEY: VALUE}");
        }
        return pairs;
    }

    /** Null stands for the empty value, which unsets. */
    static Map<String, String> pairs(@Nullable JsonNode object) {
        var pairs = new LinkedHashMap<String, String>();
        if (object == null) {
            return pairs;
        } else if (!object.isObject()) {
            throw new IllegalArgumentException("give the keys as a JSON object, {KEY: VALUE}");
        }
        object.forEachEntry((key, value) -> {
            if (!value.isValueNode()) {
                throw new IllegalArgumentException(
                        Names.quote(key) + ": its value must be a string, or null to unset it");
            }
            pairs.put(key, value.asText(""));
        });
        return pairs;
    }
}
