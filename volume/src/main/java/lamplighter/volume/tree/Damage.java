package lamplighter.volume.tree;

/** An index does not describe a sound tree. Nothing of it is used. */
public final class Damage extends Exception {
    Damage(String message) {
        super(message);
    }

    Damage(RuntimeException cause) {
        super("it cannot be read: " + cause, cause);
    }

    static void when(boolean condition, String message) throws Damage {
        if (condition) {
            throw new Damage(message);
        }
    }
}
