package lamplighter.box.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Whom apps run as, under an agent that is root.
 *
 * <p>Linux shows a process's environment and memory only to those with the same user id <em>and</em> group id, or with
 * {@code CAP_SYS_PTRACE}. So either id keeps apps from each other's tokens there, but only a user id keeps them from
 * root's files.
 */
public record AppUser(Kind kind, int uid, int gid) {
    /** How the two ids become a run's. */
    public enum Kind {
        /** All apps share them. */
        SHARED,
        /** The run's port is added to both; no two runs on a machine share a port. */
        PER_PORT,
        /** Both are the app's own, from {@link AppIds}. */
        PER_APP,
        /** Only the group id is the app's own. The user is root, without capabilities. */
        GROUP_PER_APP
    }

    /** Reads an account's name or number, or {@code BASE+}. */
    public static AppUser parse(String text) throws IOException {
        if (text.matches("[1-9][0-9]{0,8}\\+?")) {
            int id = Integer.parseInt(text.replace("+", ""));
            return new AppUser(text.endsWith("+") ? Kind.PER_PORT : Kind.SHARED, id, id);
        }
        Process lookUp = new ProcessBuilder("getent", "passwd", "--", text).start();
        try (var output = lookUp.getInputStream()) {
            String[] fields = new String(output.readAllBytes(), UTF_8).split(":", -1);
            if (fields.length < 4) {
                throw new IllegalArgumentException("there is no user '" + text + "' on this machine");
            }
            return new AppUser(Kind.SHARED, Integer.parseInt(fields[2]), Integer.parseInt(fields[3]));
        }
    }

    /** The default: a user for each app, unless the program is for root's eyes only. */
    public static AppUser separate(String program) throws IOException {
        for (Kind kind : List.of(Kind.PER_APP, Kind.GROUP_PER_APP)) {
            var user = new AppUser(kind, 0, 0);
            if (user.canRun(program)) {
                return user;
            }
        }
        throw new IllegalArgumentException("--app-command cannot be run under an id of each app's own. Let every user"
                + " read and execute " + program + ", or if this container lacks such ids, give --app-user");
    }

    private boolean canRun(String program) throws IOException {
        var line = new ArrayList<>(commandLine(0, () -> AppIds.FIRST));
        line.addAll(List.of("/bin/sh", "-c", "test -x \"$0\"", program));
        var check = new ProcessBuilder(line).redirectError(Redirect.DISCARD);
        check.environment().keySet().retainAll(List.of("PATH"));
        return check.start().onExit().join().exitValue() == 0;
    }

    /** Whether apps have root's files, its home among them. */
    public boolean isRoot() {
        return kind == Kind.GROUP_PER_APP || (kind == Kind.SHARED && uid == 0);
    }

    /** The start of a command line that executes the rest under these ids, for good. */
    List<String> commandLine(int port, IntSupplier appId) {
        var line = new ArrayList<>(List.of("setpriv", "--clear-groups", "--no-new-privs"));
        line.addAll(
                switch (kind) {
                    case SHARED -> ids(uid, gid);
                    case PER_PORT -> ids(uid + port, gid + port);
                    case PER_APP -> ids(appId.getAsInt(), appId.getAsInt());
                    case GROUP_PER_APP ->
                        List.of("--regid=" + appId.getAsInt(), "--bounding-set=-all", "--inh-caps=-all");
                });
        return line;
    }

    private static List<String> ids(int uid, int gid) {
        return List.of("--reuid=" + uid, "--regid=" + gid);
    }
}
