package lamplighter.runner.linux;

import java.util.regex.Pattern;
import lamplighter.s3.CredentialSource;

/** Keeps the secrets that agent and guard were started with from apps of the same user, who may read them in /proc. */
public final class Secrets {
    private static final Pattern KEYS =
            Pattern.compile("AWS_.*(KEY|TOKEN)|AZURE_.*(KEY|SECRET)|IDENTITY_HEADER|LAMPLIGHTER_ADMIN_TOKEN");

    /** Its URL may hold a password. */
    private static final String PROXY = "HTTPS_PROXY";

    private Secrets() {}

    /**
     * {@link System#getenv} still has them, from the JVM's own copy. A child inherits the proxy only if a profile's
     * {@code credential_process} may need that, since the JDK's helper shows what it inherits at every start of an app.
     */
    public static void hide() {
        System.getenv().forEach((name, value) -> {
            if (KEYS.matcher(name).matches()) {
                Linux.blankVariable(name);
            } else if (name.equalsIgnoreCase(PROXY)) {
                Linux.blankVariable(name);
                if (CredentialSource.mayStartAProgram()) {
                    Linux.setVariable(name, value);
                }
            }
        });
    }

    /** Gives that program the proxy, and none of the keys. */
    public static ProcessBuilder withProxy(ProcessBuilder builder) {
        builder.environment().keySet().removeIf(KEYS.asMatchPredicate());
        return builder;
    }
}
