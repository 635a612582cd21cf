package lamplighter.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lamplighter.keeper.fuse.Ids;

/**
 * User and mount namespaces like a container's. Mounts are made only in here, and only its processes touch them: a JVM that waited for
 * its own file system could not exit.
 */
final class Sandbox implements AutoCloseable {
    final Ids ids;

    /** For scratch files and the tests' scripts. It belongs to the sandbox's root. */
    final Path home;

    private final Process holder;
    private final List<Process> scripts = new ArrayList<>();

    /** A script that is running. */
    record Script(Process process, Path output) {
        /** Waits for it to succeed, and returns what it printed. */
        String result() {
            assertThat(exitCode()).as(this::printed).isZero();
            return printed();
        }

        int exitCode() {
            try {
                assertThat(process.waitFor(Machine.PATIENCE.toSeconds(), SECONDS))
                        .as("the script has ended")
                        .isTrue();
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            return process.exitValue();
        }

        String printed() {
            try {
                return new String(Files.readAllBytes(output), UTF_8).strip();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    Sandbox(Path home, int firstId) throws IOException {
        this.home = Files.createDirectory(home);
        ids = new Ids(firstId, 65536);
        Files.setAttribute(home, "unix:uid", firstId);
        Files.setAttribute(home, "unix:gid", firstId);
        for (String script : List.of(
                "random_calls.py",
                "bank.py",
                "without_sync.py",
                "overtaking.py",
                "cached_queries.py",
                "shared_page.py")) {
            try (var source = Sandbox.class.getResourceAsStream(script)) {
                Files.copy(source, home.resolve(script));
            }
        }
        holder = new ProcessBuilder("unshare", "--user", "--mount", "sh", "-c", "echo; exec cat")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(holder.getInputStream().read())
                .as("the namespaces were made")
                .isEqualTo('\n');
        for (String map : List.of("uid_map", "gid_map")) {
            Files.writeString(Path.of("/proc/" + holder.pid(), map), "0 " + firstId + " " + ids.count());
        }
    }

    String namespace() {
        return "/proc/" + holder.pid() + "/ns/mnt";
    }

    /** Runs it with {@code sh -e}, as the sandbox's root, in that folder. {@code $HOME} is {@link #home}. */
    Script start(Path folder, String script) {
        try {
            Path output = Files.createTempFile(home, "output", "");
            var builder = new ProcessBuilder(
                    "nsenter",
                    "--user",
                    "--mount",
                    "-t" + holder.pid(),
                    "sh",
                    "-ec",
                    "umask 22; cd \"$0\"\n" + script,
                    "" + folder);
            builder.environment().put("HOME", home.toString());
            builder.environment().put("PATH", "/usr/bin:/bin:/usr/sbin:/usr/local/bin");
            builder.environment().put("LC_ALL", "C");
            scripts.add(builder.redirectErrorStream(true)
                    .redirectOutput(output.toFile())
                    .start());
            return new Script(scripts.getLast(), output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String run(String script) {
        return start(home, script).result();
    }

    /** Its mounts go with it. */
    @Override
    public void close() {
        for (Process script : scripts.stream().filter(Process::isAlive).toList()) {
            script.descendants().forEach(ProcessHandle::destroyForcibly);
            script.destroyForcibly();
        }
        holder.destroyForcibly().onExit().join();
    }
}
