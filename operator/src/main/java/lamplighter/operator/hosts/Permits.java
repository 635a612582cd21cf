package lamplighter.operator.hosts;

/**
 * What the operator allows an addition to do.
 *
 * @param replace to take a hostname from another app
 * @param adopt to give a hostname to whichever app has the name now, and so to its state, whatever id the assignment has
 * @param startEmpty to make an app under an id that a rebuilt cluster lacks. That gives no hostname another app's state.
 * @param newApps when an app that is named, and does not exist, is made. Its name may be mistyped, or its sign-up refused.
 */
public record Permits(boolean replace, boolean adopt, boolean startEmpty, NewApps newApps) {
    /** Each allows less than the one before. */
    public enum NewApps {
        ALWAYS,
        /** Not for a hostname that another app serves, even by a wildcard, unless the assignment has an id. */
        FOR_NEW_HOSTNAMES,
        /** Nor if every box lacks a default app, so that an app with no definition cannot run. */
        IF_THEY_CAN_RUN,
        NEVER
    }

    public Permits(boolean replace, boolean adopt, boolean startEmpty) {
        this(replace, adopt, startEmpty, NewApps.ALWAYS);
    }

    public Permits(boolean replace, boolean adopt) {
        this(replace, adopt, false);
    }

    /**
     * For {@code hosts add}.
     *
     * @param hasId whether the app is named by its id too, so that no other will do
     * @throws IllegalArgumentException if that app is to be made
     */
    public static Permits forOneApp(boolean replace, boolean hasId, boolean createApp) {
        if (hasId && createApp) {
            throw new IllegalArgumentException("an app that is named by its id cannot be created");
        }
        return new Permits(
                replace, !hasId, false, hasId ? NewApps.NEVER : createApp ? NewApps.ALWAYS : NewApps.IF_THEY_CAN_RUN);
    }

    public static Permits forImport(boolean replace, boolean adopt, boolean startEmpty, boolean createApp) {
        return new Permits(replace, adopt, startEmpty, createApp ? NewApps.ALWAYS : NewApps.FOR_NEW_HOSTNAMES);
    }

    /** For an operator who names the app now. A file may have been written when the name was another customer's. */
    public static Permits naming(boolean replace) {
        return new Permits(replace, true);
    }
}
