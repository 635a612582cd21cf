package lamplighter.cli.hosts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import lamplighter.cli.common.Pairs;
import lamplighter.node.operations.AppJson;
import lamplighter.protocol.state.app.DefinitionKeys;

/** A definition's keys as they are typed, with each secret read from its file. No refusal shows a secret. */
final class DefinitionArguments {
    static final String KEYS = """
            %nKeys (KEY= unsets one):
              image=REF  command=WORDS         What a container runs.
              env.NAME=VALUE                   A variable.
              secret.NAME=@FILE                A variable that only boxes can read; @- is standard input.
              memory=256MiB  cpu=0.5           Its limits, and what placement counts on at first.
              volume=FOLDER,FOLDER             Folders that follow it (default: its image's); or off.
              volume-size=1GiB                 Their quota together.
              volume-lazy=GLOB,GLOB            Files in them, such as logs, that hold up no reply.
              idle-timeout=D  always-on=on     When it sleeps; that it runs with no request.
              port=N                           The port on which its container listens.
              stop-timeout=D                   How long it may take to exit when asked.
              schedule=CRON                    When it is woken, in UTC.
              ready-path=/PATH                 It gets no visitor until this answers 2xx.
              early-start=off                  No run begins before its box owns it.
              pools=A,B  require.LABEL=VALUE   Where it may run.
              prefer=POOL                      Where it runs while there is room.
              keep-alive=on                    The box may reuse its connections.""";

    private static final Pattern RELATIVE_FOLDER = Pattern.compile("(oci:|rootfs:)([^/].*)");
    private static final Pattern ONE_LINE = Pattern.compile("([^\r\n]*+)[\r\n]*+");

    private DefinitionArguments() {}

    /** @throws IllegalArgumentException which names the key */
    static Map<String, String> parse(List<String> arguments) {
        Map<String, String> keys = Pairs.parse(arguments);
        keys.replaceAll((key, value) -> {
            if (value.contains("\uFFFD")) {
                throw new IllegalArgumentException(
                        "'" + key + "': its value is not text in this locale; give it in UTF-8");
            }
            if (key.startsWith(DefinitionKeys.SECRET) && !value.isEmpty()) {
                return secret(key, value);
            }
            return key.equals("image") ? withAbsoluteFolder(value) : value;
        });
        return AppJson.checked(keys);
    }

    /** A box does not share this command's working folder. */
    private static String withAbsoluteFolder(String image) {
        var folder = RELATIVE_FOLDER.matcher(image);
        return folder.matches()
                ? folder.group(1) + Path.of(folder.group(2)).toAbsolutePath().normalize()
                : image;
    }

    private static String secret(String key, String argument) {
        if (!argument.startsWith("@")) {
            throw new IllegalArgumentException(
                    "'%s': give it as %s=@FILE, or @- for standard input, since other users can see a command's arguments"
                            .formatted(key, key));
        }
        // No shell expands a tilde in the middle of a word.
        String file =
                argument.startsWith("@~/") ? System.getenv("HOME") + argument.substring(2) : argument.substring(1);
        String problem;
        try (InputStream in = file.equals("-") ? System.in : Files.newInputStream(Path.of(file))) {
            byte[] bytes = in.readNBytes(DefinitionKeys.MOST_BYTES + 1);
            String value = bytes.length > DefinitionKeys.MOST_BYTES ? null : text(bytes);
            if (value != null && !value.isEmpty()) {
                return value;
            }
            problem = value == null
                    ? "is larger than a definition may be"
                    : "is empty; to unset the secret, give " + key + "=";
        } catch (CharacterCodingException _) {
            problem = "is not UTF-8 text; save it so, or encode it with base64";
        } catch (NoSuchFileException _) {
            problem = "does not exist";
        } catch (IOException _) {
            problem = "cannot be read";
        }
        throw new IllegalArgumentException(
                "'%s': %s %s".formatted(key, file.equals("-") ? "standard input" : file, problem));
    }

    /** Editors and echo end a password's line, and some put a mark first. Several lines, as of a key, keep their ends. */
    private static String text(byte[] bytes) throws CharacterCodingException {
        String text =
                UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString().replaceFirst("^\uFEFF", "");
        var line = ONE_LINE.matcher(text);
        return line.matches() ? line.group(1) : text;
    }
}
