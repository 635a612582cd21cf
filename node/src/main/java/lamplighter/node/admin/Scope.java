package lamplighter.node.admin;

import java.util.Locale;

/** What a token may do. Each of the first three includes those before it. */
public enum Scope {
    READ,
    /** Changes apps and hostnames. */
    APPS,
    /** Changes boxes and the cluster's settings. */
    FLEET,
    /** Runs commands in containers, which shows their secrets. It includes reads, and no other includes it. */
    EXEC;

    boolean includes(Scope other) {
        return this == EXEC ? other == EXEC || other == READ : compareTo(other) >= 0;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
