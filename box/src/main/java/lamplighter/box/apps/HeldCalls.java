package lamplighter.box.apps;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Map;
import lamplighter.protocol.state.app.AppId;

/**
 * The calls to the {@link StateApi} that an early run has made, unanswered until it is adopted. Each has a connection, which bounds them.
 * A run that hangs up on one may take that for "no state", and so is never adopted.
 */
final class HeldCalls {
    final AppId app;

    private final Map<Channel, Runnable> calls = new LinkedHashMap<>();
    private final Runnable whenGivenUp;
    private boolean isGivenUp;

    HeldCalls(AppId app, Runnable whenGivenUp) {
        this.app = app;
        this.whenGivenUp = whenGivenUp;
    }

    void add(Channel connection, Runnable call) {
        calls.put(connection, call);
        var _ = connection.closeFuture().addListener(_ -> {
            if (calls.remove(connection) != null) {
                isGivenUp = true;
                whenGivenUp.run();
            }
        });
    }

    boolean isGivenUp() {
        return isGivenUp;
    }

    /** In the order in which they came. */
    void makeAll() {
        var all = new LinkedHashMap<>(calls);
        calls.clear();
        all.values().forEach(Runnable::run);
    }
}
