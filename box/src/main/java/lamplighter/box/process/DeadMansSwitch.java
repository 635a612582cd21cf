package lamplighter.box.process;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import org.jspecify.annotations.Nullable;

/**
 * Kills a box's apps when agent and guard are killed together. It is a shell, in a session of its own, that waits on a
 * pipe from the guard. The kernel closes that pipe however the guard dies.
 *
 * <p>It is armed only while apps run, so a guard that ends in order leaves nothing behind to kill a successor's.
 */
final class DeadMansSwitch {
    /** Its arguments are the lowest and the highest mark. It repeats until a pass finds what the last one killed. */
    private static final String SCRIPT = """
            marked() {
              grep -sH '^Max file locks *[0-9]' /proc/[0-9]*/limits |
                while IFS='/ ' read -r _ _ pid _ _ _ _ mark _; do
                  [ "$mark" -ge "$1" ] && [ "$mark" -le "$2" ] && echo "$pid"
                done
            }
            read -r _
            killed=
            while pids=$(marked "$@"); [ "$pids" != "$killed" ]; do
              kill -KILL $pids
              killed=$pids
            done
            """;

    private final ProcessBuilder command;
    private @Nullable Process shell;

    DeadMansSwitch(long lowestMark, long highestMark) {
        command = new ProcessBuilder(
                        "setsid",
                        "/bin/sh",
                        "-c",
                        SCRIPT,
                        "dead-mans-switch",
                        Long.toString(lowestMark),
                        Long.toString(highestMark))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD);
        command.environment().keySet().removeIf(name -> !name.equals("PATH"));
    }

    void arm() throws IOException {
        if (shell == null || !shell.isAlive()) {
            shell = command.start();
        }
    }

    void disarm() {
        if (shell != null) {
            shell.destroyForcibly();
            shell = null;
        }
    }
}
