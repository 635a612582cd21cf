package lamplighter.volume.tree;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * A pattern for paths. {@code *} and {@code ?} match within a name, and {@code **} matches any number of names. A pattern that does
 * not begin with a slash matches at any depth.
 *
 * <p>A pattern matches a folder, and all beneath it, only if it ends in that folder's exact name, a slash or {@code **}. So {@code *log} does not
 * catch the files of {@code blog}.
 *
 * <p>The JDK's globs become regular expressions, on which a customer's pattern and name could take years.
 */
final class Glob {
    private static final String ANY_DEPTH = "**";

    private final List<String> parts;
    private final boolean isForFolders;

    Glob(String pattern) {
        String last = pattern.substring(pattern.lastIndexOf('/') + 1);
        isForFolders = last.equals(ANY_DEPTH) || !(last.contains("*") || last.contains("?"));
        String whole =
                (pattern.startsWith("/") ? "" : ANY_DEPTH + "/") + pattern + (isForFolders ? "/" + ANY_DEPTH : "");
        parts = pattern.isEmpty()
                ? List.of()
                : List.of(whole.split("/", -1)).stream()
                        .filter(part -> !part.isEmpty())
                        .toList();
    }

    boolean matches(List<String> path, boolean isFolder) {
        return (isForFolders || !isFolder)
                && matches(
                        parts.size(),
                        path.size(),
                        part -> parts.get(part).equals(ANY_DEPTH),
                        (part, name) -> nameMatches(parts.get(part), path.get(name)));
    }

    private static boolean nameMatches(String part, String name) {
        return matches(
                part.length(),
                name.length(),
                at -> part.charAt(at) == '*',
                (at, letter) -> part.charAt(at) == '?' || part.charAt(at) == name.charAt(letter));
    }

    private interface Pair {
        boolean matches(int inPattern, int inText);
    }

    /** After a mismatch only the last star need take more, so the time is at most the product of the lengths. */
    private static boolean matches(int patternLength, int textLength, IntPredicate isStar, Pair pair) {
        int at = 0;
        int star = -1;
        int resume = 0;
        for (int text = 0; text < textLength; ) {
            if (at < patternLength && isStar.test(at)) {
                star = at++;
                resume = text;
            } else if (at < patternLength && pair.matches(at, text)) {
                at++;
                text++;
            } else if (star >= 0) {
                at = star + 1;
                text = ++resume;
            } else {
                return false;
            }
        }
        while (at < patternLength && isStar.test(at)) {
            at++;
        }
        return at == patternLength;
    }
}
