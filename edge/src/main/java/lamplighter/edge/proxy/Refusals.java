package lamplighter.edge.proxy;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import lamplighter.protocol.state.link.Refusal;
import org.jspecify.annotations.Nullable;

/** The router's refusals as text, for headers and for people. */
public final class Refusals {
    private static final Map<String, Refusal> BY_TEXT =
            Arrays.stream(Refusal.values()).collect(Collectors.toMap(Refusal::text, Function.identity()));

    private Refusals() {}

    static @Nullable Refusal named(String text) {
        return BY_TEXT.get(text);
    }

    public static String explain(Refusal refusal) {
        return switch (refusal) {
            case UNKNOWN_HOSTNAME -> "No app has this hostname.";
            case NO_OWNER -> "The app has no live box yet.";
            case BOX_SILENT -> "The app's box is not answering.";
            case NOT_OWNER, MOVING -> "The app is moving between boxes.";
            case STALE_CATALOG -> "This edge's list of hostnames is out of date.";
            case LEASE_LAPSED -> "The app's box has lost its lease.";
            case STARTING -> "This edge is starting.";
            case BUCKET_AWAY -> "The bucket cannot be reached.";
            case UNREACHABLE -> "The app's box takes no connection.";
            case OVERLOADED, WAKING, NO_ROOM -> "Too many requests are waiting.";
            case DAMAGED -> "The bucket is damaged, and awaits recovery.";
        };
    }
}
