package lamplighter.runner.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.app.FolderPaths;
import lamplighter.runner.tools.Tool;

/** Writes what {@link Image#ofBundle} reads, and the image's top layer, which has the folders of its volumes that the others lack. */
record Configurer(Tool tool, Manifest.Config config, Layers layers) {
    private static final Duration WORK_TIME = Duration.ofMinutes(10);

    /** Blocks. Both folders are empty. */
    void fill(Path bundle, Path work, Tool.Watch watch) throws IOException {
        Layouts.view(work.resolve("view"), new Layouts.Blob(config.file(), config.digest()), List.of());
        if (config.home().isPresent()) {
            Files.write(bundle.resolve(Image.HOME_FILE), config.home().get().getBytes(UTF_8));
        }
        Path own = Files.createDirectory(bundle.resolve(ImageStore.OWN_FILES));
        var _ = layers.change(own, Files.createDirectory(work.resolve("overlay")), mounted -> {
            var root = new ImageRoot(mounted);
            root.copyAccountsInto(work.resolve("accounts"));
            // By a relative path, since a colon in the image's name would begin its tag.
            var command = List.of(
                    "env",
                    "--chdir=" + work,
                    "umoci",
                    "--log=error",
                    "raw",
                    "runtime-config",
                    "--image=view:" + Layouts.TAG,
                    "--rootfs=accounts",
                    bundle.resolve("config.json").toString());
            tool.run(command, "", WORK_TIME, watch);
            Image.User user = Image.ofBundle(bundle, layers).user();
            for (String volume : config.volumes()) {
                root.makeFolder(FolderPaths.clean(volume), user);
            }
            Files.write(
                    bundle.resolve(Image.LINKED_FILE), Json.encode(new FolderPlaces(mounted).ledOut(config.volumes())));
            return true;
        });
    }
}
