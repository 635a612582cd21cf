package lamplighter.operator.hosts;

/**
 * What the operator allows an addition to do.
 *
 * @param replace to take a hostname from another app
 * @param adopt to give a hostname to whichever app has the name now, and so to its state, whatever id the assignment has
 * @param startEmpty to make an app under an id that a rebuilt cluster lacks. That gives no hostname another app's state.
 */
public record Permits(boolean replace, boolean adopt, boolean startEmpty) {
    public Permits(boolean replace, boolean adopt) {
        this(replace, adopt, false);
    }

    /** For an operator who names the app now. A file may have been written when the name was another customer's. */
    public static Permits naming(boolean replace) {
        return new Permits(replace, true);
    }
}
