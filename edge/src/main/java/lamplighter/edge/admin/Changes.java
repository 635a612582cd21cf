package lamplighter.edge.admin;

import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.operator.hosts.Assignment;
import lamplighter.protocol.operator.hosts.HostChanges;

/** Changes to the catalog, for any thread. A future fails as those of {@link HostChanges} do. */
public interface Changes {
    CompletableFuture<HostChanges.Added> add(Assignment assignment, boolean replace);

    CompletableFuture<Integer> remove(String hostname);

    CompletableFuture<Integer> deleteApp(String app);
}
