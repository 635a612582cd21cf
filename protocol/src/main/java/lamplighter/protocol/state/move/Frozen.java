package lamplighter.protocol.state.move;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.roster.RosterHead;
import org.jspecify.annotations.Nullable;

/**
 * The last version that a key had in the source. It is written over that version, so no writer has its tag, and the key takes
 * no other version there again. It keeps the body, so whoever finds it can finish the copy.
 *
 * @param tag null for a key that was created during the move, and so is frozen from birth
 * @param outdatedBy the move whose target has had a later version, if one has. Were the key lost there, this one must not stand in for it.
 */
public record Frozen(
        @Nullable ETag tag,
        StoreTime stamp,
        byte[] body,
        @Nullable String outdatedBy) {
    private static final byte[] BEGINNING = "{\"frozenStamp\":".getBytes(UTF_8);

    /**
     * The first line of the stored object. The body follows it.
     *
     * @param move only in the roster: a second copy of the move's record, as it is stored, with its checksum
     */
    private record Header(
            StoreTime frozenStamp,
            @Nullable String tag,
            @Nullable String outdatedBy,
            @Nullable String move) {}

    /** It has no stamp until it is stored. */
    static Frozen newborn(byte[] body) {
        return new Frozen(null, new StoreTime(0), body, null);
    }

    /** An empty newborn only tested whether its key was free. It stays, since its writer may have no right to delete it. */
    static boolean isProbe(GetResult.Found found) {
        return decode(found.body())
                .filter(frozen -> frozen.tag == null && frozen.body.length == 0)
                .isPresent();
    }

    public static boolean isOne(byte[] stored) {
        return stored.length > BEGINNING.length
                && Arrays.equals(stored, 0, BEGINNING.length, BEGINNING, 0, BEGINNING.length);
    }

    public static Optional<Frozen> decode(byte[] stored) {
        return header(stored)
                .map(header -> new Frozen(
                        header.tag() == null ? null : new ETag(header.tag()),
                        header.frozenStamp(),
                        Arrays.copyOfRange(stored, bodyStart(stored), stored.length),
                        header.outdatedBy()));
    }

    /** The move that froze this roster, if one has. */
    public static Optional<BucketMove> moveIn(GetResult roster) {
        return roster instanceof GetResult.Found found
                ? header(found.body())
                        .map(Header::move)
                        .flatMap(copy -> Json.decode(copy.getBytes(UTF_8), BucketMove.class))
                : Optional.empty();
    }

    private static Optional<Header> header(byte[] stored) {
        return isOne(stored) ? Json.decode(Arrays.copyOf(stored, bodyStart(stored)), Header.class) : Optional.empty();
    }

    private static int bodyStart(byte[] stored) {
        return 1
                + IntStream.range(0, stored.length)
                        .filter(i -> stored[i] == '\n')
                        .findFirst()
                        .orElse(0);
    }

    /** The version that the source holds, whether or not it is frozen yet. */
    static Frozen versionIn(GetResult.Found found) {
        return decode(found.body())
                .map(frozen -> frozen.tag == null
                        ? new Frozen(null, found.modified(), frozen.body, frozen.outdatedBy)
                        : frozen)
                .orElseGet(() -> new Frozen(found.tag(), found.modified(), found.body(), null));
    }

    Frozen outdatedIn(BucketMove move) {
        return new Frozen(tag, stamp, body, move.id());
    }

    boolean isOutdatedIn(BucketMove move) {
        return move.id().equals(outdatedBy);
    }

    /** The tag by which readers and writers know this version. */
    ETag knownAs() {
        return tag == null ? ETag.usualFor(body) : tag;
    }

    Write inSource(BucketMove move, String key, @Nullable ETag replaces) {
        var first = new Header(
                stamp,
                tag == null ? null : tag.value(),
                outdatedBy,
                key.equals(RosterHead.KEY) ? new String(Json.encode(move), UTF_8) : null);
        var line = new StringBuilder(new String(Json.encode(first), UTF_8));
        // A listing must go on showing what a beat's size says.
        while (Beat.signalOfSize(line.length() + 1L) != 0 || Beat.newsOfSize(line.length() + 1L) != 0) {
            line.append(' ');
        }
        byte[] header = line.append('\n').toString().getBytes(UTF_8);
        byte[] stored = ByteBuffer.allocate(header.length + body.length)
                .put(header)
                .put(body)
                .array();
        return new Write(key, replaces, stored, generation(key));
    }

    /** A beat gets another tag. Its old one with a later stamp would pass for a beat that was put back, and delay its seal. */
    Write inTarget(String key) {
        return new Write(
                key, null, key.startsWith(Beat.PREFIX) && tag != null ? Beat.respelled(body) : body, generation(key));
    }

    private OptionalLong generation(String key) {
        return key.startsWith(Binding.PREFIX)
                ? Json.decode(body, Binding.class).stream()
                        .mapToLong(Binding::generation)
                        .findAny()
                : OptionalLong.empty();
    }
}
