package lamplighter.cli.up;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lamplighter.runner.process.Program;

/** Containers' root folders for {@code up}. They are made of the machine's own programs, so nothing is downloaded. */
final class SampleImage {
    static final String COMMAND = "busybox httpd -f -p 8080 -h /www";

    private SampleImage() {}

    /** The demo app's counter. Returns the flags with which a box runs it. */
    static List<String> writeCounter(Path root) throws IOException, InterruptedException {
        write(root, "counter.sh");
        return List.of("--app-image", "rootfs:" + root, "--image-command", COMMAND);
    }

    /** One that keeps a SQLite database in {@code /data}. False if the machine has no {@code sqlite3}. */
    static boolean writeGuestbook(Path root) throws IOException, InterruptedException {
        Optional<String> sqlite = Program.find("sqlite3");
        if (sqlite.isEmpty()) {
            return false;
        }
        write(root, "guestbook.sh");
        program(root.resolve("bin/sqlite3"), Files.readAllBytes(Path.of(sqlite.get())));
        Process ldd = new ProcessBuilder("ldd", sqlite.get()).start();
        Matcher library = Pattern.compile("/(\\S+) \\(0x")
                .matcher(new String(ldd.getInputStream().readAllBytes(), UTF_8));
        while (library.find()) {
            // The loader must lie where the program names it. It finds the others in /lib.
            Path source = Path.of("/", library.group(1));
            byte[] content = Files.readAllBytes(source);
            program(
                    root.resolve(
                            source.getFileName().toString().startsWith("ld-")
                                    ? library.group(1)
                                    : "lib/" + source.getFileName()),
                    content);
        }
        return true;
    }

    private static void write(Path root, String cgi) throws IOException, InterruptedException {
        if (!Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)) {
            throw new IllegalStateException("only root can run containers");
        }
        Path busybox = Path.of(Program.find("busybox").orElseThrow(SampleImage::needsBusybox));
        program(root.resolve("bin/busybox"), Files.readAllBytes(busybox));
        Files.deleteIfExists(root.resolve("bin/sh"));
        Files.createSymbolicLink(root.resolve("bin/sh"), Path.of("busybox"));
        try (InputStream script = Objects.requireNonNull(SampleImage.class.getResourceAsStream(cgi))) {
            program(root.resolve("www/cgi-bin/index.cgi"), script.readAllBytes());
        }
        if (new ProcessBuilder(busybox.toString(), "chroot", root.toString(), "/bin/sh", "-c", ":")
                        .start()
                        .waitFor()
                != 0) {
            throw needsBusybox();
        }
    }

    private static IllegalStateException needsBusybox() {
        return new IllegalStateException("the sample image is made of a statically linked busybox. On Debian:"
                + " apt install busybox-static. Or name an image with --app-image");
    }

    private static void program(Path file, byte[] content) throws IOException {
        Files.createDirectories(Objects.requireNonNull(file.getParent()));
        Files.setPosixFilePermissions(Files.write(file, content), PosixFilePermissions.fromString("rwxr-xr-x"));
    }
}
