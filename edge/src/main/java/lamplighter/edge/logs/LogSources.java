package lamplighter.edge.logs;

import java.util.concurrent.CompletableFuture;
import lamplighter.protocol.routing.Router;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.link.OutputPage;
import lamplighter.protocol.state.link.OutputQuery;
import org.jspecify.annotations.Nullable;

/** The fleet, as a reader of output needs it. For any thread. */
public interface LogSources {
    /** The app that has the name, by the catalog as it was last read. */
    @Nullable
    AppRow app(String name);

    /** Null while the slot is dark. */
    Router.@Nullable Holder holder(int slot);

    /** It fails with a message for the user. */
    CompletableFuture<OutputPage> ask(String box, OutputQuery query);
}
