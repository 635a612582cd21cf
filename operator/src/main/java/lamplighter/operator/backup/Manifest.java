package lamplighter.operator.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.SortedMap;
import lamplighter.protocol.kernel.Format;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.binding.SavedState;
import lamplighter.protocol.state.catalog.Row;
import lamplighter.protocol.state.move.BucketAddress;
import lamplighter.protocol.state.roster.RosterChoices;
import lamplighter.volume.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * The file that makes a backup whole. It is written last, and has the SHA-256 of every other.
 *
 * @param rows the digests of the catalog's files, in order
 * @param states by slot, the digest of its file. A slot with no state has none.
 * @param volumes by app, the digest of its volume's root. That names the objects beside it, each of which has checksums of its own.
 */
public record Manifest(
        int format,
        Fleet fleet,
        List<String> rows,
        SortedMap<Integer, String> states,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
        SortedMap<AppId, String> volumes) {
    static final int FORMAT = 1;
    /** In place of a slot, for the defined apps that were created while the backup was made. */
    static final int NEWCOMERS = -1;

    static final String FILE = "manifest.json";
    /** The manifest's own digest, as {@code sha256sum} prints it. */
    static final String DIGEST_FILE = "manifest.sha256";

    /**
     * @param at when the backup began, by the store's clock
     * @param noRidersAt when its bucket was last known to be current, unless a box might then ride out an outage
     * @param splitting whether apps were still to be spread over the slots
     * @param appsEver how many apps had been given a slot
     * @param highest no generation, epoch or version that the backup met was higher
     * @param origin see {@link Origin}
     * @param cluster the id of the cluster; null in a backup of 0.6.1 or earlier
     * @param format the bucket's, when the backup ended
     */
    public record Fleet(
            StoreTime at,
            @Nullable StoreTime noRidersAt,
            RosterChoices choices,
            int slots,
            int slotLimit,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean splitting,

            long appsEver,
            long highest,
            @Nullable BucketAddress origin,
            @Nullable String cluster,
            @Format.Stated int format) {
        public Fleet {
            format = Format.known(format);
        }
    }

    record Rows(List<Row> rows) {}

    record States(SortedMap<AppId, SavedState> states) {}

    static String rowsFile(int index) {
        return "catalog/" + index + ".json";
    }

    static String statesFile(int slot) {
        return "state/" + (slot == NEWCOMERS ? "new" : slot) + ".json";
    }

    static String rootFile(AppId app) {
        return "volumes/" + app + "/root";
    }

    static String objectFile(AppId app, ObjectId object) {
        return "volumes/" + app + "/" + object;
    }

    static byte[] digestFileFor(byte[] manifest) {
        return (digestOf(manifest) + "  " + FILE + "\n").getBytes(US_ASCII);
    }

    static String digestOf(byte[] content) {
        return Hashing.sha256().hashBytes(content).toString();
    }
}
