package lamplighter.box.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What {@code /proc/PID/stat} says of a process.
 *
 * @param startTicks when it was forked, in clock ticks since the boot
 */
record ProcessStat(int pid, String name, int parent, long startTicks) {
    private static final String SELF = Long.toString(ProcessHandle.current().pid());

    /** Empty if the process is gone. */
    static Optional<ProcessStat> of(int pid) {
        String text;
        try {
            text = Files.readString(Path.of("/proc", Integer.toString(pid), "stat"), ISO_8859_1);
        } catch (IOException gone) {
            return Optional.empty();
        }
        // A process chooses its name, brackets and line breaks included.
        int nameEnds = text.lastIndexOf(')');
        if (nameEnds < 0) {
            return Optional.empty();
        }
        String name = text.substring(text.indexOf('(') + 1, nameEnds).replaceAll("[^ -~]", "?");
        String[] fields = text.substring(nameEnds + 2).split(" ", -1);
        return Optional.of(new ProcessStat(pid, name, Integer.parseInt(fields[1]), Long.parseLong(fields[19])));
    }

    /** Every process, highest id first: apps are mostly younger than the rest of the machine. */
    static List<Integer> allIds() throws IOException {
        String[] entries = new File("/proc").list();
        // Without our own entry, it is not the real thing, and finding no app there would prove nothing.
        if (entries == null || !List.of(entries).contains(SELF)) {
            throw new IOException("/proc cannot be listed");
        }
        List<Integer> ids = new ArrayList<>(entries.length);
        for (String entry : entries) {
            if (Character.isDigit(entry.charAt(0))) {
                ids.add(Integer.valueOf(entry));
            }
        }
        return ids.reversed();
    }
}
