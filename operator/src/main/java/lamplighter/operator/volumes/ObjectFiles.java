package lamplighter.operator.volumes;

import lamplighter.volume.ObjectId;
import lamplighter.volume.StoredObject;

/** Where the objects of a copied volume are kept. Calls may block, and what they throw fails the command. */
public interface ObjectFiles {
    void write(StoredObject object);

    /** Its content. */
    byte[] read(ObjectId id);

    void delete(ObjectId id);
}
