package lamplighter.operator.hosts;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.kernel.Conditions;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Hostname;

/** Decides a removal: takes hostnames from the apps that had them at the {@link FirstRead}. */
final class Removal {
    /** @param taken how many were granted */
    record Decision(Settlement.Work work, int taken) {}

    private final Set<String> hostnames;
    private final CatalogConditions conditions;
    private final FirstRead firstRead;

    Removal(List<String> hostnames, Conditions conditions, FirstRead firstRead) {
        this.conditions = new CatalogConditions(conditions, "hosts remove", new TreeSet<>(hostnames));
        this.hostnames = new LinkedHashSet<>(hostnames);
        this.firstRead = firstRead;
    }

    Stream<String> names() {
        return conditions.namesWith(withWildcards());
    }

    private Stream<String> withWildcards() {
        return hostnames.stream().flatMap(CatalogDraft::withWildcard);
    }

    Decision decide(CatalogDraft draft) {
        int taken = conditions.earlierResult(draft).map(Integer::parseInt).orElseGet(() -> {
            conditions.checkHostnames(draft, hostnames);
            int revoked = conditions.removing(draft, () -> revoke(draft));
            conditions.record(draft, revoked);
            return revoked;
        });
        // A name that falls to a wildcard is served only once that has settled too.
        return new Decision(Settlement.workOf(draft, withWildcards().distinct().toList(), List.of()), taken);
    }

    private int revoke(CatalogDraft draft) {
        firstRead.note(draft);
        refuseUnknown(draft);
        List<HostRow> due = hostnames.stream()
                .map(draft::granted)
                .filter(Objects::nonNull)
                .filter(granted -> !firstRead.isLater(granted))
                .toList();
        for (HostRow granted : due) {
            if (firstRead.mayHavePassedOn(granted)) {
                throw OperatorException.conflict(FirstRead.passedOn(granted.name()));
            }
        }
        HoldLimit.check(
                draft.roster(),
                due.stream().filter(granted -> fallsToAnother(draft, granted)).toList());
        due.forEach(granted -> Grants.revoke(draft, granted));
        return due.size();
    }

    private boolean fallsToAnother(CatalogDraft draft, HostRow granted) {
        return Grants.fallsToAnother(draft, granted) && !hostnames.contains(Hostname.wildcardOver(granted.name()));
    }

    private void refuseUnknown(CatalogDraft draft) {
        var unknown = hostnames.stream()
                .filter(hostname -> draft.storedRows(hostname).stream().noneMatch(HostRow.class::isInstance))
                .map(hostname -> new OperatorException.Problem(hostname, "there is no hostname " + hostname))
                .toList();
        if (!unknown.isEmpty()) {
            throw new OperatorException(OperatorException.Kind.NOT_FOUND, unknown);
        }
    }
}
