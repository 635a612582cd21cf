package lamplighter.protocol.agent.slots;

import java.util.OptionalLong;
import java.util.stream.Stream;
import lamplighter.protocol.state.beat.AppLoad;
import lamplighter.protocol.state.catalog.AppRow;
import lamplighter.protocol.state.link.BindingVersion;

/** One box's ownership of one slot at one generation. Any thread may use it. */
public interface Tenure {
    int slot();

    /** The slot's. An app's may be higher. */
    long generation();

    /** The last version of its binding that the bucket has acknowledged. Each reply carries that to its edge. */
    BindingVersion version();

    /** Whether it admits requests. It stops before {@link Apps#kill}, for good, and for as long as {@link Apps#retire} takes. */
    boolean isOpen();

    /** The generation at which it would serve the app for an edge with that version of the catalog, if it would. */
    OptionalLong generationOf(AppRow app, long catalog);

    /** The apps that failed on earlier owners a short while ago, and have not answered here. */
    default Stream<AppLoad> inheritedFailures() {
        return Stream.of();
    }
}
