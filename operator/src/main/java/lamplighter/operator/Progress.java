package lamplighter.operator;

/** Hears, on the protocol thread, how far a long action has come. */
@FunctionalInterface
public interface Progress {
    Progress NONE = (_, _, _) -> {};

    void update(String stage, long done, long total);
}
