package lamplighter.box.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The socket that takes connections to a port of 127.0.0.1, as {@code /proc} shows it. */
record ListeningSocket(String inode) {
    private static final String LISTEN = "0A";

    /** 127.0.0.1 and "any", in both families, as a little-endian kernel prints them. */
    private static final Set<String> ADDRESSES =
            Set.of("0100007F", "00000000", "0000000000000000FFFF00000100007F", "0".repeat(32));

    static Optional<ListeningSocket> on(int port) {
        return find("/proc/net/tcp", port).or(() -> find("/proc/net/tcp6", port));
    }

    /** Listeners come first in the table, so the connections, which may be very many, are not read. */
    private static Optional<ListeningSocket> find(String table, int port) {
        String suffix = ":%04X".formatted(port);
        try (Stream<String> lines = Files.lines(Path.of(table), US_ASCII)) {
            return lines.skip(1)
                    .map(line -> line.strip().split(" +", -1))
                    .takeWhile(fields -> fields[3].equals(LISTEN))
                    .filter(fields -> fields[1].endsWith(suffix) && ADDRESSES.contains(fields[1].replace(suffix, "")))
                    .map(fields -> new ListeningSocket(fields[9]))
                    .findFirst();
        } catch (IOException | UncheckedIOException _) {
            return Optional.empty(); // A kernel without IPv6 has no second table.
        }
    }

    /** True also if the process hides its descriptors, as it can from a guard that is not root. */
    boolean mayBeHeldBy(int pid) {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
            return descriptors.anyMatch(this::mayBe);
        } catch (AccessDeniedException _) {
            return true;
        } catch (IOException | UncheckedIOException _) {
            return false; // It has exited.
        }
    }

    private boolean mayBe(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().equals("socket:[" + inode + "]");
        } catch (IOException e) {
            return e instanceof AccessDeniedException;
        }
    }
}
