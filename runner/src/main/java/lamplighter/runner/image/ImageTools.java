package lamplighter.runner.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import lamplighter.runner.tools.IdRange;
import lamplighter.runner.tools.Tool;

/** The calls to skopeo, which fetches and verifies, and to umoci, which unpacks. All of them block. */
final class ImageTools {
    private static final Duration ANSWER_TIME = Duration.ofSeconds(20);
    private static final Duration WORK_TIME = Duration.ofMinutes(10);
    private static final String DOCKERS_INDEX = "application/vnd.docker.distribution.manifest.list.v2+json";

    /**
     * In one process, since each fork of the guard costs as much as a tool's start. A tool dies with the shell, as that does with the guard.
     * The kernel lets nobody write a file whose owner or group the container lacks. Folders that a layer leaves out get their mode from the umask.
     */
    private static final String UNPACK = """
            umask 022
            tool() { setpriv --pdeathsig=KILL -- "$@" || exit; }
            tool umoci --log=error raw unpack --image "$0" ../rootfs
            tool find ../rootfs -uid +%1$d -exec chown -h %2$d {} + , -gid +%1$d -exec chgrp -h %2$d {} +
            """.formatted(IdRange.SIZE - 1, Image.NOBODY);

    private static final String CONFIGURE = """
            setpriv --pdeathsig=KILL -- umoci --log=error raw runtime-config --image "$0" --rootfs accounts ../config.json &&
            cd .. && rm -rf work && du -sB1 .
            """;

    private final Tool tool;

    ImageTools(Tool tool) {
        this.tool = tool;
    }

    /** The SHA-256 of the manifest that the reference names now. */
    String digestOf(ImageRef ref) throws IOException {
        if (!(ref instanceof ImageRef.Registry registry)) {
            return Layouts.digestOf((ImageRef.Layout) ref);
        }
        if (registry.digest().isPresent()) {
            return registry.digest().get();
        }
        String source = "docker://" + registry.name() + ":" + registry.tag();
        return HexFormat.of()
                .formatHex(run(
                        ANSWER_TIME,
                        Tool.Watch.NONE,
                        ImageTools::sha256,
                        "skopeo",
                        "inspect",
                        "--raw",
                        "--tls-verify=" + needsTls(ref),
                        source));
    }

    private static byte[] sha256(InputStream manifest) throws IOException {
        var hashed = new HashingInputStream(Hashing.sha256(), manifest);
        hashed.transferTo(OutputStream.nullOutputStream());
        return hashed.hash().asBytes();
    }

    /** Fills the folder with what {@link Image#ofBundle} reads, and returns how many bytes that takes. */
    long fetch(ImageRef ref, String digest, Path bundle, Tool.Watch watch) throws IOException {
        Path work = Files.createDirectory(bundle.toRealPath().resolve("work"));
        Manifest manifest = manifestOf(ref, digest, work, watch);
        String image = manifest.view(work.resolve("view"));
        if (!manifest.isAllGzip()) { // Older releases of umoci read no zstd.
            copy(work, watch, "--dest-compress-format=gzip", "oci:" + image, "oci:gzip:" + Layouts.TAG);
            image = "gzip:" + Layouts.TAG;
        }
        runIn(work, watch, List.of("sh", "-c", UNPACK, image));
        Manifest.Config config = manifest.readConfig();
        var root = new ImageRoot(work.resolveSibling("rootfs"));
        root.linkAccountsInto(work.resolve("accounts"));
        long bytes = total(runIn(work, watch, List.of("sh", "-c", CONFIGURE, image)));
        if (config.home().isPresent()) {
            Files.write(bundle.resolve(Image.HOME_FILE), config.home().get().getBytes(UTF_8));
        }
        Image.User user = Image.ofBundle(bundle).user();
        for (String volume : config.volumes()) {
            root.makeFolder(volume, user);
        }
        return bytes;
    }

    /** A copy to {@code dir:} picks this machine's image from an index, and converts nothing. */
    private Manifest manifestOf(ImageRef ref, String digest, Path work, Tool.Watch watch) throws IOException {
        if (ref instanceof ImageRef.Registry registry) {
            var progress = new Progress(work.resolve("fetched"));
            Tool.Watch both = () -> {
                watch.check();
                progress.check();
            };
            // In the guard's own folder, from which a relative REGISTRY_AUTH_FILE is meant.
            run(
                    WORK_TIME,
                    both,
                    "skopeo",
                    "copy",
                    "--quiet",
                    "--remove-signatures",
                    "--src-tls-verify=" + needsTls(ref),
                    "docker://" + registry.name() + "@sha256:" + digest,
                    "dir:" + work.resolve("fetched"));
        } else {
            Path blobs = ((ImageRef.Layout) ref).folder().resolve("blobs/sha256");
            Optional<Manifest> named = Layouts.readBlob(blobs, digest, json -> Manifest.of(json, blobs));
            if (named.isPresent()) {
                return named.get();
            }
            String type = Layouts.readBlob(
                    blobs,
                    digest,
                    json -> json.path("mediaType").asText().equals(DOCKERS_INDEX)
                            ? DOCKERS_INDEX
                            : Layouts.OCI + "index.v1+json");
            copy(work, watch, "oci:" + Layouts.view(work.resolve("index"), blobs, type, digest), "dir:fetched");
        }
        Optional<Manifest> fetched = Manifest.in(work.resolve("fetched"));
        if (fetched.isPresent()) {
            return fetched.get();
        }
        copy(work, watch, "--format=oci", "dir:fetched", "dir:converted"); // From Docker's first format.
        return Manifest.in(work.resolve("converted"))
                .orElseThrow(() -> new IOException("its manifest is not that of an image"));
    }

    /** Between folders of the machine. Its policy on signatures is for what comes from a registry, and may refuse all else. */
    private void copy(Path work, Tool.Watch watch, String... arguments) throws IOException {
        var command = new ArrayList<>(List.of("skopeo", "--insecure-policy", "copy", "--quiet"));
        command.addAll(List.of(arguments));
        runIn(work, watch, command);
    }

    private byte[] runIn(Path folder, Tool.Watch watch, List<String> command) throws IOException {
        return run(
                WORK_TIME,
                watch,
                Stream.concat(Stream.of("env", "--chdir=" + folder), command.stream())
                        .toArray(String[]::new));
    }

    /** Returns once all that has been written to the folder's file system would survive a loss of power. */
    void sync(Path folder) throws IOException {
        run(WORK_TIME, Tool.Watch.NONE, "sync", "--file-system", folder.toString());
    }

    /** Unlike a walk by paths, this copes with a tree of any depth. */
    void delete(Path tree) throws IOException {
        if (Files.exists(tree)) {
            run(WORK_TIME, Tool.Watch.NONE, "rm", "-rf", "--one-file-system", tree.toString());
        }
    }

    /** Files may vanish while it counts, which du takes for a failure. */
    long bytesIn(Path tree) throws IOException {
        return total(run(WORK_TIME, Tool.Watch.NONE, "sh", "-c", "du -sB1 \"$0\" || true", tree.toString()));
    }

    private static long total(byte[] outputOfDu) {
        return Long.parseLong("0" + new String(outputOfDu, UTF_8).split("\t", 2)[0].strip());
    }

    private static boolean needsTls(ImageRef ref) {
        return !(ref instanceof ImageRef.Registry registry && registry.isOnLoopback());
    }

    private byte[] run(Duration limit, Tool.Watch watch, String... command) throws IOException {
        return run(limit, watch, Tool.Summary.END, command);
    }

    private byte[] run(Duration limit, Tool.Watch watch, Tool.Summary summary, String... command) throws IOException {
        try {
            return tool.run(List.of(command), "", limit, watch, summary);
        } catch (IOException e) {
            String words = String.valueOf(e.getMessage()).replaceFirst(".*level=fatal msg=\"(.*)\"", "$1");
            throw new IOException(words.replace("\\\"", "\""), e);
        }
    }
}
