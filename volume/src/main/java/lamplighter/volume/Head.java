package lamplighter.volume;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.packed.Packer;
import lamplighter.protocol.kernel.packed.Unpacker;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.protocol.state.app.AppVolume;
import lamplighter.protocol.state.app.Lineage;
import org.jspecify.annotations.Nullable;

/**
 * The one object of a volume that changes, and only by a conditional put. Its token and mark make each body unique.
 *
 * <p>A head names only what the one before it named, its snapshots included, or what its opener has added since or {@linkplain Staging staged}. So an object that
 * was made before a head, and that the head does not name, is never needed again.
 *
 * @param generation the app's, when the volume was opened
 * @param opening rises each time that the volume is opened or edited
 * @param madeAt when the volume was first saved, and zero until then
 * @param serial that of the opener's next object
 * @param checkpoint the snapshot to which the next opening returns, since nobody has seen the changes after it (rule 30)
 * @param carried objects that may not be in the bucket yet
 */
record Head(
        long generation,
        int opening,
        long token,
        Lineage lineage,
        Mark mark,
        StoreTime madeAt,
        int serial,
        Manifest manifest,
        List<Snapshot> snapshots,
        @Nullable String checkpoint,
        List<ObjectId> hot,
        byte[] root,
        List<StoredObject> carried) {
    /** What the first opening follows. It is never stored. */
    static final Head NONE = new Head(
            0,
            0,
            0,
            Lineage.NONE,
            Mark.NEW,
            new StoreTime(0),
            0,
            Manifest.EMPTY,
            List.of(),
            null,
            List.of(),
            new byte[0],
            List.of());

    private static final int FORMAT = 1;

    // Each is added to the format only in bucket format 5, since an older release cannot open such a head.
    private static final int WITH_CHECKPOINT = 1;
    private static final int WITH_LINEAGE = 2;

    Head openedBy(long newGeneration, @Nullable String incarnation, long newToken) {
        return openedAs(
                Math.incrementExact(opening), newGeneration, newToken, lineage.openedBy(incarnation, mark.sequence()));
    }

    /** With no checkpoint. Whoever opens a head that has one must deal with that first. */
    Head openedAs(int newOpening, long newGeneration, long newToken, Lineage newLineage) {
        return new Head(
                newGeneration,
                newOpening,
                newToken,
                newLineage,
                mark.next(),
                madeAt,
                0,
                manifest,
                snapshots,
                null,
                hot,
                root,
                carried);
    }

    /** An opening that keeps the mark, so that no number of them hides a head that went back. */
    Head takenBack(long newToken) {
        return renumbered(Math.incrementExact(opening), newToken, 0);
    }

    /** For its own opener, which goes on under a later number. */
    Head raisedTo(int newOpening) {
        return renumbered(newOpening, token, serial);
    }

    private Head renumbered(int newOpening, long newToken, int newSerial) {
        return new Head(
                generation,
                newOpening,
                newToken,
                lineage,
                mark,
                madeAt,
                newSerial,
                manifest,
                snapshots,
                checkpoint,
                hot,
                root,
                carried);
    }

    Head carrying(List<StoredObject> objects) {
        return new Head(
                generation,
                opening,
                token,
                lineage,
                mark,
                madeAt,
                serial,
                manifest,
                snapshots,
                checkpoint,
                hot,
                root,
                objects);
    }

    /** Of its own opening, what has another token is the upload that it has put in place, or a rival's that has lost. */
    boolean isAfter(ObjectId id) {
        return id.opening() < opening || (id.opening() == opening && (id.token() != token || id.serial() < serial));
    }

    @Nullable
    Snapshot snapshot(String id) {
        return snapshots.stream().filter(one -> one.id().equals(id)).findFirst().orElse(null);
    }

    byte[] encode(VolumeId volume) {
        var out = new Packer();
        boolean hasLineage = !lineage.equals(Lineage.NONE);
        out.number(FORMAT + (checkpoint == null ? 0 : WITH_CHECKPOINT) + (hasLineage ? WITH_LINEAGE : 0));
        if (checkpoint != null) {
            out.name(checkpoint);
        }
        if (hasLineage) {
            out.number(lineage.openers().size());
            for (Lineage.Opener opener : lineage.openers()) {
                out.fixed(opener.name(), Integer.BYTES);
                out.number(opener.found());
            }
        }
        out.name(volume.value());
        out.number(generation);
        out.number(opening);
        out.fixed(token, Long.BYTES);
        out.number(mark.sequence());
        out.number(madeAt.epochMillis());
        out.number(serial);
        Ids.pack(out, manifest.base() == null ? List.of() : List.of(manifest.base()));
        Ids.pack(out, manifest.added());
        Ids.pack(out, manifest.dropped());
        Ids.pack(out, snapshots.stream().map(Snapshot::object).toList());
        for (Snapshot snapshot : snapshots) {
            out.name(snapshot.id());
            out.number(snapshot.at().epochMillis());
        }
        Ids.pack(out, hot);
        out.number(root.length);
        Ids.pack(out, carried.stream().map(StoredObject::id).toList());

        int bulk = root.length
                + carried.stream().mapToInt(one -> one.bytes().length).sum();
        var body = ByteBuffer.allocate(out.size() + bulk + Integer.BYTES)
                .put(out.toBytes())
                .put(root);
        carried.forEach(one -> body.put(one.bytes()));
        return body.putInt(checksum(body.array())).array();
    }

    /**
     * What a read of the head found: {@link #NONE} for a volume that may not exist yet.
     *
     * @param floor a mark that the volume had reached before the read began
     * @throws Unreadable unless this is a head of that volume, as this release writes it, and no older than the floor
     */
    static Head read(VolumeId volume, GetResult.@Nullable Found found, Mark floor) throws Unreadable {
        if (Tombstone.is(found)) {
            throw new Unreadable(volume, "was deleted");
        }
        Head head = found == null ? NONE : decode(volume, found.body());
        if (floor.sequence() == AppVolume.FORKED) {
            throw new Unreadable(volume, "went back, and was opened again before that was known");
        } else if (head.mark.isBefore(floor)) {
            throw new Unreadable(
                    volume,
                    found == null
                            ? "is missing"
                            : "went back from save %d to %d".formatted(floor.sequence(), head.mark.sequence()));
        }
        return head;
    }

    private static Head decode(VolumeId volume, byte[] body) throws Unreadable {
        if (body.length <= Integer.BYTES
                || ByteBuffer.wrap(body).getInt(body.length - Integer.BYTES) != checksum(body)) {
            throw new Unreadable(volume, "is corrupt");
        }
        try {
            return unpack(volume, new Unpacker(body));
        } catch (IndexOutOfBoundsException | ArithmeticException e) {
            throw new Unreadable(volume, "is malformed");
        }
    }

    private static Head unpack(VolumeId volume, Unpacker in) throws Unreadable {
        long extras = in.number() - FORMAT;
        if ((extras & ~(WITH_CHECKPOINT | WITH_LINEAGE)) != 0) {
            throw new Unreadable(volume, "was written by a newer release");
        }
        String checkpoint = (extras & WITH_CHECKPOINT) != 0 ? in.name() : null;
        List<Lineage.Opener> openers = new ArrayList<>();
        for (int left = (extras & WITH_LINEAGE) != 0 ? in.smallNumber() : 0; left > 0; left--) {
            openers.add(
                    new Lineage.Opener(ByteBuffer.wrap(in.bytes(Integer.BYTES)).getInt(), in.number()));
        }
        if (!in.name().equals(volume.value())) {
            throw new Unreadable(volume, "is that of another volume");
        }
        long generation = in.number();
        int opening = in.smallNumber();
        long token = ByteBuffer.wrap(in.bytes(Long.BYTES)).getLong();
        var mark = new Mark(in.number());
        var madeAt = new StoreTime(in.number());
        int serial = in.smallNumber();
        List<ObjectId> base = Ids.unpack(in);
        var manifest = new Manifest(base.isEmpty() ? null : base.getFirst(), Ids.unpack(in), Ids.unpack(in));
        List<Snapshot> snapshots = new ArrayList<>();
        for (ObjectId object : Ids.unpack(in)) {
            snapshots.add(new Snapshot(in.name(), new StoreTime(in.number()), object));
        }
        List<ObjectId> hot = List.copyOf(Ids.unpack(in));
        int rootLength = in.smallNumber();
        List<ObjectId> carriedIds = Ids.unpack(in);
        byte[] root = in.bytes(rootLength);
        List<StoredObject> carried = new ArrayList<>();
        for (ObjectId id : carriedIds) {
            carried.add(new StoredObject(id, in.bytes(StoredObject.storedLength(id))));
        }
        return new Head(
                generation,
                opening,
                token,
                new Lineage(List.copyOf(openers)),
                mark,
                madeAt,
                serial,
                manifest,
                List.copyOf(snapshots),
                checkpoint,
                hot,
                root,
                carried);
    }

    private static int checksum(byte[] body) {
        var crc = new CRC32C();
        crc.update(body, 0, body.length - Integer.BYTES);
        return (int) crc.getValue();
    }

    static final class Unreadable extends Exception {
        Unreadable(VolumeId volume, String how) {
            super(volume.headKey() + " " + how);
        }

        Ending.StateLost loss() {
            return new Ending.StateLost(String.valueOf(getMessage()));
        }
    }
}
