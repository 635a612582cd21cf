package lamplighter.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Pattern;

/** A link to a launcher, through which a node is started. A test installs another release by pointing it elsewhere. */
public record Installed(Path link) {
    private static final String REAL = System.getProperty("lamplighter.launcher");

    /** It leads to this build at first. */
    public static Installed in(Path dir, String name) throws IOException {
        var installed = new Installed(dir.resolve(name + "-launcher"));
        installed.installThisBuild();
        return installed;
    }

    /** For {@link Cluster#boxUnder} and {@link Cluster#edgeUnder}. */
    public List<String> wrapper() {
        return List.of("/bin/sh", "-c", "shift; exec \"$0\" \"$@\"", link.toString());
    }

    public void installThisBuild() throws IOException {
        Files.deleteIfExists(link);
        Files.createSymbolicLink(link, Path.of(REAL).toAbsolutePath());
    }

    /** @param script finds this build's launcher in {@code $real} */
    public void install(String script) throws IOException {
        Files.delete(link);
        Files.writeString(link, "#!/bin/sh\nreal='%s'\n%s\n".formatted(REAL, script));
        Files.setPosixFilePermissions(link, PosixFilePermissions.fromString("rwx------"));
    }

    /** Sends SIGUSR2, and returns the process that has taken over. */
    public static ProcessHandle upgrade(Daemon node) {
        int before = successors(node).size();
        int logged = node.log().length();
        node.signal("USR2");
        await().atMost(Cluster.PATIENCE)
                .failFast(() -> assertThat(node.log().substring(logged)).doesNotContain("the upgrade failed"))
                .until(() -> successors(node).size() > before);
        return ProcessHandle.of(successors(node).getLast()).orElseThrow();
    }

    public static List<Long> successors(Daemon node) {
        return Pattern.compile("process (\\d+) has taken over")
                .matcher(node.log())
                .results()
                .map(found -> Long.valueOf(found.group(1)))
                .toList();
    }
}
