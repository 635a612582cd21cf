package lamplighter.node.secrets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.exceptionfactory.jagged.RecipientStanzaWriter;
import com.exceptionfactory.jagged.framework.stream.StandardEncryptingChannelFactory;
import com.exceptionfactory.jagged.x25519.X25519RecipientStanzaWriterFactory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import lamplighter.operator.OperatorException;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.KeyId;
import lamplighter.protocol.state.roster.Member;
import lamplighter.protocol.state.roster.Roster;

/** The public half of a key. What it seals reads {@code KEY-ID:BASE64}, and opens only for the same app and name. */
public record SealingKey(String text) {
    private static final int ID_LENGTH = 8;

    /** @throws IllegalArgumentException without repeating the text, which may be a private key given by mistake */
    public SealingKey {
        try {
            if (!text.matches("age1[a-z0-9]{58}")) {
                throw new IllegalArgumentException();
            }
            var _ = X25519RecipientStanzaWriterFactory.newRecipientStanzaWriter(text);
        } catch (GeneralSecurityException | IllegalArgumentException _) {
            throw new IllegalArgumentException(
                    "secret-key must be a public key, age1..., as 'lamplighter secrets keygen' prints it");
        }
    }

    /** @throws OperatorException if the cluster has no key, or none of its boxes could open what that key seals */
    public static SealingKey of(Roster roster) {
        String text = roster.settings().secretKey();
        if (text == null) {
            throw OperatorException.conflict(
                    "the cluster has no secret-key to seal secrets to; see 'lamplighter secrets keygen --help'");
        }
        var key = new SealingKey(text);
        var _ = key.boxesWithout(roster);
        return key;
    }

    /** @throws OperatorException if boxes run, and none has the private half */
    public List<String> boxesWithout(Roster roster) {
        List<String> without = roster.members().stream()
                .filter(member -> !member.profile().labels().containsKey(label()))
                .map(Member::box)
                .toList();
        if (!without.isEmpty() && without.size() == roster.members().size()) {
            throw OperatorException.conflict("no running box has the private half of secret-key " + text
                    + "; start the boxes with it in their --secret-key-file");
        }
        return without;
    }

    public String seal(AppId app, String name, String value) {
        var ciphertext = new ByteArrayOutputStream();
        try {
            List<RecipientStanzaWriter> to = List.of(X25519RecipientStanzaWriterFactory.newRecipientStanzaWriter(text));
            try (OutputStream clear = Channels.newOutputStream(
                    new StandardEncryptingChannelFactory().newEncryptingChannel(Channels.newChannel(ciphertext), to))) {
                clear.write((heading(app, name) + value).getBytes(UTF_8));
            }
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("cannot seal secret." + name, e);
        }
        return id() + ":" + Base64.getEncoder().encodeToString(ciphertext.toByteArray());
    }

    /** The key that the secret says it was sealed to, in short. */
    public static String keyOf(String ciphertext) {
        return KeyId.of(ciphertext).toString();
    }

    /** Whether this is the key that the secret says it was sealed to. */
    boolean isKeyOf(String secret) {
        return secret.startsWith(id() + ":");
    }

    /** The key's last characters, which are mostly its checksum. */
    String id() {
        return text.substring(text.length() - ID_LENGTH);
    }

    /** A box that has the private half says so with this label. */
    String label() {
        return new KeyId(id()).label();
    }

    /** Age has no associated data, so what a secret belongs to is sealed with it. */
    static String heading(AppId app, String name) {
        return app + " " + name + "\n";
    }

    @Override
    public String toString() {
        return text;
    }
}
