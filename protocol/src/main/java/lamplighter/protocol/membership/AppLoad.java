package lamplighter.protocol.membership;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import lamplighter.protocol.Json;
import org.jspecify.annotations.Nullable;

/**
 * What a beat says of one app that is awake or in trouble. It is a few seconds old, and never decides who may serve.
 * It is stored as an array, at under half the size of an object, so a new field goes last.
 *
 * @param perMinute requests, averaged over about the last minute
 * @param open requests and streams in flight
 * @param lasting those of them that a move would have to cut
 * @param trouble why its requests fail, or null
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"app", "slot", "perMinute", "open", "lasting", "trouble"})
public record AppLoad(
        String app,
        int slot,
        int perMinute,
        int open,
        int lasting,
        @Nullable String trouble) {
    private static final int MOST_BYTES = 4096;
    private static final int ALWAYS_LISTED = 20;
    private static final Comparator<AppLoad> TROUBLED_THEN_BUSIEST = Comparator.<AppLoad, Boolean>comparing(
                    load -> load.trouble == null)
            .thenComparing(Comparator.comparingInt(AppLoad::perMinute).reversed());

    public AppLoad {
        requireNonNull(app);
    }

    /**
     * Every beat carries the list, so it is bounded in bytes, and the less busy apps are named only for a reason.
     *
     * @param forHeirs whether heirs prepare apps, and so have a use for every name
     */
    public static List<AppLoad> worthListing(List<AppLoad> all, boolean forHeirs) {
        var listed = new ArrayList<AppLoad>();
        int bytes = 0;
        for (AppLoad load : all.stream().sorted(TROUBLED_THEN_BUSIEST).toList()) {
            if (forHeirs || listed.size() < ALWAYS_LISTED || load.trouble != null || load.lasting > 0) {
                bytes += Json.encode(load).length + 1;
                if (bytes >= MOST_BYTES) {
                    break;
                }
                listed.add(load);
            }
        }
        return listed;
    }
}
