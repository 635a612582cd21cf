package lamplighter.runner.image;

import static lamplighter.protocol.agent.slots.Urgency.WANTED;
import static lamplighter.runner.image.Workshop.ALL;
import static lamplighter.runner.image.Workshop.obtain;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import lamplighter.runner.registry.Registries;
import lamplighter.runner.registry.SettingsFiles;
import lamplighter.runner.tools.Tool;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logins, mirrors and the policy on signatures, from the files that skopeo reads. */
class RegistrySettingsTest {
    /** user:secret */
    private static final String BASIC = "dXNlcjpzZWNyZXQ=";

    private Workshop shop;
    private Fetcher fetcher;
    private FakeRegistry registry;
    private FakeRegistry other;

    @BeforeEach
    void open(@TempDir Path dir) throws IOException {
        shop = new Workshop(dir);
        fetcher = shop.open();
        shop.build("app", "empty", "touch app" + ALL);
        registry = new FakeRegistry(shop.layout);
        other = new FakeRegistry(shop.layout);
    }

    @AfterEach
    void close() throws IOException {
        if (other != null) {
            registry.close();
            other.close();
        }
    }

    @Test
    void aPasswordGoesToItsRegistryAndNotToWhereThatRedirects() throws IOException {
        registry.handler = request -> {
            if (!request.header("authorization").equals("Basic " + BASIC)) {
                request.reply(401, "{\"errors\":[{\"code\":\"UNAUTHORIZED\"}]}", "WWW-Authenticate: Basic realm=x");
            } else {
                request.reply(307, "", "Location: http://" + other.host() + request.path());
            }
        };
        assertThatThrownBy(() -> obtain(fetcher, registry.ref("team/shop", "app"), WANTED))
                .hasMessageContaining("401: unauthorized");

        logins("\"%1$s\": {\"auth\": \"d3Jvbmc=\"}, \"%1$s/team\": {\"auth\": \"%2$s\"}"
                .formatted(registry.host(), BASIC));
        obtain(fetcher, registry.ref("team/shop", "app"), WANTED);

        assertThat(other.requests)
                .hasSize(3)
                .allMatch(request -> request.header("authorization").isEmpty());
    }

    @Test
    void aTokenIsAskedForOnceAndAgainWhenItHasExpired() throws IOException {
        logins("\"https://%s/v1/\": {\"auth\": \"%s\"}".formatted(registry.host(), BASIC));
        other.handler = request -> request.reply(200, "{\"token\":\"t" + other.requests.size() + "\"}");
        demandToken("t1");
        fetcher.lookUp(registry.ref("shop", "app"));
        assertThat(other.requests).singleElement().satisfies(request -> {
            assertThat(request.path()).isEqualTo("/token?scope=repository%3Ashop%3Apull&service=a%2Cb");
            assertThat(request.header("authorization")).isEqualTo("Basic " + BASIC);
        });

        demandToken("t2");
        obtain(fetcher, registry.ref("shop", "app"), WANTED);

        assertThat(other.requests).hasSize(2);
    }

    @Test
    void aRenewedPasswordIsUsedThoughTheOldOneGets403() throws IOException {
        for (String password : List.of("b2xk", BASIC)) {
            logins("\"%s\": {\"auth\": \"%s\"}".formatted(registry.host(), password));
            registry.handler = request -> {
                if (request.header("authorization").equals("Basic " + password)) {
                    request.serve();
                } else {
                    request.reply(request.header("authorization").isEmpty() ? 401 : 403, "");
                }
            };

            assertThat(fetcher.lookUp(registry.ref("shop", "app")).digest()).hasSize(64);
        }
    }

    /** The address leads to this machine, but is not one of loopback. */
    @Test
    void neitherATagNorALoginIsFollowedOutOfTls() {
        FakeRegistry.Handler away = request -> request.reply(
                307, "", "Location: http://" + other.host().replace("127.0.0.1", "0.0.0.0") + request.path());
        registry.handler = away;
        assertThatThrownBy(() -> fetcher.lookUp(registry.ref("shop", "app"))).hasMessageContaining("without TLS");

        demandToken("t");
        other.handler = away;
        assertThatThrownBy(() -> fetcher.lookUp(registry.ref("shop", "app"))).hasMessageContaining("without TLS");
    }

    @Test
    void aServerBehindAGatewayGetsATokenOfItsOwnAndNoPassword() throws IOException {
        logins("\"%s\": {\"auth\": \"%s\"}".formatted(registry.host(), BASIC));
        registry.handler = request -> request.reply(307, "", "Location: http://" + other.host() + request.path());
        other.handler = request -> {
            if (request.path().equals("/token?scope=theirs")) {
                request.reply(200, "{\"token\":\"t\"}");
            } else if (request.header("authorization").equals("Bearer t")) {
                request.serve();
            } else {
                request.reply(
                        401,
                        "",
                        "WWW-Authenticate: Bearer realm=\"http://" + other.host() + "/token\",scope=\"theirs\"");
            }
        };

        obtain(fetcher, registry.ref("shop", "app"), WANTED);

        assertThat(other.requests)
                .noneMatch(request -> request.header("authorization").contains(BASIC));
    }

    @Test
    void aRefreshTokenIsExchanged() throws IOException {
        logins("\"%s\": {\"identitytoken\": \"a&b\"}".formatted(registry.host()));
        other.handler = request -> request.reply(200, "{\"access_token\":\"t\"}");
        demandToken("t");

        obtain(fetcher, registry.ref("shop", "app"), WANTED);

        assertThat(other.requests.getFirst().body()).contains("grant_type=refresh_token", "refresh_token=a%26b");
    }

    @Test
    void aTokenCannotAddAnOptionToCurl() {
        other.handler = request -> request.reply(200, "{\"token\":\"t\\\"\\noutput = planted\"}");
        demandToken("t");

        assertThatThrownBy(() -> fetcher.lookUp(registry.ref("shop", "app"))).hasMessageContaining("control character");
    }

    @Test
    void aMirrorComesFirstAndItsRegistryHasWhatItLacks() throws IOException {
        Files.writeString(
                Files.createDirectory(shop.settings.resolve("registries.conf.d"))
                        .resolve("mirror.conf"),
                """
                [[registry]]
                prefix = "%1$s/team"
                location = "%1$s/origin"
                [[registry.mirror]]
                location = "%2$s/cache"
                [[registry]]
                location = "%1$s/banned"
                blocked = true
                """.formatted(registry.host(), other.host()));
        other.handler = request -> {
            if (request.path().contains("/manifests/")) {
                request.serve();
            } else {
                request.reply(404, "");
            }
        };

        obtain(fetcher, registry.ref("team/shop", "app"), WANTED);

        assertThat(other.requestsFor("/v2/cache/shop/manifests/app")).hasSize(1);
        assertThat(registry.requests)
                .hasSize(2)
                .allMatch(request -> request.path().startsWith("/v2/origin/shop/blobs/"));
        assertThatThrownBy(() -> fetcher.lookUp(registry.ref("banned/shop", "app")))
                .hasMessageContaining("blocks");
    }

    private void mirrorAtOther() throws IOException {
        Files.writeString(
                shop.settings.resolve("registries.conf"),
                "[[registry]]\nlocation = \"%s\"\n[[registry.mirror]]\nlocation = \"%s\"\n"
                        .formatted(registry.host(), other.host()));
    }

    @Test
    void aMirrorThatHangsIsAwaitedOnceAndNotForEachStep() throws IOException {
        mirrorAtOther();
        var end = new CountDownLatch(1);
        other.handler = _ -> end.await();

        var known = new Registries(new SettingsFiles(shop.dir.resolve("etc"), Map.of("HOME", shop.dir.toString())));
        String name = registry.host() + "/shop";
        var tool = new Tool(List.of());
        Duration patience = Duration.ofMinutes(1);
        Path manifest = shop.dir.resolve("manifest");
        Path again = shop.dir.resolve("again");

        known.open(name, tool, shop.dir, patience).manifest("app", manifest, Tool.Watch.NONE);
        String digest = Layouts.digestOf(new ImageRef.Layout(shop.layout, "app"));
        known.open(name, tool, shop.dir, patience).blob(digest, Files.size(manifest), again, Tool.Watch.NONE);

        assertThat(again).hasSameBinaryContentAs(manifest);
        assertThat(other.requestsFor("/blobs/")).isEmpty();
        end.countDown();
    }

    @Test
    void aSlowMirrorIsAskedAgainIfItsRegistryFails() throws IOException {
        mirrorAtOther();
        var registryWasAsked = new CountDownLatch(1);
        registry.handler = request -> {
            registryWasAsked.countDown();
            request.reply(503, "");
        };
        other.handler = request -> {
            registryWasAsked.await();
            request.serve();
        };

        obtain(fetcher, registry.ref("shop", "app"), WANTED);

        assertThat(other.requestsFor("/blobs/")).isNotEmpty();
    }

    @Test
    void thePolicyOnSignaturesIsKept() throws IOException {
        Files.writeString(shop.settings.resolve("policy.json"), """
                {"default": [{"type": "reject"}], "transports": {"docker": {
                  "%1$s/open": [{"type": "insecureAcceptAnything"}],
                  "%1$s/open/signed": [{"type": "signedBy", "keyType": "GPGKeys", "keyPath": "/dev/null"}]}}}
                """.formatted(registry.host()));

        assertThatThrownBy(() -> obtain(fetcher, registry.ref("elsewhere", "app"), WANTED))
                .hasMessageContaining("rejected by policy");
        assertThatThrownBy(() -> obtain(fetcher, registry.ref("open/signed/shop", "app"), WANTED))
                .hasMessageContaining("signature was required");
        obtain(fetcher, registry.ref("open/shop", "app"), WANTED);
    }

    private void demandToken(String token) {
        registry.handler = request -> {
            if (request.header("authorization").equals("Bearer " + token)) {
                request.serve();
            } else {
                String realm = "realm=\"http://" + other.host() + "/token\"";
                request.reply(401, "", "WWW-Authenticate: Bearer " + realm + ",service=\"a,b\"");
            }
        };
    }

    private void logins(String entries) throws IOException {
        Files.writeString(shop.dir.resolve("auth.json"), "{\"auths\": {" + entries + "}}");
    }
}
