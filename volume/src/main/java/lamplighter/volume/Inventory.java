package lamplighter.volume;

import java.util.Collection;
import lamplighter.protocol.kernel.packed.Packer;
import lamplighter.protocol.kernel.packed.Unpacker;

/** The content of a snapshot's object: a root, and every object that it may use. The base of a {@link Manifest} has no root. */
record Inventory(byte[] root, Collection<ObjectId> objects) {
    static Inventory decode(StoredObject stored) {
        var in = new Unpacker(stored.content());
        return new Inventory(in.bytes(in.smallNumber()), Ids.unpack(in));
    }

    byte[] encode() {
        var out = new Packer();
        out.number(root.length);
        out.bytes(root);
        Ids.pack(out, objects);
        return out.toBytes();
    }
}
