package lamplighter.node.upgrade;

import static java.lang.System.Logger.Level.DEBUG;
import static java.util.Objects.requireNonNullElse;
import static lamplighter.node.SystemCall.PR_SET_CHILD_SUBREAPER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import lamplighter.node.SystemCall;

/** The release on disk, which may be replaced while this process runs. */
public final class Installation {
    private static final System.Logger LOG = System.getLogger(Installation.class.getName());
    private static final int MFD_CLOEXEC = 1;
    private static final Path OPEN_FILES = Path.of("/proc/self/fd");

    private Installation() {}

    /** The path by which this process was started. Its links are followed anew each time. */
    public static String launcher() {
        return System.getProperty("lamplighter.installed", "lamplighter");
    }

    public static String runningRelease() {
        return requireNonNullElse(Installation.class.getPackage().getImplementationVersion(), "dev");
    }

    /**
     * The JVM loads a class at its first use, which may be after the jars were replaced. So this opens them all, which does for
     * files that are removed or renamed. It also swaps Lamplighter's own for copies in memory, since {@code cp} would write another
     * build over them. A library's name changes with its content.
     */
    public static void keepOwnCode() {
        var _ = ClassLoader.getSystemResource("in-no-jar");
        try (var descriptors = Files.list(OPEN_FILES)) {
            SpawnHelper.keep();
            for (Path descriptor : descriptors.filter(Installation::isOwnJar).toList()) {
                try (var copy = SystemCall.MEMFD_CREATE.descriptor("lamplighter.jar", MFD_CLOEXEC);
                        var bytes = Files.newOutputStream(OPEN_FILES.resolve(Integer.toString(copy.number())))) {
                    Files.copy(descriptor, bytes);
                    SystemCall.DUP3.call(
                            copy.number(),
                            Integer.valueOf(descriptor.getFileName().toString()),
                            SystemCall.O_CLOEXEC);
                }
            }
        } catch (IOException | ReflectiveOperationException e) {
            LOG.log(DEBUG, () -> "cannot keep a copy of this release's code: " + e);
        }
    }

    private static boolean isOwnJar(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().matches(".*/lamplighter[^/]*\\.jar");
        } catch (IOException _) {
            return false; // It has just been closed.
        }
    }

    /** With the environment that this process was given. */
    static Process start(List<String> arguments, Map<String, String> variables) throws IOException {
        SystemCall.PRCTL.call(PR_SET_CHILD_SUBREAPER, 1); // Every later process stays a descendant of the first.
        var builder = new ProcessBuilder(launcher()).inheritIO();
        builder.command().addAll(arguments);
        Map<String, String> environment = builder.environment();
        environment.putAll(variables);
        environment.remove("LAMPLIGHTER_BUILD"); // It ties a checkout's children to the running build.
        String locale = System.getProperty("lamplighter.LC_ALL");
        if (locale != null) {
            environment.compute("LC_ALL", (_, _) -> locale.isEmpty() ? null : locale);
        }
        try {
            return builder.start();
        } catch (OutOfMemoryError noThread) {
            throw new IOException(noThread.getMessage(), noThread);
        }
    }
}
