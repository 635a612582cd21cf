package lamplighter.operator.hosts;

import static java.util.Objects.requireNonNull;

import java.util.stream.Stream;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.catalog.HostRow;
import org.jspecify.annotations.Nullable;

/**
 * Rule 10, as changes to a hostname's rows: it is first taken from every app that its requests may be reaching, and then
 * starts in the next above the generation that it had there.
 */
final class Grants {
    private Grants() {}

    /** It goes live at once if it has nothing to leave. */
    static void grant(CatalogDraft draft, String hostname, AppRow app) {
        long version = draft.version();
        HostRow granted = draft.granted(hostname);
        if (granted != null) {
            draft.noteRelease();
            draft.put(granted.with(HostRow.Status.LEAVING, version));
        }
        if (granted == null || !granted.isLive()) {
            for (HostRow wildcard : HostRow.among(draft.rowsOver(hostname))) {
                draft.put(new HostRow(
                        hostname, wildcard.app(), wildcard.slot(), HostRow.Status.LEAVING, version, version));
            }
        }
        // This takes the place of a row that is leaving the same app.
        draft.put(new HostRow(hostname, app.name(), app.slot(), HostRow.Status.ARRIVING, version, version));
        arriveIfFree(draft, hostname);
    }

    static void revoke(CatalogDraft draft, HostRow granted) {
        HostRow wildcard = HostRow.granted(draft.rowsOver(granted.name()));
        boolean staysWithApp = granted.isLive()
                && wildcard != null
                && wildcard.isLive()
                && wildcard.app().equals(granted.app());
        draft.noteRelease();
        draft.put(granted.with(staysWithApp ? HostRow.Status.GONE : HostRow.Status.LEAVING, draft.version()));
    }

    /** The row's app has been fenced, and served the hostname at no higher generation. */
    static void left(CatalogDraft draft, HostRow leaving, long generation) {
        draft.put(leaving.with(HostRow.Status.GONE, draft.version()));
        draft.liftMark(generation);
        arriveIfFree(draft, leaving.name());
    }

    /** The row by which the hostname's requests go once none of its rows is leaving: its own, or the wildcard's. */
    static @Nullable HostRow taker(CatalogDraft draft, String hostname) {
        HostRow own = draft.granted(hostname);
        return own != null ? own : HostRow.granted(draft.rowsOver(hostname));
    }

    /** Whether the hostname's requests would go to another app's wildcard without this row. */
    static boolean fallsToAnother(CatalogDraft draft, HostRow granted) {
        HostRow wildcard = HostRow.granted(draft.rowsOver(granted.name()));
        return wildcard != null && !wildcard.app().equals(granted.app());
    }

    private static void arriveIfFree(CatalogDraft draft, String hostname) {
        HostRow taker = taker(draft, hostname);
        if (taker == null || HostRow.among(draft.rows(hostname)).stream().anyMatch(HostRow::isLeaving)) {
            return;
        }
        if (taker.name().equals(hostname)) {
            draft.put(taker.with(HostRow.Status.LIVE, draft.version()));
            AppRow app = requireNonNull(draft.app(taker.app()));
            if (app.status() == AppRow.Status.NEW) {
                draft.put(app.with(AppRow.Status.LIVE, draft.version()));
            }
        }
        draft.need(Stream.of(taker.app()));
        draft.raise(taker.app());
    }
}
