package lamplighter.runner.cgroups;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Keeps a runtime's own pipes from breaking. runc copies a command's input through a pipe, and passes on every signal that it gets. So
 * a command that closed its input would die of the SIGPIPE for runc's next write. With a spare reader that write only waits.
 */
final class SpareReaders {
    private static final Set<String> STANDARD_STREAMS = Set.of("0", "1", "2");

    private final List<InputStream> readers = new ArrayList<>();
    private boolean isClosed;

    /** Opens each pipe that the process has made, and writes to. It never reads them. */
    synchronized void addFor(long runtime) {
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/" + runtime + "/fd"))) {
            descriptors.forEach(this::add);
        } catch (IOException | DirectoryIteratorException _) {
            // The runtime has ended.
        }
    }

    private void add(Path descriptor) {
        try {
            if (!isClosed
                    && !STANDARD_STREAMS.contains(descriptor.getFileName().toString())
                    && Files.readSymbolicLink(descriptor).toString().startsWith("pipe:")
                    && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
                            .contains(PosixFilePermission.OWNER_WRITE)) {
                readers.add(Files.newInputStream(descriptor));
            }
        } catch (IOException _) {
            // The runtime has closed that descriptor, so it cannot write to it.
        }
    }

    synchronized void close() throws IOException {
        isClosed = true;
        for (InputStream reader : readers) {
            reader.close();
        }
    }
}
