package lamplighter.box.process;

import java.util.regex.Pattern;

/** Keeps the secrets that agent and guard were started with from apps of the same user, who may read them in /proc. */
public final class Secrets {
    private static final Pattern NAMES = Pattern.compile("AWS_.*(KEY|TOKEN)|LAMPLIGHTER_ADMIN_TOKEN|(?i:HTTPS_PROXY)");

    private Secrets() {}

    /** {@link System#getenv} still has them, from the JVM's own copy. A child that is started later inherits none. */
    public static void hide() {
        System.getenv().keySet().stream().filter(NAMES.asMatchPredicate()).forEach(Linux::blankVariable);
    }
}
