package lamplighter.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeySignerTest {
    private final Identity warden = Identity.generate();
    private final KeySigner other = new KeySigner(Identity.generate());
    private final String signature = new KeySigner(warden).sign("sealed");

    @Test
    void onlyThatKeyAndThatTextVerify() {
        assertThat(other.verifies(warden.fingerprint(), "sealed", signature)).isTrue();
        assertThat(other.verifies(warden.fingerprint(), "sealed ", signature)).isFalse();
        assertThat(other.verifies(warden.fingerprint(), "sealed", other.sign("sealed")))
                .isFalse();
    }

    @Test
    void aMangledSignatureIsRefusedAndThrowsNothing() {
        String zeros = signature.substring(0, signature.indexOf('.')) + ".MAYCAQACAQA=";
        for (String odd : new String[] {"", ".", "..", "!.!", signature + ".", zeros}) {
            assertThat(other.verifies(warden.fingerprint(), "sealed", odd))
                    .as(odd)
                    .isFalse();
        }
        var random = new Random(1);
        for (int i = 0; i < 1000; i++) {
            String[] parts = signature.split("\\.", -1);
            byte[] bytes = Base64.getDecoder().decode(parts[i % 2]);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            parts[i % 2] = Base64.getEncoder().encodeToString(bytes);
            assertThat(other.verifies(warden.fingerprint(), "alive", String.join(".", parts)))
                    .isFalse();
        }
    }
}
