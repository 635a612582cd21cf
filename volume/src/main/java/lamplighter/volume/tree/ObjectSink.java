package lamplighter.volume.tree;

import lamplighter.volume.ObjectId;

/** Where a tree's objects go. */
public interface ObjectSink {
    /** Begins to store a new object, which can be read back at once. */
    ObjectId add(byte[] body);

    /** The tree, as it is from now on, does not need that object. */
    void drop(ObjectId object);
}
