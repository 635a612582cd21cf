package lamplighter.runner.cgroups;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import lamplighter.runner.process.Program;

/**
 * The input of one command of {@code apps exec}, which ends only when it is closed. A shell holds the pipe open too, and kills the
 * command's cgroup if this process dies. Otherwise the command would take that death for the end of its input, and might run on.
 */
final class ExecInput extends OutputStream {
    private static final String WATCH = """
            if read -r _; then exec >&-; read -r _; fi
            echo 1 >"$1/cgroup.freeze"
            echo 1 >"$1/cgroup.kill"
            """;

    private final Process watcher;
    private final File pipe;
    private final OutputStream out;

    ExecInput(Cgroup command) throws IOException {
        watcher = Program.start(new ProcessBuilder("setsid", "/bin/sh", "-c", WATCH, "sh", command.unified())
                .redirectError(Redirect.DISCARD));
        pipe = new File("/proc/" + watcher.pid() + "/fd/1");
        // No reader stays in this process, so a write fails once the command has gone.
        try (InputStream _ = watcher.getInputStream()) {
            out = new FileOutputStream(pipe);
        } catch (IOException e) {
            watcher.destroyForcibly();
            throw e;
        }
    }

    Redirect readEnd() {
        return Redirect.from(pipe);
    }

    @Override
    public void write(int octet) throws IOException {
        out.write(octet);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        out.write(bytes, offset, length);
    }

    @Override
    public void close() throws IOException {
        out.close();
        watcher.getOutputStream().write('\n');
        watcher.getOutputStream().flush();
    }

    /** For when the command is gone. */
    void discard() throws IOException {
        watcher.destroyForcibly();
        out.close();
    }
}
