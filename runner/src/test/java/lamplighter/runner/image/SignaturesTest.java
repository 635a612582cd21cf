package lamplighter.runner.image;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static lamplighter.protocol.agent.slots.Urgency.WANTED;
import static lamplighter.runner.image.Workshop.ALL;
import static lamplighter.runner.image.Workshop.obtain;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import lamplighter.runner.process.Program;
import lamplighter.runner.tools.Tool;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The policy judges the reference that a definition names, at an endpoint that works. One build has the tags dev and live. */
class SignaturesTest {
    private static final String REJECT = "[{\"type\": \"reject\"}]";

    private Workshop shop;
    private Fetcher fetcher;
    private FakeRegistry registry;
    private FakeRegistry mirror;
    private String digest;

    @BeforeEach
    void open(@TempDir Path dir) throws IOException {
        assumeTrue(Program.find("gpg").isPresent(), "gpg is not installed");
        shop = new Workshop(dir);
        fetcher = shop.open();
        digest = Layouts.digestOf(shop.build("dev", "empty", "touch app" + ALL));
        shop.build("live", "dev");
        registry = new FakeRegistry(shop.layout);
        mirror = new FakeRegistry(shop.layout);
    }

    @AfterEach
    void close() throws IOException {
        if (mirror != null) {
            registry.close();
            mirror.close();
        }
    }

    @Test
    void aTagsRuleHoldsThoughTheBuildIsHereUnderAnotherTag() throws IOException {
        rule(registry.host() + "/shop:live", REJECT);

        assertIsRefused("live", "rejected by policy");
        obtain(fetcher, registry.ref("shop", "dev"), WANTED);
        assertIsRefused("live", "rejected by policy");
    }

    @Test
    void aDigestsRuleHoldsForItsTags() throws IOException {
        rule(registry.host() + "/shop@sha256:" + digest, REJECT);

        assertIsRefused("live", "rejected by policy");
    }

    @Test
    void aSignatureIsGoodOnlyForItsOwnTag() throws IOException {
        registry.signatures = signatures(registry.host() + "/shop:dev");
        rule(registry.host(), signed(""));

        assertIsRefused("live", "Signature for identity");
        obtain(fetcher, registry.ref("shop", "dev"), WANTED);
        assertIsRefused("live", "Signature for identity");
        obtain(fetcher, ImageRef.parse(registry.host() + "/shop@sha256:" + digest), WANTED);
    }

    @Test
    void aPinnedBuildRunsAfterItsTagHasMovedAndThenNeedsNoRegistry() throws IOException {
        registry.signatures = signatures(registry.host() + "/shop:live");
        rule(registry.host(), signed(", \"signedIdentity\": {\"type\": \"matchExact\"}"));
        shop.build("live", "dev", "touch unsigned" + ALL);
        ImageRef live = registry.ref("shop", "live");

        assertThat(shop.filesOf(fetcher.obtain("live", live, digest, WANTED, Tool.Watch.NONE)))
                .contains("app")
                .doesNotContain("unsigned");

        registry.close();
        assertThat(shop.open().holdIfHere(live, digest)).isPresent();
    }

    @Test
    void aRemappedIdentityKeepsItsTag() throws IOException {
        registry.signatures = signatures("vendor.example/team/shop:dev");
        rule(registry.host(), signed("""
                , "signedIdentity": {"type": "remapIdentity", "prefix": "%s", "signedPrefix": "vendor.example/team"}
                """.formatted(registry.host())));

        assertIsRefused("live", "Signature for identity");
        obtain(fetcher, registry.ref("shop", "dev"), WANTED);
    }

    @Test
    void aRuleThatMatchesTheRepositoryTakesAnyOfItsTags() throws IOException {
        registry.signatures = signatures(registry.host() + "/shop:dev");
        rule(registry.host(), signed(", \"signedIdentity\": {\"type\": \"matchRepository\"}"));

        obtain(fetcher, registry.ref("shop", "live"), WANTED);
        assertThatThrownBy(() -> obtain(fetcher, registry.ref("other", "dev"), WANTED))
                .hasMessageContaining("Signature for identity");
    }

    @Test
    void withoutARuleAnotherTagOfTheSameBuildNeedsNoRegistry() throws IOException {
        obtain(fetcher, registry.ref("shop", "dev"), WANTED);

        assertThat(fetcher.holdIfHere(registry.ref("shop", "live"), digest)).isPresent();
    }

    @Test
    void theSignatureIsCheckedAtTheMirrorWhileTheRegistryIsDown() throws IOException {
        String host = "0.0.0.0:1"; // It leads to this machine, but is not on loopback, and so needs TLS.
        mirror.signatures = signatures(host + "/shop:dev");
        rule(host, signed(""));
        useMirrorOf(host);

        obtain(fetcher, ImageRef.parse(host + "/shop:dev"), WANTED);
    }

    /** skopeo would wait for one that hangs. The lookup leaves the fetch nothing else to ask for before the check. */
    @Test
    void skopeoIsNotSentToAMirrorThatFails() throws IOException {
        registry.signatures = signatures(registry.host() + "/shop:dev");
        rule(registry.host(), signed(""));
        useMirrorOf(registry.host());
        mirror.handler = request -> request.reply(503, "");
        fetcher.lookUp(registry.ref("shop", "dev"));

        obtain(fetcher, registry.ref("shop", "dev"), WANTED);

        assertThat(mirror.requests)
                .allMatch(request -> request.header("user-agent").equals("lamplighter"));
    }

    @Test
    void theRegistryHasTheSignatureThatItsMirrorLacks() throws IOException {
        registry.signatures = signatures(registry.host() + "/shop:dev");
        rule(registry.host(), signed(""));
        useMirrorOf(registry.host());

        obtain(fetcher, registry.ref("shop", "dev"), WANTED);
    }

    @Test
    void aMirrorWhoseLoginIsBrokenIsPassedOver() throws IOException {
        useMirrorOf(registry.host());
        mirror.handler = request -> request.reply(
                request.path().startsWith("/login") ? 200 : 401,
                "<html>Down for maintenance</html>",
                "WWW-Authenticate: Bearer realm=\"http://" + mirror.host() + "/login\"");

        obtain(fetcher, registry.ref("shop", "dev"), WANTED);
    }

    @ParameterizedTest
    @CsvSource({"manifests, 200, 20", "blobs, 200, 20", "blobs, 200, 0", "blobs, 200, 500000", "blobs, 416, 0"})
    void aMirrorThatSendsWrongBytesIsPassedOver(String kind, int status, int length) throws IOException {
        useMirrorOf(registry.host());
        mirror.handler = request -> {
            if (request.path().contains(kind)) {
                request.reply(status, "x".repeat(length));
            } else {
                request.serve();
            }
        };

        obtain(fetcher, registry.ref("shop", "dev"), WANTED);

        assertThat(mirror.requests).anyMatch(request -> request.path().contains(kind));
        assertThat(registry.requests).anyMatch(request -> request.path().contains(kind));
    }

    @Test
    void soIsOneThatSendsAWrongStartAndCloses() throws IOException {
        useMirrorOf(registry.host());
        mirror.handler = request -> {
            if (request.path().contains("blobs")) {
                request.out().write("HTTP/1.1 200 \r\nContent-Length: 20\r\n\r\nwrong".getBytes(ISO_8859_1));
            } else {
                request.serve();
            }
        };

        assertTimeoutPreemptively(Duration.ofMinutes(2), () -> obtain(fetcher, registry.ref("shop", "dev"), WANTED));

        assertThat(registry.requests).anyMatch(request -> request.start() > 0).hasSizeLessThan(20);
    }

    @Test
    void andOneWhoseManifestIsCutShort() throws IOException {
        useMirrorOf(registry.host());
        mirror.handler = request -> {
            if (request.path().endsWith("/dev")) {
                request.reply(200, "{\"schemaVersion\": 2, \"config\": {");
            } else {
                request.serve();
            }
        };

        obtain(fetcher, registry.ref("shop", "dev"), WANTED);

        assertThat(registry.requests).anyMatch(request -> request.path().endsWith("/dev"));
    }

    private void assertIsRefused(String tag, String words) {
        assertThatThrownBy(() -> obtain(fetcher, registry.ref("shop", tag), WANTED))
                .hasMessageContaining(words);
    }

    private void useMirrorOf(String host) throws IOException {
        Files.writeString(
                Files.createDirectory(shop.settings.resolve("registries.conf.d"))
                        .resolve("mirror.conf"),
                """
                [[registry]]
                location = "%s"
                [[registry.mirror]]
                location = "%s/cache"
                """.formatted(host, mirror.host()));
    }

    private void rule(String scope, String requirements) throws IOException {
        Files.writeString(shop.settings.resolve("policy.json"), """
                {"default": [{"type": "insecureAcceptAnything"}], "transports": {"docker": {"%s": %s}}}
                """.formatted(scope, requirements));
    }

    private String signed(String more) {
        return "[{\"type\": \"signedBy\", \"keyType\": \"GPGKeys\", \"keyPath\": \"%s/key\"%s}]"
                .formatted(shop.dir, more);
    }

    /** Signs the build with a new key. */
    private List<String> signatures(String identity) throws IOException {
        shop.sh("""
                mkdir -m 700 gpg; export GNUPGHOME=$PWD/gpg; trap 'gpgconf --kill gpg-agent' EXIT
                gpg --batch --passphrase '' --quick-gen-key release@example.test rsa2048 sign never
                gpg --export >key
                id=$(gpg --list-keys --with-colons | awk -F: '$1 == "fpr" {print $10; exit}')
                skopeo standalone-sign layout/blobs/sha256/$1 $2 $id -o signature
                """, digest, identity);
        return List.of(Base64.getEncoder().encodeToString(Files.readAllBytes(shop.dir.resolve("signature"))));
    }
}
