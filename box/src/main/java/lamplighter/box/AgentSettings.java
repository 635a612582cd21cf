package lamplighter.box;

import java.io.IOException;
import java.time.Clock;
import java.util.SortedMap;
import lamplighter.apps.AppTimeouts;
import lamplighter.node.HostPort;
import lamplighter.node.upgrade.Installation;
import lamplighter.protocol.state.app.Resources;
import lamplighter.protocol.state.cluster.Profile;
import lamplighter.s3.StoreConfig;
import lamplighter.transport.BoxPort;
import org.jspecify.annotations.Nullable;

/**
 * What every box needs, however it is started. A bad value is an {@link IllegalArgumentException}.
 *
 * @param listen null for a box that dials out
 * @param advertise null for the address that {@code listen} is bound to
 */
public record AgentSettings(
        String name,
        String pool,
        double weight,
        SortedMap<String, String> labels,
        Resources capacity,
        @Nullable HostPort listen,
        @Nullable HostPort advertise,
        StoreConfig bucket,
        Clock wallClock,
        AppTimeouts timeouts,
        int maxRequests) {

    /**
     * One for each MiB. Buffers lie outside the heap, under a limit of the same size, and a download that its client
     * never reads was measured to hold 0.6 MiB of them. The rest is for connections that carry no admitted request.
     */
    public static final int DEFAULT_MAX_REQUESTS =
            Math.clamp(Runtime.getRuntime().maxMemory() >> 20, 16, 16_384);

    public AgentSettings {
        var _ = new Profile(name, pool, "", "", weight, "");
        if (listen == null && advertise != null) {
            throw new IllegalArgumentException("--advertise does not go with --dial-out, which opens no port");
        }
        if (listen != null && advertise == null && listen.resolve().getAddress().isAnyLocalAddress()) {
            throw new IllegalArgumentException("Edges cannot connect to " + listen + ": add --advertise HOST:PORT");
        }
        if (advertise != null && advertise.port() == 0) {
            throw new IllegalArgumentException("--advertise needs a port other than 0");
        }
        if (maxRequests < 1) {
            throw new IllegalArgumentException("--max-requests must be more than zero");
        }
    }

    /** Opens the port, unless the box dials out. Returns the address for its profile. */
    String open(BoxPort port) throws IOException {
        if (listen == null) {
            return Profile.DIAL_OUT;
        }
        int bound = port.listen(listen.resolve()).getPort();
        return (advertise != null ? advertise : new HostPort(listen.host(), bound)).toString();
    }

    Profile profile(String address, String key) {
        return new Profile(name, pool, address, key, weight, Installation.runningRelease(), labels, capacity);
    }
}
