package lamplighter.simulator.volume;

import java.util.Set;
import java.util.TreeSet;
import lamplighter.simulator.check.Violation;

/** In the end the bucket holds only the head, what it uses, and at most one base of its manifest. Of a deleted volume it holds nothing. */
final class NothingLeft {
    private NothingLeft() {}

    static void check(Site site) {
        Set<String> left = new TreeSet<>(site.table().keysUnder(Site.VOLUME.prefix()));
        if (site.isWhole()) {
            left.remove(Site.VOLUME.headKey());
            site.stored().needed().forEach(id -> left.remove(Site.VOLUME.key(id)));
            left.stream()
                    .filter(key -> !site.rightBytes.wasAdded(key))
                    .findFirst()
                    .ifPresent(left::remove);
        }
        if (!left.isEmpty()) {
            throw new Violation(
                    NothingLeft.class,
                    left.size() + " objects are left, such as "
                            + left.iterator().next());
        }
    }
}
