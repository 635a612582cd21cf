package lamplighter.box;

import static lamplighter.runner.container.ContainerSpec.LEAST;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import lamplighter.node.Parsing;
import lamplighter.node.SizeConverter;
import lamplighter.protocol.state.app.Words;
import lamplighter.runner.container.ContainerSettings;
import lamplighter.runner.container.ContainerSpec;
import lamplighter.runner.image.ImageRef;
import lamplighter.runner.network.Destination;
import lamplighter.runner.network.Firewall;
import lamplighter.runner.process.Program;
import lamplighter.runner.run.Limits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of a box that runs containers. A bad one is an {@link IllegalArgumentException}. */
final class ContainerOptions {
    private static final Limits USUAL = new Limits(512 << 20, 1, 512);

    private static final String INIT = "catatonit";
    private static final List<String> TOOLS = List.of(
            INIT,
            "curl",
            "bwrap",
            "zstd",
            "openssl",
            "skopeo",
            "umoci",
            "nft",
            "iptables",
            "unshare",
            "nsenter",
            "setpriv");

    @Option(
            names = "--app-runtime",
            paramLabel = "PROGRAM",
            description = "Runs each app as a container, with runc or another OCI runtime.")
    private @Nullable String runtime;

    @Option(
            names = "--app-image",
            paramLabel = "REF",
            description =
                    "For apps that name none: a registry's reference, oci:DIR[:TAG] or rootfs:DIR. In it, {app} stands for"
                            + " the app's name and {id} for its id.")
    private @Nullable String image;

    @Option(
            names = "--app-image-dir",
            paramLabel = "DIR",
            description =
                    "Lets definitions name oci: and rootfs: images in or beneath this folder. Repeatable (default: none).")
    private List<Path> imageFolders = new ArrayList<>();

    @Option(
            names = "--image-command",
            paramLabel = "WORDS",
            description = "Replaces the image's entry point and command. Quotes keep a word whole; there is no shell.")
    private @Nullable String command;

    @Option(
            names = "--app-memory",
            paramLabel = "SIZE",
            converter = SizeConverter.class,
            description =
                    "Each container's memory unless its app says, of which its files may take half (default: 512MiB).")
    private @Nullable Long memory;

    @Option(
            names = "--app-cpu",
            paramLabel = "CORES",
            description = "The most CPU for each container unless its app says (default: 1).")
    private @Nullable Double cores;

    @Option(
            names = "--app-processes",
            paramLabel = "N",
            description = "The most processes and threads in each container (default: 512).")
    private @Nullable Integer processes;

    @Option(
            names = "--app-deny",
            paramLabel = "IP[/BITS][:PORT]",
            split = ",",
            converter = DestinationConverter.class,
            description =
                    "Keeps containers from these too, beside private, link-local and the machine's own addresses.")
    private List<Destination> denied = new ArrayList<>();

    @Option(
            names = "--app-allow",
            paramLabel = "IP[/BITS][:PORT]",
            split = ",",
            converter = DestinationConverter.class,
            description = "Lets containers reach these all the same.")
    private List<Destination> allowed = new ArrayList<>();

    /** Whether the apps are containers. */
    boolean areAsked() {
        boolean hasDetail = Stream.of(image, command, memory, cores, processes).anyMatch(Objects::nonNull);
        if (runtime == null && (hasDetail || !denied.isEmpty() || !allowed.isEmpty() || !imageFolders.isEmpty())) {
            throw new IllegalArgumentException("--app-image, --app-image-dir, --image-command, --app-memory, --app-cpu,"
                    + " --app-processes, --app-deny and --app-allow go only with --app-runtime");
        }
        return runtime != null;
    }

    /** Finds now what every wake would fail for. */
    ContainerSettings settings(Path data) throws IOException {
        ContainerSpec defaults = defaults();
        if (!Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)) {
            throw new IllegalArgumentException("--app-runtime needs the agent to run as root");
        }
        List<String> missing =
                TOOLS.stream().filter(tool -> Program.find(tool).isEmpty()).toList();
        if (!missing.isEmpty()) {
            throw new IllegalArgumentException(
                    "--app-runtime needs " + String.join(", ", missing)
                            + " on the PATH. On Debian: apt install runc catatonit curl bubblewrap zstd openssl skopeo umoci nftables iptables");
        }
        return new ContainerSettings(
                forEveryUser(AppOptions.program("--app-runtime", Objects.requireNonNull(runtime))),
                Program.find(INIT).orElseThrow(),
                data.toAbsolutePath().resolve("images").toString(),
                imageFolders(),
                defaults,
                new Firewall(allowed, denied));
    }

    List<String> imageFolders() {
        // An empty one, as from a variable that is not set, would be the working folder.
        if (imageFolders.contains(Path.of(""))) {
            throw new IllegalArgumentException("--app-image-dir needs a folder");
        }
        return imageFolders.stream()
                .map(folder -> folder.toAbsolutePath().toString())
                .toList();
    }

    boolean hasDefaultImage() {
        return image != null;
    }

    ContainerSpec defaults() {
        if (image == null && command != null) {
            throw new IllegalArgumentException("--image-command goes only with --app-image");
        }
        var limits = new Limits(
                Objects.requireNonNullElse(memory, USUAL.memoryBytes()),
                Objects.requireNonNullElse(cores, USUAL.cores()),
                Objects.requireNonNullElse(processes, USUAL.processes()));
        require(limits.memoryBytes() >= LEAST.memoryBytes(), "--app-memory", (LEAST.memoryBytes() >> 20) + "MiB");
        require(Double.isFinite(limits.cores()) && limits.cores() >= LEAST.cores(), "--app-cpu", LEAST.cores());
        require(limits.processes() >= LEAST.processes(), "--app-processes", LEAST.processes());
        if (image == null) {
            return new ContainerSpec("", List.of(), limits);
        }
        var spec = new ContainerSpec(ImageRef.absolute(image), words(Objects.requireNonNullElse(command, "")), limits);
        if (sample(spec) instanceof ImageRef.Folder && spec.command().isEmpty()) {
            throw new IllegalArgumentException(
                    "--app-image rootfs:DIR needs --image-command, since a folder names no command");
        }
        return spec;
    }

    private static ImageRef sample(ContainerSpec spec) {
        try {
            return ImageRef.parse(spec.forApp("app", "id").image());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("--app-image: " + e.getMessage(), e);
        }
    }

    /** The runtime runs under each container's own ids. */
    private static String forEveryUser(String program) throws IOException {
        Path real = Path.of(program).toRealPath();
        for (Path step = real; step != null; step = step.getParent()) {
            if (!Files.getPosixFilePermissions(step).contains(PosixFilePermission.OTHERS_EXECUTE)) {
                throw new IllegalArgumentException(
                        "--app-runtime is run without privileges, so every user needs the x permission on " + step);
            }
        }
        return real.toString();
    }

    private static void require(boolean isEnough, String flag, Object least) {
        if (!isEnough) {
            throw new IllegalArgumentException(flag + " must be at least " + least);
        }
    }

    private static List<String> words(String text) {
        try {
            return Words.of(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("--image-command: " + e.getMessage(), e);
        }
    }

    static final class DestinationConverter extends Parsing<Destination> {
        DestinationConverter() {
            super(Destination::parse);
        }
    }
}
