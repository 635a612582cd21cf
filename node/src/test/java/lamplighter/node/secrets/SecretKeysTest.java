package lamplighter.node.secrets;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Definition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecretKeysTest {
    private static final AppId SHOP = new AppId("a".repeat(32));
    private static final AppId BLOG = new AppId("b".repeat(32));

    @TempDir
    Path dir;

    private SecretKeys generate(String file) throws IOException {
        SecretKeys.generate(dir.resolve(file));
        return SecretKeys.read(dir.resolve(file));
    }

    @ParameterizedTest
    @ValueSource(strings = {"hunter2", "", "two\nlines\n", "pässwörd 🔑"})
    void aRunGetsItsVariablesAndItsSecrets(String value) throws IOException {
        SecretKeys keys = generate("key");
        var definition = new Definition(
                1,
                new TreeMap<>(Map.of("env.MODE", "x", "secret.DB", keys.newest().seal(SHOP, "DB", value))));

        assertThat(keys.variables(SHOP, definition)).isEqualTo(Map.of("MODE", "x", "DB", value));
    }

    @Test
    void secretsThatWereSealedApartAreAlikeOnlyIfTheyOpenToTheSame() throws IOException {
        SecretKeys keys = generate("key");
        Function<String, Definition> having = value ->
                Definition.NONE.with(1, Map.of("secret.DB", keys.newest().seal(SHOP, "DB", value)));

        assertThat(keys.openAlike(SHOP, having.apply("1"), having.apply("1"))).isTrue();
        assertThat(keys.openAlike(SHOP, having.apply("1"), having.apply("2"))).isFalse();
        assertThat(SecretKeys.NONE.openAlike(SHOP, having.apply("1"), having.apply("1")))
                .isFalse();
    }

    @Test
    void andAreSealedToTheSameKey() throws IOException {
        Definition old = Definition.NONE.with(
                1, Map.of("secret.DB", generate("key").newest().seal(SHOP, "DB", "1")));
        SecretKeys both = generate("key");
        Definition rotated = old.with(2, Map.of("secret.DB", both.newest().seal(SHOP, "DB", "1")));

        assertThat(both.variables(SHOP, rotated)).isEqualTo(both.variables(SHOP, old));
        assertThat(both.openAlike(SHOP, old, rotated)).isFalse();
    }

    @Test
    void aSecretOpensOnlyForItsAppAndName() throws IOException {
        SecretKeys keys = generate("key");
        String ciphertext = keys.newest().seal(SHOP, "DB_URL", "hunter2");

        assertThatThrownBy(() -> keys.open(BLOG, "DB_URL", ciphertext)).hasMessageContaining("another app or name");
        assertThatThrownBy(() -> keys.open(SHOP, "DB", ciphertext)).hasMessageContaining("another app or name");
    }

    @Test
    void aMissingOrWrongKeyIsNamed() throws IOException {
        SealingKey key = generate("key").newest();
        String ciphertext = key.seal(SHOP, "DB", "hunter2");
        SecretKeys other = generate("other");

        assertThatThrownBy(() -> SecretKeys.NONE.open(SHOP, "DB", ciphertext))
                .hasMessageContainingAll("secret.DB", key.id(), "has no --secret-key-file");
        assertThatThrownBy(() -> other.open(SHOP, "DB", ciphertext)).hasMessageContainingAll(key.id(), "lacks it");
    }

    @Test
    void noChangedOrShortenedSecretOpens() throws IOException {
        SecretKeys keys = generate("key");
        String prefix = keys.newest().id() + ":";
        byte[] bytes = Base64.getDecoder()
                .decode(keys.newest().seal(SHOP, "DB", "hunter2").substring(prefix.length()));
        assertThat(new String(bytes, ISO_8859_1))
                .startsWith("age-encryption.org/v1")
                .doesNotContain("hunter2");

        for (int i = 0; i < bytes.length; i++) {
            byte[] changed = bytes.clone();
            changed[i] ^= 0x10;
            for (byte[] bad : new byte[][] {changed, Arrays.copyOf(bytes, i)}) {
                assertThatThrownBy(() -> keys.open(
                                SHOP, "DB", prefix + Base64.getEncoder().encodeToString(bad)))
                        .isInstanceOf(SecretKeys.Unopened.class);
            }
        }
    }

    @Test
    void anOlderKeyInTheFileStillOpensItsSecrets() throws IOException {
        SealingKey old = generate("key").newest();
        SecretKeys both = generate("key");

        assertThat(both.newest()).isNotEqualTo(old);
        assertThat(both.labels()).containsOnlyKeys(old.label(), both.newest().label());
        assertThat(both.open(SHOP, "DB", old.seal(SHOP, "DB", "hunter2"))).isEqualTo("hunter2");
    }

    @Test
    void badKeysAreRefusedWithoutBeingRepeated() throws IOException {
        Path file = dir.resolve("key");
        String publicKey = generate("key").newest().text();
        String privateKey = Files.readAllLines(file).getLast();

        assertThatThrownBy(() -> new SealingKey(privateKey))
                .hasMessageNotContaining(privateKey)
                .hasNoCause();
        String mistyped = publicKey.substring(0, 61) + (publicKey.endsWith("q") ? "p" : "q");
        assertThatThrownBy(() -> new SealingKey(mistyped)).hasMessageContaining("public key");

        Files.writeString(file, privateKey.substring(0, 70));
        assertThatThrownBy(() -> SecretKeys.read(file))
                .hasMessageContaining("line 1")
                .hasMessageNotContaining(privateKey.substring(20, 40));
        Files.writeString(file, publicKey);
        assertThatThrownBy(() -> SecretKeys.read(file)).hasMessageContaining("not a private key");
        Files.writeString(file, "# saved on Windows\r\n" + privateKey + "\r\n");
        assertThat(SecretKeys.read(file).newest().text()).isEqualTo(publicKey);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> SecretKeys.read(file)).hasMessageContaining("chmod");
    }
}
