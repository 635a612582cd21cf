package lamplighter.keeper.fuse;

import lamplighter.volume.tree.Errno;
import lamplighter.volume.tree.Owner;
import lamplighter.volume.tree.Refusal;

/**
 * The machine's ids for a container's users and groups. They differ from run to run, so the tree has only the container's own.
 *
 * @param first what the container's root is to the machine
 */
public record Ids(int first, int count) {
    /** What Linux shows for an id that a namespace lacks. */
    private static final int NOBODY = 65534;

    /** A stored id that this container lacks must not become one of another container's. */
    int outside(int id) {
        return first + (id < count ? id : Math.min(NOBODY, count - 1));
    }

    int inside(int machineId) throws Refusal {
        Refusal.when(!has(machineId), Errno.EINVAL);
        return machineId - first;
    }

    /** What the machine's own root makes or owns belongs to the container's. */
    public Owner owner(int uid, int gid) {
        return new Owner(has(uid) ? uid - first : 0, has(gid) ? gid - first : 0);
    }

    private boolean has(int machineId) {
        return Integer.compareUnsigned(machineId - first, count) < 0;
    }
}
