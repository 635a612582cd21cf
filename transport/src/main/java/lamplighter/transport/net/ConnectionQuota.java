package lamplighter.transport.net;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds a set of connections. The app that has the most loses its oldest to make room, so an app that leaks connections costs its
 * neighbours none (rule 14). For one event loop.
 */
public final class ConnectionQuota {
    /** Holds the connections whose app is not known. */
    public static final String NO_APP = "";

    private final int limit;
    private final Map<Channel, String> holders = new HashMap<>();

    /** The least recently charged first. */
    private final Map<String, SequencedSet<Channel>> byApp = new HashMap<>();

    public ConnectionQuota(int limit) {
        this.limit = limit;
    }

    public void admit(Channel channel) {
        if (holders.size() >= limit) {
            var _ = Collections.max(byApp.values(), Comparator.comparingInt(Set::size))
                    .getFirst()
                    .close();
        }
        chargeTo(NO_APP, channel);
        var _ = channel.closeFuture().addListener(_ -> discharge(channel));
    }

    public void chargeTo(String app, Channel channel) {
        discharge(channel);
        if (channel.isOpen()) {
            holders.put(channel, app);
            byApp.computeIfAbsent(app, _ -> new LinkedHashSet<>()).add(channel);
        }
    }

    private void discharge(Channel channel) {
        String holder = holders.remove(channel);
        if (holder != null) {
            byApp.computeIfPresent(holder, (_, channels) -> {
                channels.remove(channel);
                return channels.isEmpty() ? null : channels;
            });
        }
    }
}
