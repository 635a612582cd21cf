package lamplighter.operator.backup;

import lamplighter.operator.volumes.ObjectFiles;
import lamplighter.protocol.state.app.AppId;
import lamplighter.volume.ObjectId;
import lamplighter.volume.StoredObject;

/** The objects of one app's volume, as a backup has them. */
record ArchivedObjects(Archive archive, AppId app) implements ObjectFiles {
    @Override
    public void write(StoredObject object) {
        archive.write(Manifest.objectFile(app, object.id()), object.bytes());
    }

    @Override
    public byte[] read(ObjectId id) {
        String name = Manifest.objectFile(app, id);
        var object =
                new StoredObject(id, archive.read(name).orElseThrow(() -> BackupReader.damaged(name + " is missing")));
        if (!object.isIntact()) {
            throw BackupReader.damaged(name + " does not match its checksums");
        }
        return object.content();
    }

    @Override
    public void delete(ObjectId id) {
        archive.delete(Manifest.objectFile(app, id));
    }
}
