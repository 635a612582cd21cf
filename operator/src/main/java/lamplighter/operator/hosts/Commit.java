package lamplighter.operator.hosts;

import java.util.concurrent.CompletableFuture;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.calls.ConditionalWrite;
import lamplighter.protocol.kernel.calls.Futures;
import lamplighter.protocol.state.catalog.CatalogHead;
import org.jspecify.annotations.Nullable;

/** Writes one version of the head. */
final class Commit {
    private Commit() {}

    /** Whether it landed. Fails if nobody can tell any more whether it landed: to go on as if it had not would do the change twice. */
    static CompletableFuture<Boolean> write(Session session, @Nullable ETag replaces, CatalogHead head) {
        return Futures.write(session.context(), new Write(CatalogHead.KEY, replaces, Json.encode(head)))
                .thenApply(outcome -> switch (outcome) {
                    case ConditionalWrite.Landed landed -> {
                        session.catalogs().wrote(head, landed.tag());
                        yield true;
                    }
                    case ConditionalWrite.Lost lost -> landedEarlier(head, lost);
                });
    }

    private static boolean landedEarlier(CatalogHead head, ConditionalWrite.Lost lost) {
        CatalogHead later = Json.decode(lost.current(), CatalogHead.class).orElse(null);
        if (later == null) {
            return false; // The next read reports the damage.
        }
        // Even a refusal of our only copy proves nothing: a balancer may have sent it twice.
        if (later.version() - head.version() >= later.writes().size()) {
            throw OperatorException.unavailable(
                    "the bucket's answer was lost, and too much has changed since to tell whether this change was made;"
                            + " look, and try again if it is still wanted");
        }
        return later.writes().contains(head.writes().getLast());
    }
}
