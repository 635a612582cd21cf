package lamplighter.volume.tree;

/** A user and a group, as the container knows them. */
public record Owner(int uid, int gid) {
    public static final Owner ROOT = new Owner(0, 0);
}
