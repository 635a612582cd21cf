package lamplighter.protocol.ownership;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How far a binding's list of purged apps can be relied on. Releases up to 0.4.0 drop this whenever they write.
 *
 * @param forgotten the highest version that has left the list
 * @param older the names that were on the list before this was. Their next apps may already have the same user.
 */
public record PurgeHistory(long forgotten, SortedSet<String> older) {
    private static final int KEPT = 256;
    private static final int KEPT_BY_OLDER_RELEASES = 32;

    public PurgeHistory {
        requireNonNull(older);
    }

    static PurgeHistory of(Binding binding) {
        PurgeHistory stored = binding.purgeHistory();
        return stored != null
                ? stored
                : new PurgeHistory(
                        binding.purged().values().stream()
                                .sorted(Comparator.reverseOrder())
                                .skip(KEPT_BY_OLDER_RELEASES - 1)
                                .findFirst()
                                .orElse(0L),
                        new TreeSet<>(binding.purged().keySet()));
    }

    /** Drops the lowest versions from a list that is too long, and adds the due ones. Null while it is empty. */
    @Nullable
    PurgeHistory update(SortedMap<String, Long> list, Map<String, Long> due) {
        long highest = forgotten;
        for (var app : list.entrySet().stream()
                .map(Map.Entry::copyOf)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .skip(KEPT)
                .toList()) {
            list.remove(app.getKey());
            highest = Math.max(highest, app.getValue());
        }
        list.putAll(due);
        var stillOlder = new TreeSet<>(older);
        stillOlder.removeIf(app -> due.containsKey(app) || !list.containsKey(app));
        return list.isEmpty() ? null : new PurgeHistory(highest, stillOlder);
    }
}
