package lamplighter.node.upgrade;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.lang.reflect.Field;
import lamplighter.node.SystemCall;

/**
 * The JDK starts every program through a helper in its own folder, which an upgrade of the JDK removes or replaces. Its other way is to
 * fork, and a fork stops the whole JVM for as long as any starved process holds the kernel's lock on a shared library's mappings. See
 * journal/kernel-locks.md.
 */
final class SpawnHelper {
    private SpawnHelper() {}

    /** Holds the helper open, and has the JDK run it from there. The JDK has no setting for that, so the launcher opens its package. */
    static void keep() throws IOException, ReflectiveOperationException {
        Field field = Class.forName("java.lang.ProcessImpl").getDeclaredField("helperpath");
        if (!field.trySetAccessible()) {
            throw new IllegalAccessException("this JVM was not started by the launcher");
        }
        var helper = SystemCall.open(System.getProperty("java.home") + "/lib/jspawnhelper");
        byte[] path = ("/proc/self/fd/" + helper.number() + "\0").getBytes(US_ASCII);
        System.arraycopy(path, 0, field.get(null), 0, path.length);
    }
}
