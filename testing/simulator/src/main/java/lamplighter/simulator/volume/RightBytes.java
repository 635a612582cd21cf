package lamplighter.simulator.volume;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lamplighter.simulator.check.Violation;
import lamplighter.volume.FetchResult;
import lamplighter.volume.ObjectId;
import lamplighter.volume.OpenResult;
import lamplighter.volume.StoredObject;
import lamplighter.volume.Version;
import lamplighter.volume.View;
import org.jspecify.annotations.Nullable;

/** Whatever is read from a volume is what was written, whatever the damage. It keeps every tree and object that anybody made. */
final class RightBytes {
    private final List<Tree> trees = new ArrayList<>(List.of(Tree.EMPTY));
    private final Map<ObjectId, byte[]> contents = new HashMap<>();

    Tree next(Tree parent, Map<Integer, ObjectId> blocks) {
        trees.add(new Tree(trees.size(), parent, blocks));
        return trees.getLast();
    }

    void added(ObjectId id, byte[] content) {
        if (contents.put(id, content) != null) {
            throw new Violation(RightBytes.class, "two objects are called " + id);
        }
    }

    /** Whether the key is that of an object of the file system's. */
    boolean wasAdded(String key) {
        return contents.containsKey(
                ObjectId.parse(key.substring(Site.VOLUME.prefix().length())));
    }

    Tree treeOf(Version version) {
        byte[] root = version.root();
        int number = root.length == Integer.BYTES ? ByteBuffer.wrap(root).getInt() : 0;
        if (number < 0
                || number >= trees.size()
                || !Arrays.equals(trees.get(number).root(), root)) {
            throw new Violation(RightBytes.class, "nobody wrote the root " + Arrays.toString(root));
        }
        return trees.get(number);
    }

    void fetched(ObjectId id, FetchResult result) {
        if (result instanceof FetchResult.Fetched(StoredObject object)
                && (object.bytes().length != StoredObject.storedLength(id)
                        || !Arrays.equals(object.content(), contents.get(id)))) {
            throw new Violation(RightBytes.class, id + " was read with other bytes than were written");
        }
    }

    void opened(OpenResult.Opened opened, @Nullable View seen) {
        if (opened.unchanged() && (seen == null || !treeOf(seen).equals(treeOf(opened.volume())))) {
            throw new Violation(RightBytes.class, "an early run was kept, though the volume had changed");
        }
    }
}
