package lamplighter.node.secrets;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.SYNC;

import com.exceptionfactory.jagged.RecipientStanzaReader;
import com.exceptionfactory.jagged.framework.stream.StandardDecryptingChannelFactory;
import com.exceptionfactory.jagged.x25519.X25519KeyFactory;
import com.exceptionfactory.jagged.x25519.X25519KeyPairGenerator;
import com.exceptionfactory.jagged.x25519.X25519RecipientStanzaReaderFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.crypto.spec.SecretKeySpec;
import lamplighter.node.DurableFiles;
import lamplighter.protocol.state.app.AppId;
import lamplighter.protocol.state.app.Definition;

/** The private keys of a box: a file as {@code age-keygen} writes it, with the newest key last. Any thread may use them. */
public final class SecretKeys {
    public static final SecretKeys NONE = new SecretKeys(new LinkedHashMap<>());

    private static final int MOST_FILE_BYTES = 64 << 10;

    /** A secret does not open, so its app must not start. The message says why, and holds nothing secret. */
    public static final class Unopened extends RuntimeException {
        private Unopened(String name, String why) {
            super("secret." + name + " " + why);
        }
    }

    private final SequencedMap<SealingKey, RecipientStanzaReader> keys;

    private SecretKeys(SequencedMap<SealingKey, RecipientStanzaReader> keys) {
        this.keys = Collections.unmodifiableSequencedMap(keys);
    }

    /** @throws IllegalArgumentException unless the file holds keys, and other users cannot read it */
    public static SecretKeys read(Path file) {
        List<String> lines;
        try (InputStream in = Files.newInputStream(file)) {
            if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
                throw new IllegalArgumentException(
                        "every user, and so every app, can read the key file; run: chmod o-r " + file);
            }
            lines = new String(in.readNBytes(MOST_FILE_BYTES), ISO_8859_1)
                    .lines()
                    .toList();
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read the key file " + file, e);
        }
        var keys = new LinkedHashMap<SealingKey, RecipientStanzaReader>();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).strip();
            try {
                if (!line.isEmpty() && !line.startsWith("#")) {
                    var publicKey =
                            new X25519KeyFactory().translateKey(new SecretKeySpec(line.getBytes(UTF_8), "X25519"));
                    keys.put(
                            new SealingKey(publicKey.toString()),
                            X25519RecipientStanzaReaderFactory.newRecipientStanzaReader(line));
                }
            } catch (GeneralSecurityException | RuntimeException _) { // The library's message may quote the line.
                throw new IllegalArgumentException(
                        "line %d of %s is not a private key, AGE-SECRET-KEY-1...".formatted(i + 1, file));
            }
        }
        if (keys.isEmpty()) {
            throw new IllegalArgumentException(file + " holds no key; make one with 'lamplighter secrets keygen'");
        }
        var read = new SecretKeys(keys);
        // Loads the ciphers now, and not at the first wake, on the thread that carries requests.
        var nobody = new AppId("0".repeat(32));
        var _ = read.open(nobody, "", read.newest().seal(nobody, "", ""));
        return read;
    }

    /** As {@link #read}, of a file that is made first if it is missing. */
    public static SecretKeys readOrGenerate(Path file) throws IOException {
        if (Files.notExists(file)) {
            generate(file);
        }
        return read(file);
    }

    /** Adds a new key to the file. One that is missing is made, for its owner alone. */
    public static void generate(Path file) throws IOException {
        if (Files.notExists(file)) {
            Files.createFile(file, DurableFiles.PRIVATE);
        }
        try {
            KeyPair pair = new X25519KeyPairGenerator().generateKeyPair();
            String text = "%s# public key: %s\n%s\n"
                    .formatted(Files.size(file) == 0 ? "" : "\n", pair.getPublic(), pair.getPrivate());
            Files.writeString(file, text, APPEND, SYNC);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK cannot make an X25519 key", e);
        }
    }

    public SealingKey newest() {
        return keys.lastEntry().getKey();
    }

    /** What the box adds to its labels, so that commands can refuse a key that no box has. */
    public SortedMap<String, String> labels() {
        var labels = new TreeMap<String, String>();
        keys.keySet().forEach(key -> labels.put(key.label(), "yes"));
        return labels;
    }

    /**
     * The definition's variables, with its secrets in the clear. Each secret takes about a millisecond.
     *
     * @throws Unopened if one of them does not open
     */
    public SortedMap<String, String> variables(AppId app, Definition definition) {
        var variables = new TreeMap<>(definition.variables());
        definition.sealedSecrets().forEach((name, ciphertext) -> variables.put(name, open(app, name, ciphertext)));
        return variables;
    }

    /** Whether both open, with the same keys and to the same variables. Sealing to a new key is a change, and no repeat. */
    public boolean openAlike(AppId app, Definition one, Definition other) {
        try {
            return variables(app, one).equals(variables(app, other))
                    && keysOf(one).equals(keysOf(other));
        } catch (Unopened _) {
            return false;
        }
    }

    private static List<String> keysOf(Definition definition) {
        return definition.sealedSecrets().values().stream()
                .map(SealingKey::keyOf)
                .toList();
    }

    /** @throws Unopened unless it was sealed to one of these keys, for this app and name */
    public String open(AppId app, String name, String ciphertext) {

        List<RecipientStanzaReader> fitting = keys.entrySet().stream()
                .filter(key -> key.getKey().isKeyOf(ciphertext))
                .map(key -> key.getValue())
                .toList();
        if (fitting.isEmpty()) {
            throw new Unopened(
                    name,
                    "is sealed to the key %s, and %s"
                            .formatted(
                                    SealingKey.keyOf(ciphertext),
                                    keys.isEmpty()
                                            ? "this box has no --secret-key-file"
                                            : "this box's --secret-key-file lacks it"));
        }
        String clear;
        try (InputStream in = Channels.newInputStream(new StandardDecryptingChannelFactory()
                .newDecryptingChannel(
                        Channels.newChannel(new ByteArrayInputStream(
                                Base64.getDecoder().decode(ciphertext.substring(ciphertext.indexOf(':') + 1)))),
                        fitting))) {
            clear = new String(in.readAllBytes(), UTF_8);
        } catch (IOException | GeneralSecurityException | RuntimeException _) {
            throw new Unopened(name, "is damaged; set it again");
        }
        String heading = SealingKey.heading(app, name);
        if (!clear.startsWith(heading)) {
            throw new Unopened(name, "was sealed for another app or name; set it again");
        }
        return clear.substring(heading.length());
    }
}
