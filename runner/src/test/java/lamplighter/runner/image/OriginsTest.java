package lamplighter.runner.image;

import static lamplighter.protocol.agent.slots.Urgency.WANTED;
import static lamplighter.runner.image.Workshop.ALL;
import static lamplighter.runner.image.Workshop.obtain;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import lamplighter.runner.tools.Tool;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A customer who knows only the digests of a neighbour's image gets none of its files. */
class OriginsTest {
    private Workshop shop;
    private Fetcher fetcher;
    private FakeRegistry owners;
    private FakeRegistry strangers;
    private String image;
    private String layer;

    @BeforeEach
    void theBoxHasAPrivateImage(@TempDir Path dir) throws IOException {
        shop = new Workshop(dir);
        fetcher = shop.open();
        var ref = shop.build("private", "empty", "echo secret >canary" + ALL);
        shop.build("above", "private", "touch own" + ALL);
        image = Layouts.digestOf(ref);
        layer = Manifest.read(new LayoutSource(ref), image, Tool.Watch.NONE)
                .layers()
                .getFirst()
                .digest();
        owners = new FakeRegistry(shop.layout);
        strangers = new FakeRegistry(shop.layout);
        obtain(fetcher, owners.ref("owner", "private"), WANTED);
    }

    @AfterEach
    void close() throws IOException {
        if (strangers != null) {
            owners.close();
            strangers.close();
        }
    }

    @Test
    void anotherRegistryIsNotTakenAtItsWord() {
        forLayer(strangers, request -> request.reply(200, "any bytes"));

        for (String tag : new String[] {"above", "private"}) {
            assertThatThrownBy(() -> obtain(fetcher, strangers.ref("stranger", tag), WANTED))
                    .hasMessageContaining("does not match its digest");
        }
    }

    @Test
    void theImagesOwnDigestOpensNothing() {
        strangers.handler = request -> request.reply(404, "");
        ImageRef ref = ImageRef.parse(strangers.host() + "/stranger@sha256:" + image);

        assertThatThrownBy(() -> fetcher.lookUp(ref)).hasMessageContaining("404");
        assertThatThrownBy(() -> obtain(fetcher, ref, WANTED)).hasMessageContaining("404");
    }

    @Test
    void anotherRepositoryOfTheSameRegistryIsAskedThoughTheDownloadIsStillHere() throws IOException {
        Files.copy(shop.layout.resolve("blobs/sha256/" + layer), fetcher.store.downloads.fileOf(owners.host(), layer));
        forLayer(owners, request -> request.reply(404, ""));

        assertThatThrownBy(() -> obtain(fetcher, owners.ref("stranger", "above"), WANTED))
                .hasMessageContaining("404");
    }

    @Test
    void aLayoutMustHoldTheLayerToo() throws IOException {
        shop.sh("cp -a layout forged; : >forged/blobs/sha256/$1", layer);

        assertThatThrownBy(() -> obtain(fetcher, new ImageRef.Layout(shop.dir.resolve("forged"), "above"), WANTED))
                .hasMessageContaining("does not match its digest");
    }

    @Test
    void thoseThatHaveItShareOneFolderAndNeedNoRegistryAfterARestart() throws IOException {
        obtain(fetcher, owners.ref("friend", "private"), WANTED);
        obtain(fetcher, strangers.ref("copy", "private"), WANTED);
        assertThat(owners.requestsFor(layer)).hasSize(1);
        assertThat(strangers.requestsFor(layer)).hasSize(1);
        assertThat(shop.sh("ls images/layers")).isEqualTo(layer);
        owners.handler = strangers.handler = request -> request.reply(503, "");

        Fetcher restarted = shop.open();

        for (String name :
                new String[] {owners.host() + "/owner", owners.host() + "/friend", strangers.host() + "/copy"}) {
            assertThat(shop.filesOf(obtain(restarted, ImageRef.parse(name + "@sha256:" + image), WANTED)))
                    .contains("canary");
        }
    }

    private void forLayer(FakeRegistry registry, FakeRegistry.Handler handler) {
        registry.handler = request -> {
            if (request.path().endsWith(layer)) {
                handler.handle(request);
            } else {
                request.serve();
            }
        };
    }
}
