package lamplighter.protocol.routing;

import java.util.concurrent.atomic.AtomicReferenceArray;
import lamplighter.protocol.state.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/**
 * What one view of the catalog has said lately, since unpacking a hostname's rows is a request's dearest step. A view never
 * changes, so no answer goes stale. Any thread may call.
 */
final class RecentLookups {
    private static final int PLACES = 1 << 13;

    private record Answer(String hostname, Catalog.@Nullable Lookup found) {}

    private record Answers(Catalog view, AtomicReferenceArray<@Nullable Answer> byHash) {}

    private volatile @Nullable Answers latest;

    @SuppressWarnings("ReferenceEquality")
    Catalog.@Nullable Lookup lookup(Catalog view, String hostname) {
        Answers answers = latest;
        if (answers == null || answers.view() != view) {
            answers = new Answers(view, new AtomicReferenceArray<>(PLACES));
            latest = answers;
        }
        int place = hostname.hashCode() & (PLACES - 1);
        Answer answer = answers.byHash().get(place);
        if (answer == null || !answer.hostname().equals(hostname)) {
            answer = new Answer(
                    hostname,
                    hostname.startsWith(Routing.APP_MARK)
                            ? view.lookupAppWithProof(hostname.substring(Routing.APP_MARK.length()))
                            : view.lookupWithProof(hostname));
            answers.byHash().lazySet(place, answer);
        }
        return answer.found();
    }
}
