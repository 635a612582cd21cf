package lamplighter.node;

import java.util.Locale;

/** What a process is to the bucket. */
public enum Role {
    BOX,
    EDGE,
    GUARD,
    CLI;

    /** Only the roles with an admin port pay for metrics. */
    boolean hasMetrics() {
        return this == BOX || this == EDGE;
    }

    String userAgent(String name) {
        return "lamplighter/" + name().toLowerCase(Locale.ROOT) + "/" + name;
    }
}
