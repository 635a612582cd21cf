package lamplighter.runner.image;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import lamplighter.protocol.agent.slots.Urgency;
import lamplighter.runner.process.Program;
import lamplighter.runner.registry.Registries;
import lamplighter.runner.registry.SettingsFiles;
import lamplighter.runner.tools.Tool;

/** Builds images into a layout, for a store that reads its settings from the same folder. */
final class Workshop {
    /** Packs the whole working folder. */
    static final String ALL = "; pack .";

    /** All that a container can tell of each file, but for its inode and a folder's time. */
    private static final String LISTING = """
            cd "$1"
            find . -mindepth 1 -type d -printf '%p d %m %U:%G\\n' -o -printf '%p %y %m %U:%G %s %Ts %l\\n' | sort | cat -v
            find . -type f -exec sha256sum {} + | sort | cat -v
            """;

    final Path dir;
    final Path layout;
    final Path settings;

    Workshop(Path dir) throws IOException {
        assumeTrue(System.getProperty("user.name").equals("root"), "only root can mount");
        for (String tool : List.of("umoci", "skopeo", "bwrap", "zstd", "curl", "openssl")) {
            assumeTrue(Program.find(tool).isPresent(), tool + " is not installed");
        }
        this.dir = dir;
        layout = dir.resolve("layout");
        settings = Files.createDirectories(dir.resolve("etc/containers"));
        Files.writeString(settings.resolve("policy.json"), "{\"default\":[{\"type\":\"insecureAcceptAnything\"}]}");
        sh("umoci init --layout layout; umoci new --image layout:empty");
    }

    Fetcher open(Path folder) throws IOException {
        var variables = Map.of("HOME", dir.toString(), "REGISTRY_AUTH_FILE", dir + "/auth.json");
        var registries = new Registries(new SettingsFiles(dir.resolve("etc"), variables));
        return new Fetcher(folder, _ -> new Tool(List.of()), registries);
    }

    Fetcher open() throws IOException {
        return open(dir.resolve("images"));
    }

    /** Each script runs in an empty folder, and calls {@code pack} with tar's arguments to add to its layer. */
    ImageRef.Layout build(String tag, String base, String... layers) throws IOException {
        sh("umoci tag --image layout:$1 $2", base, tag);
        for (String layer : layers) {
            sh("""
                    top=$PWD; rm -rf files layer.tar; mkdir files
                    pack() { tar --append --file "$top/layer.tar" --numeric-owner --mtime=@1000 --format=pax \\
                      --pax-option=delete=atime,delete=ctime --sort=name --xattrs "$@"; }
                    (cd files; eval "$2")
                    umoci raw add-layer --image layout:$1 layer.tar
                    """, tag, layer);
        }
        return new ImageRef.Layout(layout, tag);
    }

    /** Holds it. */
    static Image obtain(Fetcher fetcher, ImageRef ref, Urgency urgency) throws IOException {
        return fetcher.obtain(ref.toString(), ref, fetcher.digestOf(ref, urgency), urgency, Tool.Watch.NONE);
    }

    String filesOf(Image image) throws IOException {
        return within(image, LISTING);
    }

    String filesByUmoci(ImageRef.Layout image) throws IOException {
        sh("rm -rf whole; umoci --log=error raw unpack --image layout:$1 whole", image.tag());
        return sh(LISTING, "whole");
    }

    /** The script gets the image's root. */
    String within(Image image, String script) throws IOException {
        Path upper = Files.createTempDirectory(dir, "upper");
        return image.files().change(upper, Files.createTempDirectory(dir, "work"), root -> sh(script, root));
    }

    String sh(String script, Object... arguments) throws IOException {
        var command = new ArrayList<>(List.of("env", "-C", dir.toString(), "LC_ALL=C", "sh", "-ec"));
        command.addAll(List.of("umask 022\n" + script, "sh"));
        Stream.of(arguments).map(Object::toString).forEach(command::add);
        return new String(new Tool(List.of()).run(command, "", Duration.ofMinutes(5), Tool.Watch.NONE), UTF_8).strip();
    }
}
