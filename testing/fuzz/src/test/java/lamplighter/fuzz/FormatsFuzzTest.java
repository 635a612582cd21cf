package lamplighter.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import lamplighter.apps.SavedApp;
import lamplighter.protocol.agent.SavedBox;
import lamplighter.protocol.kernel.Checksum;
import lamplighter.protocol.kernel.Json;
import lamplighter.protocol.state.beat.Beat;
import lamplighter.protocol.state.binding.Binding;
import lamplighter.protocol.state.binding.StatePage;
import lamplighter.protocol.state.catalog.CatalogDamage;
import lamplighter.protocol.state.catalog.CatalogHead;
import lamplighter.protocol.state.catalog.Page;
import lamplighter.protocol.state.catalog.PageRef;
import lamplighter.protocol.state.link.EdgeDirectory;
import lamplighter.protocol.state.link.ToEdge;
import lamplighter.protocol.state.link.Wire;
import lamplighter.protocol.state.move.Frozen;
import lamplighter.protocol.state.roster.Receipt;
import lamplighter.protocol.state.roster.Roster;
import lamplighter.protocol.state.roster.RosterChoices;
import lamplighter.protocol.state.roster.RosterHead;
import lamplighter.protocol.state.roster.Signed;
import lamplighter.runner.guard.ToAgent;
import lamplighter.runner.guard.ToGuard;
import lamplighter.runner.run.Members;
import lamplighter.runner.run.Run;
import lamplighter.runner.run.RunSpec;
import lamplighter.transport.tls.Identity;
import lamplighter.transport.tls.KeySigner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class FormatsFuzzTest {
    private static final int TRIES = 2000;
    private static final Samples SAMPLES = new Samples();

    static Stream<Arguments> storedObjects() {
        return Stream.of(
                Arguments.of("roster", RosterHead.class),
                Arguments.of("rosters/[0-9].*", Roster.class),
                Arguments.of("rosters/choices", RosterChoices.class),
                Arguments.of("beats/.*", Beat.class),
                Arguments.of("apps/.*", Binding.class),
                Arguments.of("catalog/head", CatalogHead.class),
                Arguments.of("edges", EdgeDirectory.Listing.class));
    }

    @ParameterizedTest
    @MethodSource("storedObjects")
    void aChangedObjectIsNeverTakenForAnother(String keys, Class<?> type) {
        List<byte[]> written = SAMPLES.storedUnder(keys);
        Set<String> texts =
                written.stream().map(body -> new String(body, UTF_8).strip()).collect(Collectors.toSet());
        Fuzz.parser(
                TRIES,
                written,
                body -> Json.decode(body, type)
                        // With its checksum gone whole, it is as 0.6.0 wrote it. A binding has always had one.
                        .filter(read -> read instanceof Binding || Checksum.isIn(body))
                        .ifPresent(read -> assertThat(texts.contains(new String(Json.encode(read), UTF_8)))
                                .as("it was written")
                                .isTrue()));
    }

    @ParameterizedTest
    @MethodSource("storedObjects")
    void aChangedObjectWithATrueChecksumCostsLittle(String keys, Class<?> type) {
        Fuzz.parser(TRIES, SAMPLES.storedUnder(keys), body -> {
            String before = new String(body, ISO_8859_1).replaceFirst("(?s),\"checksum\".*", "");
            String sealed =
                    before + ",\"checksum\":\"%08x\"}".formatted(crc(before.getBytes(ISO_8859_1), before.length()));
            Json.decode(sealed.getBytes(ISO_8859_1), type).ifPresent(Json::encode);
        });
    }

    @Test
    void pagesOfState() {
        Fuzz.parser(
                TRIES,
                SAMPLES.storedUnder("state/.*"),
                body -> Json.decode(body, StatePage.class).ifPresent(Json::encode));
    }

    @Test
    void objectsThatAMoveHasFrozen() {
        Fuzz.parser(TRIES, Fuzz.texts("{\"frozenStamp\":1800000000000,\"tag\":\"t\"}  \n{\"a\":1}"), Frozen::decode);
    }

    @Test
    void pagesOfTheCatalog() {
        CatalogHead head = Json.decode(SAMPLES.storedUnder(CatalogHead.KEY).getLast(), CatalogHead.class)
                .orElseThrow();
        for (PageRef ref : head.pages()) {
            List<byte[]> written = SAMPLES.storedUnder(ref.key());
            Fuzz.parser(TRIES / 10, written, body -> {
                if (!Arrays.equals(body, written.getFirst())) {
                    assertThatThrownBy(() -> Page.decode(ref, body)).isInstanceOf(CatalogDamage.class);
                }
                byte[] sealed = Arrays.copyOf(body, Math.max(4, body.length));
                ByteBuffer.wrap(sealed).putInt(sealed.length - 4, crc(sealed, sealed.length - 4));
                try {
                    assertThat(Page.decode(ref, sealed).rows().count()).isLessThan(sealed.length);
                } catch (RuntimeException _) {
                    // Only a faulty writer could have made it. The search must end, and cheaply.
                }
            });
        }
    }

    @Test
    void linkMessages() {
        SAMPLES.messages
                .values()
                .forEach(ofOneKind -> Fuzz.parser(TRIES / 10, ofOneKind, body -> {
                    Wire.toBox(body).ifPresent(Wire::encode);
                    Wire.toEdge(body).ifPresent(Wire::encode);
                }));
    }

    @Test
    void onlyTheTextThatWasSignedVerifies() {
        var identity = Identity.generate();
        var key = new KeySigner(identity);
        String text = Json.decode(
                        SAMPLES.messages
                                .get(ToEdge.Sealed.class.getCanonicalName())
                                .getFirst(),
                        JsonNode.class)
                .orElseThrow()
                .at("/receipt/text")
                .asText();
        var forger = new KeySigner(Identity.generate());
        assertThat(key.verifies(identity.fingerprint(), text, key.sign(text))).isTrue();
        List<byte[]> samples = List.of(
                Json.encode(new Signed(1, text, key.sign(text))),
                Json.encode(new Signed(1, "forged", forger.sign("forged"))));
        Fuzz.parser(
                TRIES,
                samples,
                body -> Json.decode(body, Signed.class).ifPresent(signed -> {
                    Json.decode(signed.text().getBytes(UTF_8), Receipt.class).ifPresent(Json::encode);
                    if (key.verifies(identity.fingerprint(), signed.text(), signed.signature())) {
                        assertThat(signed.text()).isEqualTo(text);
                    }
                }));
    }

    @Test
    void anEdgesKeyIsTheSameOrCorrupt() {
        byte[] written = Identity.generate().encode();
        Fuzz.parser(TRIES, List.of(written), body -> {
            try {
                assertThat(Identity.decode(body).encode()).isEqualTo(written);
            } catch (IllegalArgumentException e) {
                assertThat(e).hasMessage("not a key");
            }
        });
    }

    @Test
    void alsoIfItsFileHasNoChecksum() {
        JsonNode own = Json.decode(Identity.generate().encode(), JsonNode.class).orElseThrow();
        JsonNode other =
                Json.decode(Identity.generate().encode(), JsonNode.class).orElseThrow();
        byte[] whole = Json.encode(Map.of("privateKey", own.get("privateKey"), "publicKey", own.get("publicKey")));
        byte[] mixed = Json.encode(Map.of("privateKey", other.get("privateKey"), "publicKey", own.get("publicKey")));

        assertThat(Json.decode(Identity.decode(whole).encode(), JsonNode.class)).contains(own);
        assertThatIllegalArgumentException().isThrownBy(() -> Identity.decode(mixed));
    }

    @Test
    void whatAnUpgradeHandsOver() throws ClassNotFoundException {
        JsonNode state = Json.decode(
                        SAMPLES.messages
                                .get("lamplighter.simulator.fleet.AgentUpgrade.State")
                                .getFirst(),
                        JsonNode.class)
                .orElseThrow();
        var run = new Run(1, "a".repeat(32), "shop", 28_000, Map.of("PORT", "28000"), RunSpec.NONE);
        Map<Class<?>, List<byte[]>> parts = Map.of(
                SavedBox.class,
                List.of(Json.encode(state.path("box"))),
                SavedApp[].class,
                List.of(Json.encode(state.path("apps"))),
                ToGuard.class,
                List.of(Json.encode(new ToGuard.Start(run, null))),
                ToAgent.class,
                List.of(Json.encode(new ToAgent.Started(1, "127.0.0.1:28000", new Members.OfCgroup("/run", Map.of())))),
                Class.forName("lamplighter.node.upgrade.Message"),
                Fuzz.texts("""
                        {"@c":".Message$Offer","version":1,"pid":7,"ports":{"--listen":9},"body":"e30="}""", """
                        {"@c":".Message$State","retired":[{"pid":6,"socket":8,"finished":false}],"descriptors":[8],"body":"e30="}"""));
        parts.forEach((type, samples) -> {
            assertThat(samples).allMatch(body -> Json.decode(body, type).isPresent());
            Fuzz.parser(TRIES, samples, body -> Json.decode(body, type).ifPresent(Json::encode));
        });
    }

    @Test
    void aTypeWhoseNameLooksGenericIsRefused() {
        assertThat(Json.decode("{\"@c\":\".T<Agent$Alive\"}".getBytes(UTF_8), ToAgent.class))
                .isEmpty();
    }

    private static int crc(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
