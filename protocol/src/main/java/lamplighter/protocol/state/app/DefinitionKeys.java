package lamplighter.protocol.state.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import lamplighter.protocol.kernel.Names;
import lamplighter.protocol.kernel.Quantities;

/**
 * What a {@link Definition} may hold. A refusal is an {@link IllegalArgumentException} that names the key, and never shows a
 * variable's value. Only what operators give is checked: a stored key that this release does not know is kept.
 */
public final class DefinitionKeys {
    public static final String VARIABLE = "env.";
    public static final String SECRET = "secret.";
    public static final String LABEL = "require.";

    public static final int MOST_KEYS = 256;

    /** Of all keys and values, with secrets as they are sealed. */
    public static final int MOST_BYTES = 32 << 10;

    /** Its groups are the repository's name, the tag and the digest. */
    public static final Pattern IMAGE_IN_REGISTRY = Pattern.compile(
            "(?<name>([A-Za-z0-9][A-Za-z0-9.-]*(:[0-9]+)?/)?[a-z0-9][a-z0-9._-]*(/[a-z0-9][a-z0-9._-]*+)*+)"
                    + "(:(?<tag>\\w[\\w.-]*))?(@sha256:(?<digest>[0-9a-f]{64}))?");

    private static final Pattern IMAGE_IN_FOLDER = Pattern.compile("(oci|rootfs):/\\P{Cntrl}*");
    private static final Pattern VARIABLE_NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]{0,127}");
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");
    private static final Pattern PATH = Pattern.compile("/[!-~&&[^#]]*");
    private static final Pattern CORES = Pattern.compile("[0-9]{1,4}(\\.[0-9]{1,3})?|\\.[0-9]{1,3}");
    private static final Pattern TRIES = Pattern.compile("[1-9][0-9]?|100");
    private static final int LONGEST_SETTING = 512;
    private static final long LEAST_MEMORY = 16L << 20;
    private static final long MOST_MEMORY = 64L << 40;
    private static final double LEAST_CORES = 0.01;

    private DefinitionKeys() {}

    /** Checks each change by itself. An empty value unsets its key. */
    public static void check(Map<String, String> changes) {
        checkSize(changes);
        changes.forEach((key, value) -> {
            try {
                check(key, value);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(Names.quote(key) + ": " + e.getMessage(), e);
            }
        });
    }

    /** Whether the key is part of the app's {@link Constraint}. */
    public static boolean places(String key) {
        return key.equals("pools") || key.equals("prefer") || key.startsWith(LABEL);
    }

    /** Whether a change of it needs no new run. */
    public static boolean holdsAtOnce(String key) {
        return places(key)
                || List.of("always-on", "schedule", "idle-timeout", "early-start")
                        .contains(key);
    }

    /** Whether a box of format 3 would ignore it, and so run the app otherwise. */
    public static boolean needsFormat4(String key, String value) {
        if (value.isEmpty() || (key.equals(VolumeKeys.FOLDERS) && value.equals(VolumeKeys.OFF))) {
            return false;
        }
        return VolumeKeys.has(key)
                || List.of("port", "stop-timeout", "job-timeout", "job-tries").contains(key);
    }

    /** With one stand-in for every secret that is set. */
    public static Map<String, String> withSecretsHidden(Map<String, String> keys) {
        var hidden = new LinkedHashMap<>(keys);
        hidden.replaceAll((key, value) -> key.startsWith(SECRET) && !value.isEmpty() ? "?" : value);
        return hidden;
    }

    /** Checks what the keys say together. */
    public static void checkWhole(Definition definition) {
        checkSize(definition.keys());
        for (String name : definition.variables().keySet()) {
            require(
                    !definition.keys().containsKey(SECRET + name),
                    "'%s%s' and '%s%s' would both be set; unset one".formatted(VARIABLE, name, SECRET, name));
        }
        Constraint where = definition.constraint();
        require(
                where.prefer() == null
                        || where.pools().isEmpty()
                        || where.pools().contains(where.prefer()),
                "'prefer': %s is not among the app's pools".formatted(where.prefer()));
    }

    private static void checkSize(Map<String, String> keys) {
        require(keys.size() <= MOST_KEYS, "a definition has at most %d keys, not %d".formatted(MOST_KEYS, keys.size()));
        int bytes = keys.entrySet().stream().mapToInt(DefinitionKeys::sizeOf).sum();
        if (bytes > MOST_BYTES) {
            String largest = keys.entrySet().stream()
                    .max(Comparator.comparingInt(DefinitionKeys::sizeOf))
                    .orElseThrow()
                    .getKey();
            throw new IllegalArgumentException("a definition has at most %d bytes, not %d; the largest key is %s"
                    .formatted(MOST_BYTES, bytes, Names.quote(largest)));
        }
    }

    private static int sizeOf(Map.Entry<String, String> key) {
        return (key.getKey() + key.getValue()).getBytes(UTF_8).length;
    }

    private static void check(String key, String value) {
        require(value.indexOf(0) < 0 && UTF_8.newEncoder().canEncode(value), "its value must be text, with no NUL");
        String prefix = key.substring(0, key.indexOf('.') + 1);
        String name = key.substring(prefix.length());
        Consumer<String> rule = switch (prefix.isEmpty() ? key : prefix) {
            case VARIABLE, SECRET -> {
                checkVariable(name);
                yield _ -> {};
            }
            case LABEL -> {
                checkName(name);
                yield DefinitionKeys::checkName;
            }
            case "image" -> DefinitionKeys::checkImage;
            case "command" ->
                words ->
                        require(!Words.of(words).stream().findFirst().orElse("").isEmpty(), "it names no program");
            case "port" -> port -> expect(isPort(port), port, "a port from 1 to 65535");
            case "memory" -> DefinitionKeys::checkMemory;
            case "cpu" -> DefinitionKeys::checkCores;
            case "idle-timeout", "job-timeout" ->
                time -> require(Quantities.duration(time).compareTo(Duration.ZERO) > 0, "it must be above 0");
            case "stop-timeout" -> DefinitionKeys::checkStopTimeout;
            case "always-on", "keep-alive", "early-start" ->
                word -> expect(word.equals("on") || word.equals("off"), word, "on or off");
            case "schedule" -> Schedule::parse;
            case "job-tries" -> tries -> expect(TRIES.matcher(tries).matches(), tries, "a number from 1 to 100");
            case "ready-path" -> path -> expect(PATH.matcher(path).matches(), path, "a path such as /healthz");
            case "pools" -> pools -> List.of(pools.split(",", -1)).forEach(DefinitionKeys::checkName);
            case VolumeKeys.FOLDERS -> VolumeKeys::checkFolders;
            case VolumeKeys.LAZY -> VolumeKeys::checkLazy;
            case VolumeKeys.SIZE -> VolumeKeys::checkSize;
            case "prefer" -> DefinitionKeys::checkName;
            default ->
                throw new IllegalArgumentException(
                        "there is no such key. Use image, command, port, env.NAME, secret.NAME,"
                                + " memory, cpu, volume, volume-lazy, volume-size, idle-timeout, stop-timeout, always-on, schedule, job-timeout, job-tries, ready-path, early-start, pools, require.LABEL, prefer or keep-alive");
        };
        if (!prefix.equals(VARIABLE) && !prefix.equals(SECRET) && !key.equals("command")) {
            require(value.length() <= LONGEST_SETTING, "its value has over " + LONGEST_SETTING + " characters");
            expect(value.chars().noneMatch(Character::isISOControl), value, "one line of text");
        }
        if (!value.isEmpty()) {
            rule.accept(value);
        }
    }

    private static void checkVariable(String name) {
        require(
                VARIABLE_NAME.matcher(name).matches(),
                "a variable's name is 1 to 128 letters, digits or '_', with no digit first");
        require(!name.equals("PORT") && !name.startsWith("LAMPLIGHTER_"), "the box sets PORT and LAMPLIGHTER_* itself");
        // A command is started through a shell, which would fail on this one and print its value.
        require(!name.equals("OPTIND"), "shells keep OPTIND for themselves");
    }

    private static void checkName(String name) {
        expect(NAME.matcher(name).matches(), name, "a name of letters, digits, '.', '_' and '-'");
    }

    private static void checkImage(String image) {
        boolean isFolder = image.startsWith("oci:") || image.startsWith("rootfs:");
        expect(
                (isFolder ? IMAGE_IN_FOLDER : IMAGE_IN_REGISTRY).matcher(image).matches(),
                image,
                "an image: REGISTRY/NAME[:TAG][@sha256:DIGEST] with the name in lower case, oci:/DIR[:TAG] or rootfs:/DIR");
    }

    public static boolean isPort(String text) {
        return text.matches("[1-9][0-9]{0,4}") && Integer.parseInt(text) < 1 << 16;
    }

    private static void checkMemory(String size) {
        long bytes = Quantities.size(size);
        expect(bytes >= LEAST_MEMORY && bytes <= MOST_MEMORY, size, "from 16MiB to 64TiB");
    }

    private static void checkStopTimeout(String time) {
        Duration timeout = Quantities.duration(time);
        expect(
                timeout.isPositive() && timeout.compareTo(StopTimeout.LONGEST) <= 0,
                time,
                "above 0 and at most " + Quantities.format(StopTimeout.LONGEST));
    }

    private static void checkCores(String cores) {
        expect(
                CORES.matcher(cores).matches() && Double.parseDouble(cores) >= LEAST_CORES,
                cores,
                "a number of cores from 0.01, such as 0.5");
    }

    private static void expect(boolean holds, String value, String what) {
        require(holds, Names.quote(value) + " is not " + what);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }

    /** The registry that an image comes from, or the kind of its folder. A first part that cannot be a host is a user of the default registry. */
    public static String sourceOf(String image) {
        String first = image.substring(0, Math.max(0, image.indexOf('/')));
        String host = first.toLowerCase(Locale.ROOT);
        return host.contains(".") || host.contains(":") || host.equals("localhost") || !host.equals(first)
                ? host
                : "docker.io";
    }
}
