package lamplighter.node.admin;

import java.util.List;
import java.util.function.Consumer;

/**
 * A method and a path, in which one {@code *} may match one or more characters.
 *
 * @param streams whether its handler takes the body {@linkplain Exchange#bodyAsItComes as it comes}
 */
public record Route(String method, String pattern, Scope scope, boolean streams, Consumer<Exchange> handler) {
    /** Those of the longest pattern that matches. */
    static List<Route> closest(List<Route> routes, String path) {
        List<Route> matching =
                routes.stream().filter(route -> route.matches(path)).toList();
        int longest = matching.stream()
                .mapToInt(route -> route.pattern.length())
                .max()
                .orElse(0);
        return matching.stream()
                .filter(route -> route.pattern.length() == longest)
                .toList();
    }

    private boolean matches(String path) {
        int star = pattern.indexOf('*');
        return star < 0
                ? path.equals(pattern)
                : path.length() >= pattern.length()
                        && path.startsWith(pattern.substring(0, star))
                        && path.endsWith(pattern.substring(star + 1));
    }

    String rest(String path) {
        int star = pattern.indexOf('*');
        return star < 0 ? "" : path.substring(star, path.length() - (pattern.length() - star - 1));
    }
}
