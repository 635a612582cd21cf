package lamplighter.volume;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import lamplighter.protocol.kernel.packed.Packer;
import lamplighter.protocol.kernel.packed.Unpacker;

/** Packs a list of ids. An id of the same opening as the one before it takes about six bytes. */
final class Ids {
    private Ids() {}

    static void pack(Packer out, Collection<ObjectId> ids) {
        out.number(ids.size());
        ObjectId last = null;
        for (ObjectId id : ids) {
            boolean sameOpening = last != null && last.opening() == id.opening() && last.token() == id.token();
            out.number(id.serial() * 2L + (sameOpening ? 0 : 1));
            if (!sameOpening) {
                out.number(id.opening());
                out.fixed(id.token(), Long.BYTES);
            }
            out.number(id.length());
            last = id;
        }
    }

    static List<ObjectId> unpack(Unpacker in) {
        List<ObjectId> ids = new ArrayList<>();
        int opening = 0;
        long token = 0;
        for (int left = in.smallNumber(); left > 0; left--) {
            long first = in.number();
            if (first % 2 == 1) {
                opening = in.smallNumber();
                token = ByteBuffer.wrap(in.bytes(Long.BYTES)).getLong();
            }
            ids.add(new ObjectId(opening, Math.toIntExact(first / 2), token, in.smallNumber()));
        }
        return ids;
    }
}
