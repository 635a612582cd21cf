package lamplighter.box.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;

/**
 * Whom apps run as: one account for all, or an id for each run.
 *
 * @param onePerRun whether the run's port is added to both ids; no two runs on a machine share a port
 */
public record AppUser(int uid, int gid, boolean onePerRun) {
    /** Reads an account's name or number, or {@code BASE+}. */
    public static AppUser parse(String text) throws IOException {
        if (text.matches("[1-9][0-9]{0,8}\\+?")) {
            int id = Integer.parseInt(text.replace("+", ""));
            return new AppUser(id, id, text.endsWith("+"));
        }
        Process lookUp = new ProcessBuilder("getent", "passwd", "--", text).start();
        try (var output = lookUp.getInputStream()) {
            String[] fields = new String(output.readAllBytes(), UTF_8).split(":", -1);
            if (fields.length < 4) {
                throw new IllegalArgumentException("there is no user '" + text + "' on this machine");
            }
            return new AppUser(Integer.parseInt(fields[2]), Integer.parseInt(fields[3]), false);
        }
    }

    List<String> setprivOptions(Run run) {
        int offset = onePerRun ? run.port() : 0;
        return List.of("--reuid=" + (uid + offset), "--regid=" + (gid + offset), "--clear-groups", "--no-new-privs");
    }
}
