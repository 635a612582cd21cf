package lamplighter.runner.tools;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A process that is root in namespaces of its own, and nobody to the machine. It waits there until it is told to execute
 * its command, and exits if the guard does first.
 */
public final class UserNamespace {
    /** Only a process outside can map the ids, so the shell reports and waits before it takes them, and again before its command. */
    private static final String AWAIT = "echo && read -r _ && exec \"$@\"";

    private UserNamespace() {}

    /** Comes before a line from {@link #builder}, and makes the user and network namespaces. It takes the kernel's lock on links, so it must not be starved. */
    public static List<String> maker() throws IOException {
        var line = new ArrayList<>(EmptyNetwork.entrance());
        line.addAll(List.of("unshare", "--user", "--keep-caps", "--net"));
        return line;
    }

    /** @param namespaces flags of {@code unshare}, for the others */
    public static ProcessBuilder builder(List<String> namespaces, List<String> command) {
        var line = new ArrayList<>(List.of("unshare"));
        line.addAll(namespaces);
        line.addAll(List.of("sh", "-c", AWAIT, "sh"));
        // The first process of a PID namespace ignores some of the kernel's kills, but never the one for its parent's
        // death.
        line.addAll(
                List.of("setpriv", "--pdeathsig=KILL", "--reuid=0", "--regid=0", "--clear-groups", "--inh-caps=-all"));
        line.addAll(List.of("sh", "-c", AWAIT, "sh"));
        line.addAll(command);
        return withoutSecrets(line);
    }

    /** Runs the command as root in the namespaces that a process from {@link #builder} has made. */
    public static ProcessBuilder joining(long pid, List<String> command) {
        var line = new ArrayList<>(List.of("nsenter", "--target=" + pid, "--user", "--net", "--mount"));
        line.addAll(List.of("--pid=/proc/" + pid + "/ns/pid_for_children", "--"));
        line.addAll(command);
        return withoutSecrets(line);
    }

    /** With none of the box's variables, and outside its working folder. */
    private static ProcessBuilder withoutSecrets(List<String> command) {
        var builder = new ProcessBuilder(new ArrayList<>(command))
                .directory(Path.of("/").toFile());
        builder.environment().keySet().retainAll(List.of("PATH"));
        return builder;
    }

    /** Reads a byte of the process's standard output. */
    public interface Report {
        /** False if it has ended. */
        boolean await() throws IOException;
    }

    /** Gives the ids to a process from {@link #builder}, and waits until it has taken them. */
    public static void enter(Process process, IdRange ids, Report report) throws IOException {
        awaitReport(report);
        for (String map : List.of("uid_map", "gid_map")) {
            Files.writeString(Path.of("/proc/" + process.pid(), map), "0 " + ids.first() + " " + IdRange.SIZE);
        }
        proceed(process);
        awaitReport(report);
    }

    /** After {@link #enter}, lets it execute its command. */
    public static void proceed(Process process) throws IOException {
        process.getOutputStream().write('\n');
        process.getOutputStream().flush();
    }

    private static void awaitReport(Report report) throws IOException {
        if (!report.await()) {
            throw new IOException("namespaces could not be made; the box's log has the reason");
        }
    }
}
