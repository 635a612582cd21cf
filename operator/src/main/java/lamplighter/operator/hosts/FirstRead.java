package lamplighter.operator.hosts;

import java.util.List;
import java.util.Map;
import lamplighter.operator.Meanwhile;
import lamplighter.protocol.kernel.Sender;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.HostRow;
import lamplighter.protocol.state.catalog.Row;
import org.jspecify.annotations.Nullable;

/**
 * The version of the catalog that a command first read. It acts only on the grants and apps that it found then (rule 21). A
 * command may stall for any time, while a repeat of it is confirmed and the names go to other customers, and what they were
 * given is not its to take.
 *
 * <p>It may also stall before that read. The head says when names were last given up, so the command refuses what has been given
 * out since the first such moment that clearly came after the command itself.
 */
final class FirstRead {
    private final Sender sender;
    private long version = -1;
    private long firstRelease = Long.MAX_VALUE;

    FirstRead(Sender sender) {
        this.sender = sender;
    }

    static String passedOn(String name) {
        return "%s may have changed hands since this command was given, and is left as it is; look, and try again if it is still wanted"
                .formatted(name);
    }

    /** Call it at the start of each run of the deciding edit. Returns whether this is the first. */
    boolean note(CatalogDraft draft) {
        Meanwhile.checkAwaited(sender);
        CatalogHead head = draft.stored().head();
        if (version < 0) {
            firstRelease = firstReleaseSinceGiven(head, draft.nowAtLatest());
            version = head.version();
            return true;
        } else if (head.recovered() > version || head.version() - version >= Row.TOMBSTONE_LIFE) {
            throw Meanwhile.heldUp();
        }
        return false;
    }

    boolean isLater(HostRow row) {
        return row.grant() > version;
    }

    /** Whether it has been written since. */
    boolean isLater(AppRow row) {
        return row.version() > version;
    }

    /** Whether it may have changed hands between the command and its first read. */
    boolean mayHavePassedOn(HostRow row) {
        return wasMissed(row.isGranted() ? row.grant() : row.version());
    }

    /** The same for an app, as it was first read. No hostname outlives a deletion, so an earlier one shows that there was none. */
    boolean mayHavePassedOn(CatalogDraft draft, @Nullable AppRow app) {
        return app != null
                && wasMissed(app.version())
                && draft.hostsOf(app.name()).stream().allMatch(host -> host.grant() >= firstRelease);
    }

    boolean wasMissed(long change) {
        return firstRelease <= change && change <= version;
    }

    private long firstReleaseSinceGiven(CatalogHead head, StoreTime now) {
        List<Long> since = head.releases().entrySet().stream()
                .filter(release -> sender.cameBefore(release.getValue(), now))
                .map(Map.Entry::getKey)
                .toList();
        if (since.size() == CatalogHead.TIMES_KEPT) {
            throw Meanwhile.heldUp();
        }
        return since.isEmpty() ? Long.MAX_VALUE : since.getFirst();
    }
}
