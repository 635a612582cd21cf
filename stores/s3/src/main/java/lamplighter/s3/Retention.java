package lamplighter.s3;

import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.function.Predicate;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.protocols.query.unmarshall.XmlDomParser;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/**
 * What a bucket does to the cluster's objects as they age.
 *
 * @param keepsOldVersions versioning is on, and the rules do not soon remove every object's old versions, and the markers
 *     of deleted ones; or Object Lock keeps the rules from it
 * @param losesObjects the prefixes of the rules that expire or archive current objects
 */
public record Retention(boolean isVersioned, boolean keepsOldVersions, List<String> losesObjects) {
    /** A slot that commits without a pause makes 770,000 versions a day, and S3 throttles a key that has millions. */
    public static final int MOST_NONCURRENT_DAYS = 1;

    /** Storage classes from which an object must be restored before it can be read. Intelligent-Tiering has such tiers, which no lifecycle rule shows. */
    private static final List<String> ARCHIVES = List.of("GLACIER", "DEEP_ARCHIVE", "INTELLIGENT_TIERING");

    private static final List<String> FOLDERS = List.of(
            "cluster", "roster", "rosters/", "beats/", "apps/", "catalog/", "edges", "state/", "volumes/", "format-3/");

    static Retention parse(byte[] versioning, byte[] lifecycle, byte[] lock, String clusterPrefix) {
        // Our objects have no tags, so a rule that selects by tag never applies to them.
        List<XmlElement> rules = document(lifecycle).getElementsByName("Rule").stream()
                .filter(rule -> text(rule, "Status").equals("Enabled") && !selectsBy(rule, "Tag"::equals))
                .toList();
        List<XmlElement> covering = rules.stream()
                .filter(rule -> clusterPrefix.startsWith(prefix(rule))
                        && !selectsBy(rule, name -> name.startsWith("ObjectSize")))
                .toList();
        boolean expiresVersions = covering.stream().anyMatch(Retention::soonExpiresVersions)
                && covering.stream()
                        .anyMatch(rule -> text(rule, "Expiration", "ExpiredObjectDeleteMarker")
                                .equals("true"));
        boolean isVersioned = text(document(versioning), "Status").equals("Enabled");
        return new Retention(
                isVersioned,
                isVersioned && (!expiresVersions || locksForLong(document(lock))),
                rules.stream()
                        .filter(Retention::removesCurrentObjects)
                        .map(Retention::prefix)
                        .filter(prefix -> FOLDERS.stream()
                                .map(folder -> clusterPrefix + folder)
                                .anyMatch(
                                        key -> key.startsWith(prefix) || (key.endsWith("/") && prefix.startsWith(key))))
                        .toList());
    }

    private static XmlElement document(byte[] body) {
        try {
            return XmlDomParser.parse(new ByteArrayInputStream(body));
        } catch (SdkException _) {
            throw new Reply.Malformed("its body is not whole XML");
        }
    }

    /** The text of the first element on that path, or empty if there is none. */
    private static String text(XmlElement element, String... path) {
        for (String name : path) {
            var children = element.getElementsByName(name);
            if (children.isEmpty()) {
                return "";
            }
            element = children.getFirst();
        }
        return element.textContent();
    }

    private static boolean soonExpiresVersions(XmlElement rule) {
        return isSoon(text(rule, "NoncurrentVersionExpiration", "NoncurrentDays"));
    }

    private static boolean locksForLong(XmlElement lock) {
        return !text(lock, "Rule", "DefaultRetention", "Mode").isEmpty()
                && !isSoon(text(lock, "Rule", "DefaultRetention", "Days"));
    }

    private static boolean isSoon(String days) {
        return days.matches("[0-9]{1,9}") && Integer.parseInt(days) <= MOST_NONCURRENT_DAYS;
    }

    private static boolean removesCurrentObjects(XmlElement rule) {
        return !text(rule, "Expiration", "Days").isEmpty()
                || !text(rule, "Expiration", "Date").isEmpty()
                || rule.getElementsByName("Transition").stream()
                        .anyMatch(transition -> ARCHIVES.contains(text(transition, "StorageClass")));
    }

    /** A rule gives it in one of three places. */
    private static String prefix(XmlElement rule) {
        return text(rule, "Prefix") + text(rule, "Filter", "Prefix") + text(rule, "Filter", "And", "Prefix");
    }

    private static boolean selectsBy(XmlElement element, Predicate<String> name) {
        return element.children().stream().anyMatch(child -> name.test(child.elementName()) || selectsBy(child, name));
    }
}
