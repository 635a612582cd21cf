package lamplighter.edge.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import lamplighter.node.admin.Exchange;
import lamplighter.protocol.kernel.Conditions;
import org.jspecify.annotations.Nullable;

/** A call's {@link Conditions}, from its {@code If-Match} and {@code Idempotency-Key}. Their quotes may be left out. */
public final class ConditionHeaders {
    private static final String IF_MATCH = "If-Match";
    private static final String IDEMPOTENCY_KEY = "Idempotency-Key";

    private ConditionHeaders() {}

    /** @throws IllegalArgumentException for a malformed header, such as an empty one from a variable that was not set */
    public static Conditions of(Exchange call) {
        List<String> ids = call.requestHeader(IDEMPOTENCY_KEY);
        if (ids.size() > 1) {
            throw new IllegalArgumentException("give one " + IDEMPOTENCY_KEY);
        }
        return new Conditions(
                call.requestHeader(IF_MATCH).stream()
                        .flatMap(Splitter.on(',').trimResults()::splitToStream)
                        .map(Conditions::unquoted)
                        .toList(),
                ids.isEmpty() ? null : Conditions.unquoted(ids.getFirst()));
    }

    /**
     * A change must not go ahead as if a condition held which nothing has checked.
     *
     * @param areChecked whether the change checks its {@link Conditions}
     */
    static void validate(Exchange change, boolean areChecked) {
        if (!change.requestHeader("If-None-Match").isEmpty()) {
            throw new IllegalArgumentException("no change takes If-None-Match");
        } else if (!of(change).equals(Conditions.NONE) && !areChecked) {
            throw new IllegalArgumentException(
                    "this call takes neither %s nor %s".formatted(IF_MATCH, IDEMPOTENCY_KEY));
        }
    }

    /** Repeats the field {@code etag} of an answer's body, if it has one. */
    static Exchange withTag(Exchange exchange, @Nullable Object body) {
        Object tag = body instanceof JsonNode json
                ? json.path("etag").textValue()
                : body instanceof Map<?, ?> fields ? fields.get("etag") : null;
        return tag == null ? exchange : exchange.header("etag", "\"" + tag + "\"");
    }
}
