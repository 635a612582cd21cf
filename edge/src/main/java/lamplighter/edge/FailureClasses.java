package lamplighter.edge;

import java.util.List;
import lamplighter.protocol.routing.Decision;

/**
 * The classes that the request path first meets when a box dies. The JVM cannot compile a branch that needs a class which
 * is not initialised, and compiles the path again when it is taken, just when CPU is shortest. To find them, run a drill
 * with {@code -Xlog:deoptimization=debug} and look for "unloaded" and "uninitialized" (journal/deaths-at-peak.md).
 */
final class FailureClasses {
    private static final List<String> NAMES = List.of(
            Decision.Hold.class.getName(),
            Decision.Refuse.class.getName(),
            "io.netty.channel.unix.Errors$NativeIoException",
            "java.util.HashMap$TreeNode");

    private FailureClasses() {}

    static void initialise() {
        for (String name : NAMES) {
            try {
                Class.forName(name);
            } catch (ClassNotFoundException e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
