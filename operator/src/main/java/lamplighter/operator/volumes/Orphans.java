package lamplighter.operator.volumes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import lamplighter.operator.DeletedVolumes;
import lamplighter.operator.OperatorException;
import lamplighter.operator.Session;
import lamplighter.operator.StoredVolumes;
import lamplighter.operator.VolumeRecords;
import lamplighter.protocol.kernel.Context;
import lamplighter.volume.VolumeId;

/** The volumes that no app's record names, as when a restored backup lacks their apps. They may be a customer's only copy, so only an operator deletes one. */
public final class Orphans {
    private Orphans() {}

    public static CompletableFuture<List<StoredVolumes.Listed>> list(Context context) {
        return Session.once(context, session -> among(session, ""));
    }

    public static CompletableFuture<Void> delete(Context context, String id) {
        return Session.once(
                        context,
                        session -> session.roster()
                                .thenCompose(roster -> find(session, id)
                                        .thenCompose(orphan -> DeletedVolumes.note(session, orphan, roster.floor())
                                                .thenApply(_ -> orphan.app()))))
                .thenCompose(app -> new DeletedVolumes(context).sweep(app));
    }

    static CompletableFuture<StoredVolumes.Listed> find(Session session, String id) {
        return (VolumeId.isValid(id) ? among(session, id + "/") : completedFuture(List.<StoredVolumes.Listed>of()))
                .thenApply(found -> found.stream()
                        .findAny()
                        .orElseThrow(() -> OperatorException.notFound(
                                "there is no orphaned volume %s; see 'lamplighter volumes orphans'".formatted(id))));
    }

    private static CompletableFuture<List<StoredVolumes.Listed>> among(Session session, String ids) {
        return session.roster()
                .thenCompose(roster ->
                        StoredVolumes.list(session.context(), roster.settings().volumeBuckets(), ids))
                .thenCompose(
                        volumes -> VolumeRecords.read(session).thenCompose(records -> records.orphansAmong(volumes)));
    }
}
