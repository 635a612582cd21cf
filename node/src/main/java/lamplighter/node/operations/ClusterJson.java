package lamplighter.node.operations;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import lamplighter.operator.fleet.ClusterSettings;
import lamplighter.protocol.kernel.Quantities;
import lamplighter.protocol.state.cluster.Settings;
import lamplighter.protocol.state.roster.Roster;

/** The cluster's identity, and its settings under the keys that {@link SettingsEdit} takes. */
public final class ClusterJson {
    private ClusterJson() {}

    public static ObjectNode of(ClusterSettings.View view) {
        Roster roster = view.roster();
        Settings settings = roster.settings();
        Duration lease = roster.timings().lease();
        var json =
                JsonNodeFactory.instance.objectNode().put("cluster", view.id()).put("format", roster.format());
        json.putObject("settings")
                .put("lease", settings.leaseMillis() == 0 ? "auto" : Quantities.format(lease))
                .put("budget", settings.budget())
                .put("rebalance", onOrOff(settings.rebalance()))
                .put("witness", onOrOff(settings.witness()))
                .put("witness-lease", Quantities.format(settings.witnessLease()))
                .put(
                        "ride-out",
                        settings.rideOut() && settings.rideMillis() != 0
                                ? Quantities.format(settings.ride())
                                : onOrOff(settings.rideOut()))
                .put("orphan-wait", Quantities.format(Duration.ofMillis(settings.orphanWaitMillis())))
                .put("retry-reads", onOrOff(settings.retryReads()))
                .put("secret-key", settings.secretKey())
                .put("volume-bucket", settings.volumeBucket())
                .put("slots", view.catalog().slotLimit());
        return json.put("etag", roster.choicesTag())
                .put("lease_ms", lease.toMillis())
                .put("rehearsal", settings.rehearsal())
                .put("epoch", roster.epoch())
                .put("generation_floor", roster.floor())
                .put("catalog_version", view.catalog().version());
    }

    private static String onOrOff(boolean value) {
        return value ? "on" : "off";
    }
}
