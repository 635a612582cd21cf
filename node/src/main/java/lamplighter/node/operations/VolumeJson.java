package lamplighter.node.operations;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Objects;
import lamplighter.operator.StoredVolumes;
import lamplighter.operator.volumes.VolumeReport;
import lamplighter.protocol.state.beat.VolumeUse;
import org.jspecify.annotations.Nullable;

/** What is said of volumes. */
public final class VolumeJson {
    private VolumeJson() {}

    public static ObjectNode of(VolumeReport volume) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        volume.folders().forEach(json.putArray("folders")::add);
        json.put("bytes", volume.size().bytes())
                .put("quota_bytes", volume.quotaBytes())
                .put("files", volume.size().files())
                .put("saves", volume.saves())
                .put("saved_at", Objects.toString(volume.savedAt(), null))
                .put("id", volume.id())
                .put("bucket", volume.bucket())
                .put("damage", volume.damage());
        var snapshots = json.putArray("snapshots");
        volume.snapshots()
                .forEach(one -> snapshots
                        .addObject()
                        .put("id", one.id())
                        .put("at", one.at().toString()));
        return json;
    }

    static ObjectNode of(VolumeUse use) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("open", use.open())
                .put("bytes", use.bytes())
                .put("saves_per_minute", use.savesPerMinute())
                .put("stuck", use.stuck())
                .put("nearly_full", use.nearlyFull());
        use.examples().forEach(json.putArray("nearly_full_examples")::add);
        ArrayNode lost = json.putArray("lost_writes");
        use.lost().forEach(loss -> lost.addObject().put("app", loss.app()).put("why", loss.why()));
        return json;
    }

    public static ObjectNode addTo(ObjectNode app, VolumeReport.OfApp report) {
        report.volume().ifPresent(found -> app.set("volume", of(found)));
        return report.error() == null ? app : app.put("volume_error", report.error());
    }

    public static ObjectNode snapshot(String app, String id) {
        return JsonNodeFactory.instance.objectNode().put("app", app).put("snapshot", id);
    }

    public static ObjectNode orphans(List<StoredVolumes.Listed> orphans) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        var all = json.putArray("orphans");
        orphans.forEach(one -> all.addObject()
                .put("id", one.volume().id())
                .put("bucket", one.volume().bucket())
                .put("stored_bytes", one.bytes())
                .put("saved_at", Objects.toString(one.savedAt(), null)));
        return json;
    }

    public static ObjectNode deleted(String id) {
        return JsonNodeFactory.instance.objectNode().put("deleted", id);
    }

    /** @param undo null if the volume was lost */
    public static ObjectNode replaced(String app, @Nullable String undo) {
        return JsonNodeFactory.instance.objectNode().put("app", app).put("undo_snapshot", undo);
    }
}
