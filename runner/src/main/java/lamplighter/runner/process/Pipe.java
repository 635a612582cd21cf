package lamplighter.runner.process;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import lamplighter.runner.linux.Linux;

/**
 * A pipe for a child to write to. The JDK's own is closed when the child exits, so that the child's children die of
 * SIGPIPE, and a child of another user cannot open it as {@code /dev/stdout}. This one lasts as long as any writer does.
 * Its maker closes both descriptors: the one for writing as soon as the child has started.
 */
public record Pipe(int readEnd, int writeEnd) {
    private static final long STACK_BYTES = 256 * 1024;

    public static Pipe open() throws IOException {
        int[] ends = Linux.pipe();
        try {
            // Only a process that has the pipe, or may trace one that has, can name it.
            Files.setPosixFilePermissions(path(ends[1]), PosixFilePermissions.fromString("rw--w--w-"));
        } catch (IOException e) {
            Linux.close(ends[0]);
            Linux.close(ends[1]);
            throw e;
        }
        return new Pipe(ends[0], ends[1]);
    }

    public static void startReader(Runnable reader) throws IOException {
        try {
            Thread.ofPlatform().daemon().name("output").stackSize(STACK_BYTES).start(reader);
        } catch (OutOfMemoryError noThread) {
            throw new IOException(noThread.getMessage(), noThread);
        }
    }

    public Redirect redirect() {
        return Redirect.appendTo(path(writeEnd).toFile());
    }

    static Path path(int descriptor) {
        return Path.of("/proc/self/fd/" + descriptor);
    }
}
