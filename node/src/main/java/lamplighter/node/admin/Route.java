package lamplighter.node.admin;

import java.util.function.Consumer;

/** A method and a path, which may end in {@code *} to match one or more further characters. */
record Route(String method, String pattern, Consumer<Exchange> handler) {
    boolean matches(String path) {
        return pattern.endsWith("*")
                ? path.length() >= pattern.length() && path.regionMatches(0, pattern, 0, pattern.length() - 1)
                : path.equals(pattern);
    }

    String rest(String path) {
        return pattern.endsWith("*") ? path.substring(pattern.length() - 1) : "";
    }
}
