package lamplighter.runner.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** What {@code /proc} shows, beyond {@link ProcessStat}, of how a process will take a stop. No call touches a disk. */
public final class Manners {
    private Manners() {}

    /** Whether it has a handler for the signal. */
    public static boolean catches(int pid, StopSignal signal) {
        return signal.isIn(mask(pid, "SigCgt:"));
    }

    /**
     * Whether it may take the signal with no handler, as tini and mysqld do. It blocks the signal, which does not show while it
     * waits for it. Nor does the call that it waits in, for as long as it wants a CPU, so a parent that runs gets the benefit of the doubt.
     */
    public static boolean mayAwait(int pid, StopSignal signal) {
        String call = Counters.of(Path.of("/proc/" + pid), "wchan").text().strip();
        return call.contains("sigtimedwait")
                || signal.isIn(mask(pid, "SigBlk:"))
                || (call.equals("0") && !ProcessStat.childrenOf(pid).isEmpty());
    }

    static boolean isPending(int pid, StopSignal signal) {
        return signal.isIn(mask(pid, "ShdPnd:"));
    }

    /** From {@code status}, since {@code stat} leaves out the real-time signals. */
    private static long mask(int pid, String name) {
        return status(pid).mask(name);
    }

    private static Counters status(int pid) {
        return Counters.of(Path.of("/proc/" + pid), "status");
    }

    public static boolean isShell(int pid) {
        return program(pid).matches("(a|ba|da|k|mk|z)?sh|busybox");
    }

    /** The name of the file that it executes. Empty if that is hidden. */
    public static String program(int pid) {
        return link(pid, "exe")
                .map(path -> path.substring(path.lastIndexOf('/') + 1))
                .orElse("");
    }

    /** The name of the pipe, socket or file at that descriptor. Empty for a device. */
    public static Optional<String> stream(int pid, int descriptor) {
        return link(pid, "fd/" + descriptor).filter(name -> !name.matches("/dev/(?!shm/).*"));
    }

    /**
     * The {@linkplain #stream streams} that it has open for reading, each with a descriptor.
     *
     * @param searched how many of the lowest descriptors are looked at. Even listing them all would take as long as the process likes.
     */
    public static Map<String, Integer> inputs(int pid, int searched) {
        Map<String, Integer> inputs = new HashMap<>();
        IntStream.range(0, (int) Math.min(searched, status(pid).get("FDSize:")))
                .filter(descriptor -> isReadable(pid, descriptor))
                .forEach(descriptor -> stream(pid, descriptor).ifPresent(name -> inputs.putIfAbsent(name, descriptor)));
        return inputs;
    }

    /** The link has the mode in which the descriptor was opened. */
    private static boolean isReadable(int pid, int descriptor) {
        try {
            return Files.getPosixFilePermissions(
                            Path.of("/proc/" + pid + "/fd/" + descriptor), LinkOption.NOFOLLOW_LINKS)
                    .contains(PosixFilePermission.OWNER_READ);
        } catch (IOException _) {
            return false;
        }
    }

    private static Optional<String> link(int pid, String name) {
        try {
            return Optional.of(
                    Files.readSymbolicLink(Path.of("/proc/" + pid, name)).toString());
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
