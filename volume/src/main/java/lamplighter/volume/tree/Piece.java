package lamplighter.volume.tree;

import lamplighter.volume.ObjectId;

/** Part of a read that is not in memory: bytes of an object, and where they belong among those that were asked for. */
public record Piece(ObjectId object, int offset, int length, int position) {}
