package lamplighter.runner.image;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lamplighter.fuzz.Fuzz;
import lamplighter.runner.tools.Tool;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever an image's author writes is read, or refused with a reason. */
class ImageFuzzTest {
    private static final int TRIES = 1500;
    private static final String CONFIG = """
            {"os":"linux","rootfs":{"type":"layers"},"config":{"Env":["HOME=/srv"],"Volumes":{"/data":{}}}}""";

    @TempDir
    Path dir;

    private Source source;

    @BeforeEach
    void open() throws IOException {
        Files.createDirectories(dir.resolve("blobs/sha256"));
        source = new LayoutSource(new ImageRef.Layout(dir, "app"));
    }

    @Test
    void manifestsAndIndexes() throws IOException {
        String manifest = manifestOf(CONFIG.getBytes(UTF_8));
        String index = """
                {"manifests":[{"digest":"sha256:%s","platform":{"os":"linux","variant":"v2"}}]}""".formatted(blob(manifest.getBytes(UTF_8)));
        assertThat(read(index.getBytes(UTF_8)).config().volumes()).containsExactly("/data");

        Fuzz.parser(TRIES, Fuzz.texts(manifest, index), bytes -> readOrRefuse(() -> read(bytes)));
    }

    @Test
    void configs() {
        Fuzz.parser(
                TRIES,
                Fuzz.texts(CONFIG),
                bytes -> readOrRefuse(() -> read(manifestOf(bytes).getBytes(UTF_8))));
    }

    @Test
    void theIndexOfALayout() {
        String index = """
                {"manifests":[{"digest":"sha256:%s","annotations":{"org.opencontainers.image.ref.name":"app"}}]}""".formatted("0".repeat(64));

        Fuzz.parser(TRIES, Fuzz.texts(index), bytes -> {
            Files.write(dir.resolve("index.json"), bytes);
            readOrRefuse(() -> source.digest(Tool.Watch.NONE));
        });
    }

    @Test
    void whatUmociMakesOfAConfig() {
        String bundle = """
                {"process":{"args":["","serve"],"env":["A=b"],"cwd":"srv","user":{"uid":1,"gid":2,"additionalGids":[70000]}},
                 "annotations":{"org.opencontainers.image.exposedPorts":"80/tcp,22","org.opencontainers.image.stopSignal":"SIGRTMIN+3"},
                 "mounts":[{"source":"none","destination":"/data"}]}""";

        Fuzz.parser(TRIES, Fuzz.texts(bundle), bytes -> {
            Files.write(dir.resolve("config.json"), bytes);
            readOrRefuse(() -> Image.ofBundle(dir, new Layers(dir, List.of())).withProcess(ImageProcess::folder));
        });
    }

    private static void readOrRefuse(ThrowingCallable reading) throws Throwable {
        try {
            reading.call();
        } catch (IOException refusal) {
            assertThat(refusal.getMessage()).isNotBlank();
        }
    }

    private Manifest read(byte[] document) throws IOException {
        return Manifest.read(source, blob(document), Tool.Watch.NONE);
    }

    private String manifestOf(byte[] config) throws IOException {
        return """
                {"config":{"digest":"sha256:%s","size":%d},"layers":[{"digest":"sha256:%s","size":7}]}""".formatted(blob(config), config.length, "0".repeat(64));
    }

    private String blob(byte[] content) throws IOException {
        String digest = Hashing.sha256().hashBytes(content).toString();
        Files.write(dir.resolve("blobs/sha256/" + digest), content);
        return digest;
    }
}
