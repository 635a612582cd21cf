package lamplighter.runner.container;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import lamplighter.protocol.kernel.Json;
import lamplighter.runner.image.Image;
import lamplighter.runner.image.ImageProcess;
import lamplighter.runner.linux.Seccomp;
import lamplighter.runner.run.Run;
import lamplighter.runner.tools.IdRange;

/**
 * Writes a container's {@code config.json}. All that confines it is fixed in the resource of that name: namespaces,
 * Docker's capabilities without {@code NET_RAW}, and the system calls that it may make. An image or an app chooses only its command, variables, folder and user.
 *
 * <p>It may make the calls in {@code system-calls.txt}, {@code clone} without new namespaces, and sockets of the Unix, IPv4,
 * IPv6 and routing kinds. Any other call fails as it would on an older kernel, which libraries cope with. That is also how
 * {@code clone3}, whose flags a filter cannot see, gives way to {@code clone}. An audit socket fails as on a kernel without
 * auditing, since PAM takes any other error for a fault.
 */
final class RuntimeConfig {
    private static final int USUAL_PORT = 8080;
    private static final String USUAL_PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

    private static final List<String> FCNTL = List.of("fcntl", "fcntl64");
    private static final int F_SETLEASE = 1024;
    private static final int F_WRLCK = 1;
    private static final int EAGAIN = 11;

    private final ObjectNode fixed;
    private final JsonNode linuxWithVolume;

    RuntimeConfig() throws IOException {
        fixed = Json.decode(resource("config.json"), ObjectNode.class).orElseThrow();
        JsonNode bounding = fixed.at("/process/capabilities/bounding");
        // Root gets them, and any other user loses them as the command begins.
        fixed.withObject("/process/capabilities").setAll(Map.of("permitted", bounding, "effective", bounding));
        fixed.withArray("/linux/seccomp/architectures").add(Seccomp.IS_ARM ? "SCMP_ARCH_ARM" : "SCMP_ARCH_X86");
        linuxWithVolume = fixed.required("linux").deepCopy();
        List<String> calls = List.of(new String(resource("system-calls.txt"), UTF_8).split("\\s+"));
        allow(fixed.withArray("/linux/seccomp/syscalls"), calls);
        ArrayNode rules = linuxWithVolume.withArray("/seccomp/syscalls");
        allow(rules, calls.stream().filter(call -> !FCNTL.contains(call)).toList());
        refuseWriteLeases(rules);
    }

    /**
     * The keeper opens mapped files to have them written back. That would break a write lease, and the signal would kill the app. So it is
     * told what is true of such a file: that somebody else may have it open.
     */
    private static void refuseWriteLeases(ArrayNode rules) {
        when(allow(rules, FCNTL), 1, "NE", F_SETLEASE);
        when(when(allow(rules, FCNTL), 1, "EQ", F_SETLEASE), 2, "NE", F_WRLCK);
        when(when(allow(rules, FCNTL), 1, "EQ", F_SETLEASE), 2, "EQ", F_WRLCK)
                .put("action", "SCMP_ACT_ERRNO")
                .put("errnoRet", EAGAIN);
    }

    private static ObjectNode allow(ArrayNode rules, List<String> calls) {
        ObjectNode rule = rules.addObject().put("action", "SCMP_ACT_ALLOW");
        calls.forEach(rule.putArray("names")::add);
        return rule;
    }

    private static ObjectNode when(ObjectNode rule, int argument, String relation, int value) {
        rule.withArrayProperty("args")
                .addObject()
                .put("index", argument)
                .put("op", "SCMP_CMP_" + relation)
                .put("value", value);
        return rule;
    }

    private static byte[] resource(String name) throws IOException {
        try (InputStream content = Objects.requireNonNull(RuntimeConfig.class.getResourceAsStream(name))) {
            return content.readAllBytes();
        }
    }

    /** The image's own by default, so that a program which knows nothing of {@code $PORT} works too. */
    static int portOf(Run run, Image image) {
        return Objects.requireNonNullElse(run.spec().port(), image.port().orElse(USUAL_PORT));
    }

    /** Blocks. */
    byte[] of(Run run, ContainerSpec spec, Image image, List<String> volumeFolders) throws IOException {
        return image.withProcess(first -> of(run, spec, image, first, volumeFolders));
    }

    private byte[] of(Run run, ContainerSpec spec, Image image, ImageProcess first, List<String> volumeFolders)
            throws IOException {
        List<String> command = spec.command().isEmpty() ? first.command() : spec.command();
        if (command.isEmpty()) {
            throw new IOException("the image " + spec.image() + " names no command, and none was given");
        }
        if (Math.max(image.user().uid(), image.user().gid()) >= IdRange.SIZE) {
            throw new IOException("the image " + spec.image() + " has a user or group above " + (IdRange.SIZE - 1));
        }
        ObjectNode process = fixed.withObjectProperty("process").deepCopy();
        command.forEach(process.withArrayProperty("args")::add);
        environment(run, image, first)
                .forEach((name, value) -> process.withArrayProperty("env").add(name + "=" + value));
        process.put("cwd", first.folder());
        ObjectNode user = process.putObject("user")
                .put("uid", image.user().uid())
                .put("gid", image.user().gid());
        first.additionalGids().forEach(user.putArray("additionalGids")::add);
        ArrayNode mounts = fixed.arrayNode();
        // Outer folders first. The fixed mounts follow, so that a volume at /etc hides none of them.
        volumeFolders.stream()
                .sorted()
                .forEach(folder -> mounts.addObject()
                        .put("destination", folder)
                        .put("type", "bind")
                        .put("source", MountPlace.FOLDER + folder)
                        .putArray("options")
                        .add("bind"));
        mounts.addAll(fixed.withArrayProperty("mounts"));
        return Json.encode(fixed.objectNode()
                .<ObjectNode>setAll(fixed)
                .<ObjectNode>set("process", process)
                .<ObjectNode>set("linux", volumeFolders.isEmpty() ? fixed.get("linux") : linuxWithVolume)
                .set("mounts", mounts));
    }

    private static Map<String, String> environment(Run run, Image image, ImageProcess first) {
        var variables = new LinkedHashMap<>(Map.of("PATH", USUAL_PATH));
        for (String entry : first.environment()) {
            String[] parts = entry.split("=", 2);
            variables.put(parts[0], parts.length == 2 ? parts[1] : "");
        }
        variables.putAll(run.allVariables());
        variables.put("PORT", Integer.toString(portOf(run, image)));
        return variables;
    }
}
